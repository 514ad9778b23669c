add_library(adhex_sim_host STATIC sim_clock.cpp sim_disk.cpp sim_host.cpp sim_network.cpp)
target_include_directories(adhex_sim_host PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(adhex_sim_host PUBLIC adhex_protocol)
