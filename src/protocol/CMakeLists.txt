find_package(OpenSSL REQUIRED GLOBAL)
adhex_layer(protocol adhex_sweep spdlog::spdlog OpenSSL::Crypto)
