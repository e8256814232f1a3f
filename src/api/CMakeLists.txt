add_caldera_module(api caldera_management)

# Defines the constant `name` of assets.h as the contents of assets/`file_name`.
function(embed_asset name file_name)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS assets/${file_name})
  file(READ assets/${file_name} contents)
  file(CONFIGURE OUTPUT ${file_name}.cc @ONLY CONTENT [[
#include "api/assets.h"
const std::string_view caldera::api::@name@ = R"asset(@contents@)asset";
]])
  target_sources(caldera_api PRIVATE ${CMAKE_CURRENT_BINARY_DIR}/${file_name}.cc)
endfunction()

embed_asset(kDashboardPage dashboard.html)
embed_asset(kDashboardScript dashboard.js)
embed_asset(kDashboardStyle dashboard.css)
embed_asset(kResponseSchemas schemas.json)
