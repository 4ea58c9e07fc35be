cuckoo_add_module(config DEPENDS cuckoo_platform PkgConfig::tomlplusplus)
