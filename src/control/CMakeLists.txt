adhex_layer(control adhex_worker adhex_driver)
