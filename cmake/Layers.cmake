# The folders of src/, lowest first. A folder includes only those that come before it.
set(ADHEX_LAYERS
    base grid band halo model schedule fit kriging sweep protocol timeline store worker saves control
    membership placement queues recovery archive driver leader node formats setup os etcd client app)

# With ADHEX_UNITY, the sources of a folder are compiled as one file, and so share the work on their
# headers. CMake leaves out those that have options of their own, such as the vector kernels.
function(adhex_group_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD ${ADHEX_UNITY} UNITY_BUILD_MODE GROUP)
  # GCC takes the included sources for headers, where an unnamed namespace would be a mistake.
  target_compile_options(${target} PRIVATE $<$<BOOL:${ADHEX_UNITY}>:-Wno-subobject-linkage>)
  foreach(source IN LISTS ARGN)
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME group)
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${group})
  endforeach()
endfunction()

# adhex_layer(NAME [LIBRARY...]) makes the library adhex_NAME from the sources of this folder.
function(adhex_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  if(sources)
    if(ADHEX_SANITIZE)  # Each of some 30 programs would hold a copy of up to 0.5 GB.
      add_library(adhex_${name} SHARED ${sources})
      set_target_properties(adhex_${name} PROPERTIES DEFINE_SYMBOL "")
    else()
      add_library(adhex_${name} STATIC ${sources})
    endif()
    set(scope PUBLIC)
    adhex_group_by_folder(adhex_${name} ${sources})
  else()
    add_library(adhex_${name} INTERFACE)
    set(scope INTERFACE)
  endif()
  target_include_directories(adhex_${name} ${scope} $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/src>)
  target_link_libraries(adhex_${name} ${scope} ${ARGN})
endfunction()
