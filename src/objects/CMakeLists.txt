cuckoo_add_module(objects DEPENDS cuckoo_base)
