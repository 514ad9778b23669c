adhex_layer(worker adhex_store)
