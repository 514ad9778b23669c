adhex_layer(node adhex_leader)
