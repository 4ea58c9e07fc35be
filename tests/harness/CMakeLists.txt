set(test_environment CUCKOO_PROGRAM=$<TARGET_FILE:cuckoo> PYTHONDONTWRITEBYTECODE=1
                     PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/python)
add_test(NAME harness.RealProcess.commands
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/harness_test.py)
set_tests_properties(harness.RealProcess.commands PROPERTIES ENVIRONMENT "${test_environment}")
