adhex_layer(store adhex_protocol)
