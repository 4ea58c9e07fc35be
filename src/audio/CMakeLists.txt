cuckoo_add_module(audio DEPENDS cuckoo_base PkgConfig::opus)
