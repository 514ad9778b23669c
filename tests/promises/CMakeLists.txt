adhex_test(promises ${CMAKE_CURRENT_SOURCE_DIR} adhex_worker adhex_driver adhex_setup adhex_sim_host)
