pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
find_package(nlohmann_json REQUIRED GLOBAL)
adhex_layer(control adhex_store PkgConfig::zstd nlohmann_json::nlohmann_json)
