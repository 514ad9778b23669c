adhex_layer(worker adhex_store adhex_timeline)
