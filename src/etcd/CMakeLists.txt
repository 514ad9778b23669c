find_package(CURL REQUIRED GLOBAL)
find_package(nlohmann_json REQUIRED GLOBAL)

adhex_layer(etcd adhex_os adhex_control CURL::libcurl nlohmann_json::nlohmann_json)
