cuckoo_add_module(protocol DEPENDS cuckoo_common protobuf::libprotobuf PkgConfig::nettle)
