adhex_layer(os adhex_protocol Threads::Threads)
