adhex_layer(band adhex_grid)
