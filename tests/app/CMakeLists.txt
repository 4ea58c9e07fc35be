cuckoo_add_module(commands DEPENDS cuckoo_local_cluster GTest::gtest)
add_dependencies(commands_test cuckoo)
