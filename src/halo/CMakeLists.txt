adhex_layer(halo adhex_band)
