# Install rules of the server, and the Debian package. libcuckoo's rules are in src/client/capi.
include(GNUInstallDirs)

install(TARGETS cuckoo cuckoo-harness cuckoo-fault-node)
install(DIRECTORY deploy/config deploy/nginx deploy/prometheus workloads
        DESTINATION ${CMAKE_INSTALL_DATADIR}/cuckoo)
# The room page's client. It exists after scripts/build-browser, which scripts/package runs.
install(DIRECTORY ${PROJECT_BINARY_DIR}/share/cuckoo/browser DESTINATION share/cuckoo OPTIONAL)
install(DIRECTORY docs examples TYPE DOC)
# docs/protocol.md links to them by these paths.
install(FILES src/protocol/room.proto src/protocol/capture.proto
  DESTINATION ${CMAKE_INSTALL_DOCDIR}/src/protocol)
install(FILES CHANGELOG.md README.md TYPE DOC)
install(FILES deploy/systemd/cuckoo@.service deploy/systemd/cuckoo-etcd.service
        DESTINATION lib/systemd/system)
install(FILES deploy/systemd/sysusers.conf DESTINATION lib/sysusers.d RENAME cuckoo.conf)

set(CPACK_GENERATOR DEB)
set(CPACK_STRIP_FILES ON)
set(CPACK_PACKAGE_DIRECTORY ${PROJECT_BINARY_DIR})
set(CPACK_PACKAGE_CONTACT "Cuckoo Stage maintainers <maintainers@cuckoo-stage.example>")
set(CPACK_PACKAGE_DESCRIPTION_SUMMARY "song-clock karaoke mixer and take recorder")
set(CPACK_PACKAGE_DESCRIPTION
    "Cuckoo Stage mixes remote singers onto the same beat and records every take.
This package holds the server, the load harness and the client library.")
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_SECTION sound)
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
set(CPACK_DEBIAN_PACKAGE_RECOMMENDS etcd-server)
set(CPACK_DEBIAN_PACKAGE_CONTROL_EXTRA ${PROJECT_SOURCE_DIR}/deploy/debian/postinst)
include(CPack)
