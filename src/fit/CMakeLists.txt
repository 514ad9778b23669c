adhex_layer(fit adhex_model)
