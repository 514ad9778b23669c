find_package(nlohmann_json REQUIRED GLOBAL)
find_path(PROTOZERO_HEADERS protozero/pbf_reader.hpp REQUIRED)

adhex_layer(etcd adhex_os adhex_control nlohmann_json::nlohmann_json)
target_include_directories(adhex_etcd SYSTEM PRIVATE ${PROTOZERO_HEADERS})
