pkg_check_modules(libisal REQUIRED IMPORTED_TARGET GLOBAL libisal)
cuckoo_add_module(store DEPENDS cuckoo_metadata Boost::headers PkgConfig::libisal)
