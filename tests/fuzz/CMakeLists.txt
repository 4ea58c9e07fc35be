# Each <name>_fuzz.cpp defines LLVMFuzzerTestOneInput and names its libraries in a comment:
#   // Links: cuckoo_protocol cuckoo_store_client
# Builds with AddressSanitizer link it with libFuzzer. Seed inputs go in corpus/<name>/.
file(GLOB fuzz_sources CONFIGURE_DEPENDS *_fuzz.cpp)
foreach(source IN LISTS fuzz_sources)
  cmake_path(GET source STEM target)
  if(CUCKOO_SANITIZERS MATCHES address)
    add_executable(${target} ${source})
    target_link_options(${target} PRIVATE -fsanitize=fuzzer)
  else()
    # Only for compile_commands.json, which editors read.
    add_library(${target} OBJECT EXCLUDE_FROM_ALL ${source})
  endif()
  file(STRINGS ${source} link_comments REGEX "^// Links: ")
  string(REPLACE "// Links: " "" libraries "${link_comments}")
  separate_arguments(libraries)
  target_link_libraries(${target} PRIVATE ${libraries})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${source})
endforeach()
