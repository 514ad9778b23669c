find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)

adhex_layer(app adhex_client adhex_control adhex_etcd CLI11::CLI11 nlohmann_json::nlohmann_json)

add_executable(adhex main.cpp)
target_link_libraries(adhex PRIVATE adhex_app)
target_compile_definitions(adhex PRIVATE ADHEX_VERSION="${PROJECT_VERSION}")
install(TARGETS adhex)
