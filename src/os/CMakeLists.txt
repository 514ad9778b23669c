find_package(CURL REQUIRED GLOBAL)
find_package(OpenSSL REQUIRED)
find_package(tomlplusplus REQUIRED)
find_path(ADHEX_ASIO_INCLUDE asio.hpp REQUIRED)
adhex_layer(os adhex_protocol Threads::Threads CURL::libcurl OpenSSL::SSL tomlplusplus::tomlplusplus)
target_include_directories(adhex_os SYSTEM PRIVATE ${ADHEX_ASIO_INCLUDE})
# Asio 1.22 picks its allocator by a macro of the standard library's, so two files that include it
# in a different order would allocate with one and free with the other.
target_compile_definitions(adhex_os PUBLIC ASIO_DISABLE_STD_ALIGNED_ALLOC)
