adhex_layer(fit adhex_grid)
