adhex_layer(membership adhex_control)
