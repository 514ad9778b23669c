adhex_layer(formats adhex_protocol)
