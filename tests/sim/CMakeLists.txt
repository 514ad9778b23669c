add_library(adhex_sim_host STATIC sim_archive.cpp sim_clock.cpp sim_disk.cpp sim_host.cpp
            sim_network.cpp sim_tunnels.cpp)
target_include_directories(adhex_sim_host PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(adhex_sim_host PUBLIC adhex_protocol)

add_library(adhex_simulation STATIC audit.cpp disk_faults.cpp faults.cpp flips.cpp sharing_audit.cpp
            sim_client.cpp sim_cluster.cpp sim_records.cpp simulation.cpp work_audit.cpp workload.cpp)
target_link_libraries(adhex_simulation PUBLIC adhex_sim_host adhex_node adhex_setup)

add_executable(adhex_sim main.cpp)
target_link_libraries(adhex_sim PRIVATE adhex_simulation)

add_executable(test_sim archive_test.cpp cluster_archive_test.cpp turnover_test.cpp
               defects_test.cpp failed_checks_test.cpp first_machine_test.cpp flips_test.cpp
               midpoints_test.cpp recovery_time_test.cpp second_copies_test.cpp simulation_test.cpp slowness_test.cpp
               sharing_test.cpp timed_faults_test.cpp timeline_test.cpp zones_test.cpp large_cluster_test.cpp)
target_link_libraries(test_sim PRIVATE adhex_simulation adhex_test_main)
adhex_register_tests(sim)
