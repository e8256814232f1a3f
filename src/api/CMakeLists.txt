add_caldera_module(api caldera_management)

# Sets `output_variable` to a C++ string literal with the contents of the file at `path`.
function(read_asset path output_variable)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${path})
  file(READ ${path} contents)
  set(${output_variable} "R\"asset(${contents})asset\"" PARENT_SCOPE)
endfunction()

set(content_type.css text/css)
set(content_type.html text/html)
set(content_type.js text/javascript)
file(GLOB dashboard_paths CONFIGURE_DEPENDS
  assets/dashboard/*.css assets/dashboard/*.html assets/dashboard/*.js)
foreach(path IN LISTS dashboard_paths)
  cmake_path(GET path FILENAME file_name)
  cmake_path(GET path EXTENSION extension)
  read_asset(${path} literal)
  string(APPEND dashboard_assets
    "{\"${file_name}\", \"${content_type${extension}}; charset=utf-8\", ${literal}},\n")
endforeach()
read_asset(assets/schemas.json response_schemas)

file(CONFIGURE OUTPUT assets.cc @ONLY CONTENT [[
#include "api/assets.h"
namespace caldera::api {
constexpr Asset kAssets[] = {@dashboard_assets@};
const std::span<const Asset> kDashboardAssets = kAssets;
const std::string_view kResponseSchemas = @response_schemas@;
}
]])
target_sources(caldera_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/assets.cc)
