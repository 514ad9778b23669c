pkg_check_modules(sleef REQUIRED IMPORTED_TARGET GLOBAL sleef)
adhex_layer(model adhex_grid PkgConfig::sleef)
