pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
adhex_layer(timeline adhex_protocol PkgConfig::zstd)
