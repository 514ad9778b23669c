adhex_layer(etcd adhex_os)
