cuckoo_add_module(platform DEPENDS cuckoo_http Boost::headers OpenSSL::SSL Threads::Threads)
