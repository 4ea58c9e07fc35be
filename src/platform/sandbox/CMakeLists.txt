cuckoo_add_module(sandbox DEPENDS cuckoo_base PkgConfig::libseccomp)
