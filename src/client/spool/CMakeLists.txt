cuckoo_add_module(spool DEPENDS cuckoo_protocol Boost::headers TEST_DEPENDS cuckoo_simulator)
