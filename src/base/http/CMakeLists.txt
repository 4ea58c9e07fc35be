cuckoo_add_module(http DEPENDS cuckoo_base)
