set(room_schema ${PROJECT_SOURCE_DIR}/src/protocol/room.proto
                ${PROJECT_SOURCE_DIR}/src/protocol/capture.proto)
add_custom_command(
  OUTPUT protocol/room_pb2.py protocol/capture_pb2.py
  COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --python_out . ${room_schema}
  DEPENDS ${room_schema})
add_custom_target(python_room_schema ALL DEPENDS protocol/room_pb2.py)

set(test_environment CUCKOO_PROGRAM=$<TARGET_FILE:cuckoo> PYTHONDONTWRITEBYTECODE=1
                     LIBCUCKOO_BUILD_DIRECTORY=${PROJECT_BINARY_DIR}/src/client/capi
                     PYTHONPATH=${CMAKE_CURRENT_BINARY_DIR})
foreach(name api cli protocol tutorial upgrade)
  # Debian's python3-* packages are visible only to Debian's interpreter.
  add_test(NAME python.RealProcess.${name}
           COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/${name}_test.py)
  set_tests_properties(python.RealProcess.${name} PROPERTIES ENVIRONMENT "${test_environment}")
endforeach()
add_test(NAME python.RealProcess.scenario_runner
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/scenario_runner_test.py)
add_test(NAME python.Slow.audio_formats
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/audio_formats_test.py
                 $<TARGET_FILE:cuckoo-decode>)
