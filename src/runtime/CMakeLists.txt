cuckoo_add_module(runtime DEPENDS cuckoo_http Boost::headers OpenSSL::SSL Threads::Threads)
