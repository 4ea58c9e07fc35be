cuckoo_add_module(lyrics DEPENDS cuckoo_api)
