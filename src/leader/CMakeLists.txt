adhex_layer(leader adhex_recovery)
