adhex_layer(sweep adhex_halo adhex_model adhex_schedule adhex_fit)
