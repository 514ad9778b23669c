pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)
adhex_layer(base fmt::fmt PkgConfig::xxhash)
target_compile_definitions(adhex_base PUBLIC MSGPACK_NO_BOOST)
