# Tests of the built programs as users run them. They need `npm ci`, which scripts/test runs.
file(GLOB test_scripts CONFIGURE_DEPENDS *_test.js)
foreach(script IN LISTS test_scripts)
  cmake_path(GET script STEM name)
  add_test(NAME system.RealProcess.${name} COMMAND node --test-reporter=spec ${script}
           WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
  set_tests_properties(system.RealProcess.${name} PROPERTIES
                       ENVIRONMENT CUCKOO_BUILD_DIRECTORY=${PROJECT_BINARY_DIR})
endforeach()
