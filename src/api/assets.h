// The files of the directory assets, which the build embeds in the executable.
#pragma once

#include <string_view>

namespace caldera::api {

extern const std::string_view kDashboardPage;
extern const std::string_view kDashboardScript;
extern const std::string_view kDashboardStyle;
extern const std::string_view kResponseSchemas;

}  // namespace caldera::api
