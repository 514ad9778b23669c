adhex_layer(model adhex_grid)
