include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

cuckoo_add_module(capi DEPENDS cuckoo_api_client cuckoo_client cuckoo_spool_directory)
target_include_directories(cuckoo_capi PUBLIC ${PROJECT_SOURCE_DIR}/include)

add_library(libcuckoo SHARED exports.map)
add_library(Cuckoo::libcuckoo ALIAS libcuckoo)
set_target_properties(libcuckoo PROPERTIES
  OUTPUT_NAME cuckoo LINKER_LANGUAGE CXX LIBRARY_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/lib
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR})
target_include_directories(libcuckoo INTERFACE $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_link_libraries(libcuckoo PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,cuckoo_capi>)
# nodelete: the thread of a host name lookup can outlive dlclose().
target_link_options(libcuckoo PRIVATE
  LINKER:--as-needed,-z,nodelete,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map)

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/Cuckoo)
file(RELATIVE_PATH include_from_library ${CMAKE_INSTALL_FULL_LIBDIR} ${CMAKE_INSTALL_FULL_INCLUDEDIR})
configure_file(cuckoo.pc.in cuckoo.pc @ONLY)
write_basic_package_version_file(CuckooConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(TARGETS libcuckoo EXPORT CuckooConfig INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT CuckooConfig NAMESPACE Cuckoo:: DESTINATION ${package_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/CuckooConfigVersion.cmake DESTINATION ${package_directory})
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/cuckoo.pc DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig)
install(DIRECTORY ${PROJECT_SOURCE_DIR}/include/cuckoo TYPE INCLUDE)
