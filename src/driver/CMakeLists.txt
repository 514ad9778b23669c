adhex_layer(driver adhex_protocol)
