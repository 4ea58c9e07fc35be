add_test(NAME audit.Slow.mutations COMMAND /usr/bin/python3 -B
                                           ${CMAKE_CURRENT_SOURCE_DIR}/audit_test.py)
set_tests_properties(audit.Slow.mutations PROPERTIES ENVIRONMENT
                                                     CUCKOO_PROGRAM=$<TARGET_FILE:cuckoo>)
