adhex_layer(recovery adhex_queues)
