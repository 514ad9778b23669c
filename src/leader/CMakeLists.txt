adhex_layer(leader adhex_placement)
