adhex_layer(setup adhex_formats)
