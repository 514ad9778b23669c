find_package(nlohmann_json REQUIRED GLOBAL)
adhex_layer(control adhex_store adhex_timeline PkgConfig::zstd nlohmann_json::nlohmann_json)
