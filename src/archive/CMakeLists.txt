adhex_layer(archive adhex_recovery)
