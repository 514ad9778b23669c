adhex_layer(app adhex_client adhex_control adhex_etcd)
