# Builds as part of Cuckoo Stage, or on its own against an installed libcuckoo.
cmake_minimum_required(VERSION 3.25)
project(cuckoo_examples LANGUAGES C)

if(PROJECT_IS_TOP_LEVEL)
  find_package(Cuckoo 0.1 REQUIRED)
endif()

add_executable(sing_tone sing_tone.c)
target_link_libraries(sing_tone PRIVATE Cuckoo::libcuckoo m)
