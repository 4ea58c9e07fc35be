# Embeds console/ and room/ in the program as rows of the tables in assets.cpp.
foreach(page console room)
  file(GLOB asset_paths CONFIGURE_DEPENDS ${page}/*.css ${page}/*.html ${page}/*.js ${page}/*.svg)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
  set(rows "")
  foreach(path IN LISTS asset_paths)
    cmake_path(GET path FILENAME name)
    file(READ ${path} content)
    string(APPEND rows "{\"/${page}/${name}\", R\"asset(${content})asset\"},\n")
  endforeach()
  file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/web/${page}_rows.inc CONTENT "@rows@" @ONLY)
endforeach()

cuckoo_add_module(web)
