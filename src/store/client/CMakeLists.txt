pkg_check_modules(libisal REQUIRED IMPORTED_TARGET GLOBAL libisal)
cuckoo_add_module(store_client DEPENDS cuckoo_cluster Boost::headers PkgConfig::libisal)
