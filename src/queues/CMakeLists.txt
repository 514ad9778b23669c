adhex_layer(queues adhex_placement adhex_saves)
