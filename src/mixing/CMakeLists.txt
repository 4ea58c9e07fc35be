cuckoo_add_module(mixing DEPENDS cuckoo_common PkgConfig::opus)
