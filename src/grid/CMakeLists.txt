adhex_layer(grid adhex_base)
