if(NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "" FORCE)
endif()
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_CXX_FLAGS_RELEASE "-O2")
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)

# A result's bits must not depend on the compiler's choice of where to fuse a multiply and an add.
add_compile_options(-ffp-contract=off -fno-semantic-interposition)
if(CMAKE_CXX_FLAGS)  # Nor on the shell's CXXFLAGS.
  add_compile_options(-fno-fast-math)
endif()
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)

if(ADHEX_SANITIZE)
  add_compile_options(-fsanitize=${ADHEX_SANITIZE} -fno-sanitize-recover=all -g1 -Og)
  # At -Og, GCC 12 sees through msgpack's own `delete` but not its `new`, and warns wrongly.
  add_compile_options(-Wno-mismatched-new-delete)
  # Asio's fences, which the thread sanitizer does not model, would each draw a warning.
  if(ADHEX_SANITIZE STREQUAL thread)
    add_compile_options(-Wno-tsan)
  endif()
  add_link_options(-fsanitize=${ADHEX_SANITIZE})
endif()

# A folder compiled as one file takes up to 1.6 GB, and pip starts a compiler for every core.
cmake_host_system_information(RESULT mebibytes QUERY TOTAL_PHYSICAL_MEMORY)
math(EXPR compilers "${mebibytes} / 1536 + 1")
set_property(GLOBAL APPEND PROPERTY JOB_POOLS compilers=${compilers})
set(CMAKE_JOB_POOL_COMPILE compilers)

find_program(ADHEX_CCACHE ccache)
if(ADHEX_CCACHE)
  # With no absolute path in an object or in its key, clones share what they have compiled.
  add_compile_options(-ffile-prefix-map=${PROJECT_SOURCE_DIR}/=)
  set(CMAKE_CXX_COMPILER_LAUNCHER
      env CCACHE_BASEDIR=${PROJECT_SOURCE_DIR} CCACHE_NOHASHDIR=1 ${ADHEX_CCACHE})
endif()

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
# Debian's libspdlog exports an older fmt's templates, which abort on text that is not UTF-8.
# Whichever library is loaded first supplies them to both.
add_link_options(LINKER:--push-state,--no-as-needed,$<TARGET_FILE:fmt::fmt>,--pop-state)
