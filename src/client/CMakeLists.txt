find_package(nlohmann_json REQUIRED GLOBAL)
adhex_layer(client adhex_archive adhex_setup adhex_os nlohmann_json::nlohmann_json)
