adhex_layer(leader adhex_archive)
