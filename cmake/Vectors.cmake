# adhex_add_vector_builds(TARGET SOURCE...) compiles sources that TARGET already has again, for AVX2
# and for AVX-512, and adds the objects to it. See src/model/compile_cell_model.hpp.
function(adhex_add_vector_builds target)
  set(AVX2_flags -mavx2 -mfma)
  set(AVX512_flags -mavx2 -mfma -mavx512f -mavx512dq -mtune=icelake-server)
  # A model's step must be inlined early in every build type, and free of traps, for the terms of
  # uniform parameters to leave the kernel's loop. The shell's CXXFLAGS must not reorder arithmetic.
  set(options -O2 -fno-fast-math -ffp-contract=off -fno-trapping-math -fno-math-errno
      --param=early-inlining-insns=100000 --param=max-early-inliner-iterations=8)
  if(ADHEX_SANITIZE)
    # These checks keep every temporary in memory, and a large model then takes minutes to compile.
    list(APPEND options -fno-sanitize-address-use-after-scope
         -fno-sanitize=null,alignment,object-size,pointer-overflow,vptr)
  endif()
  set_source_files_properties(${ARGN} PROPERTIES COMPILE_OPTIONS "${options}")
  foreach(set AVX2 AVX512)
    set(objects ${target}_${set})
    add_library(${objects} OBJECT ${ARGN})
    set_target_properties(${objects} PROPERTIES POSITION_INDEPENDENT_CODE ON)
    target_compile_features(${objects} PRIVATE cxx_std_20)
    target_compile_options(${objects} PRIVATE ${${set}_flags})
    target_compile_definitions(${objects} PRIVATE ADHEX_VECTORS_${set})
    target_include_directories(${objects} PRIVATE $<TARGET_PROPERTY:${target},INCLUDE_DIRECTORIES>)
    target_sources(${target} PRIVATE $<TARGET_OBJECTS:${objects}>)
  endforeach()
endfunction()
