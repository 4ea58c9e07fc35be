cuckoo_add_module(audio DEPENDS cuckoo_common PkgConfig::opus)
