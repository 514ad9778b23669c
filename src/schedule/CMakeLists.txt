adhex_layer(schedule adhex_base)
