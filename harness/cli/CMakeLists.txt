add_executable(cuckoo-harness commands.cpp main.cpp run_commands.cpp)
target_link_libraries(cuckoo-harness PRIVATE
  CLI11::CLI11 cuckoo_block_cache cuckoo_config cuckoo_process cuckoo_random_faults
  cuckoo_real_testbed cuckoo_report cuckoo_tap)
add_dependencies(cuckoo-harness cuckoo cuckoo-fault-node)
