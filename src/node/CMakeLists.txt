adhex_layer(node adhex_leader adhex_driver adhex_worker)
