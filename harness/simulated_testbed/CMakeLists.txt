cuckoo_add_module(simulated_testbed
  DEPENDS cuckoo_coordinator cuckoo_load cuckoo_mixer cuckoo_simulated_disk cuckoo_simulator
          cuckoo_store_replica)
