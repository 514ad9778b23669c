adhex_layer(saves adhex_protocol)
