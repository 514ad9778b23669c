pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
adhex_layer(control adhex_worker adhex_driver PkgConfig::zstd)
