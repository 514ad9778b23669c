find_package(OpenSSL REQUIRED GLOBAL)
adhex_layer(protocol adhex_sweep spdlog::spdlog OpenSSL::Crypto)
set_source_files_properties(release.cpp PROPERTIES COMPILE_DEFINITIONS ADHEX_VERSION="${PROJECT_VERSION}")
