# Embeds console/ in the program as rows of the table in assets.cpp.
file(GLOB asset_paths CONFIGURE_DEPENDS console/*.css console/*.html console/*.js console/*.svg)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${asset_paths})
foreach(path IN LISTS asset_paths)
  cmake_path(GET path FILENAME name)
  file(READ ${path} content)
  string(APPEND rows "{\"/console/${name}\", R\"asset(${content})asset\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/web/asset_rows.inc CONTENT "@rows@" @ONLY)

cuckoo_add_module(web)
