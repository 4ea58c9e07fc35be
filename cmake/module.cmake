include(GoogleTest)

add_custom_target(generated_sources)  # What clang-tidy needs before it can parse.
add_custom_target(threaded_tests)     # The test programs that run under ThreadSanitizer.

# cuckoo_add_module(<name> [DIRECTORIES subdirectories...]
#                   [DEPENDS targets...] [TEST_DEPENDS targets...])
#
# Builds the *.cpp and *.proto of the current directory and of DIRECTORIES as the static library
# cuckoo_<name>, and their *_test.cpp as the GoogleTest program <name>_test.
function(cuckoo_add_module name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "DIRECTORIES;DEPENDS;TEST_DEPENDS")
  list(TRANSFORM arg_DIRECTORIES APPEND /*.cpp OUTPUT_VARIABLE source_patterns)
  list(TRANSFORM arg_DIRECTORIES APPEND /*.proto OUTPUT_VARIABLE schema_patterns)
  file(GLOB sources CONFIGURE_DEPENDS *.cpp ${source_patterns})
  file(GLOB schemas CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto ${schema_patterns})
  set(test_sources ${sources})
  list(FILTER test_sources INCLUDE REGEX "_test\\.cpp$")
  list(FILTER sources EXCLUDE REGEX "_test\\.cpp$")

  set(generated_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated_directory})
  foreach(schema IN LISTS schemas)
    string(REPLACE ".proto" ".pb" stem ${generated_directory}/${schema})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${generated_directory} ${schema}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${schema})
    list(APPEND schema_sources ${stem}.cc)
  endforeach()
  if(schema_sources)
    add_custom_target(${name}_schemas DEPENDS ${schema_sources})
    add_dependencies(generated_sources ${name}_schemas)
    # protoc gives the static variables of every file the same names.
    set_source_files_properties(${schema_sources} PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)
  endif()

  add_library(cuckoo_${name} STATIC ${sources} ${schema_sources})
  add_dependencies(cuckoo_${name} generated_sources)
  target_include_directories(cuckoo_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR})
  target_include_directories(cuckoo_${name} SYSTEM PUBLIC ${generated_directory})
  target_link_libraries(cuckoo_${name} PUBLIC ${arg_DEPENDS})

  if(test_sources AND NOT CUCKOO_CLIENT_ONLY)
    add_executable(${name}_test ${test_sources})
    target_link_libraries(${name}_test PRIVATE cuckoo_${name} ${arg_TEST_DEPENDS}
                                               GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${name}_test TEST_PREFIX ${name}. DISCOVERY_MODE PRE_TEST
                         DISCOVERY_TIMEOUT 60 WORKING_DIRECTORY ${PROJECT_SOURCE_DIR})
    foreach(test_source IN LISTS test_sources)
      file(STRINGS ${test_source} threaded_suites REGEX "^TEST.*Threaded")
      if(threaded_suites)
        add_dependencies(threaded_tests ${name}_test)
      endif()
    endforeach()
  endif()
endfunction()

# cuckoo_embed_bpf_object(<target> <bpf_source> <source>)
#
# Compiles <bpf_source> for the kernel. <source> embeds the result with CUCKOO_DEFINE_BPF_OBJECT.
function(cuckoo_embed_bpf_object target bpf_source source)
  set(object ${CMAKE_CURRENT_BINARY_DIR}/${bpf_source}.o)
  add_custom_command(
    OUTPUT ${object}
    COMMAND ${CUCKOO_BPF_COMPILER} -target bpf -O2 -g -Wall -Wextra -Werror
            -idirafter /usr/include/${CMAKE_LIBRARY_ARCHITECTURE} -MD -MF ${object}.d
            -c ${CMAKE_CURRENT_SOURCE_DIR}/${bpf_source} -o ${object}
    DEPENDS ${bpf_source}
    DEPFILE ${object}.d)
  set_source_files_properties(${source} TARGET_DIRECTORY ${target} PROPERTIES
    OBJECT_DEPENDS ${object} COMPILE_DEFINITIONS CUCKOO_BPF_OBJECT_PATH="${object}")
endfunction()
