adhex_layer(client adhex_formats adhex_os)
