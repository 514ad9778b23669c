pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
adhex_layer(control adhex_store PkgConfig::zstd)
