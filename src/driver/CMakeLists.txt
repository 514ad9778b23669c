adhex_layer(driver adhex_recovery)
