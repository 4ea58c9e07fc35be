cuckoo_add_module(echo DEPENDS cuckoo_client)
