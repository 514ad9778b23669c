# The folders of src/, lowest first. A folder includes only those that come before it.
set(ADHEX_LAYERS
    base grid band halo model schedule fit sweep protocol store worker saves control
    membership placement queues recovery driver leader node formats os etcd client app)

# adhex_layer(NAME [LIBRARY...]) makes the library adhex_NAME from the sources of this folder.
function(adhex_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    add_library(adhex_${name} STATIC ${sources})
    set(scope PUBLIC)
  else()
    add_library(adhex_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(adhex_${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(adhex_${name} ${scope} ${ARGN})
endfunction()
