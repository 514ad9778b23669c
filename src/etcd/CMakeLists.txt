find_package(nlohmann_json REQUIRED GLOBAL)

adhex_layer(etcd adhex_os adhex_control nlohmann_json::nlohmann_json)
