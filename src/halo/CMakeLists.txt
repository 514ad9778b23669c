adhex_layer(halo adhex_grid)
