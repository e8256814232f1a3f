// The files of the directory assets, which the build embeds in the executable.
#pragma once

#include <span>
#include <string_view>

namespace caldera::api {

struct Asset {
  std::string_view file_name;
  std::string_view content_type;
  std::string_view contents;
};

extern const std::span<const Asset> kDashboardAssets;
extern const std::string_view kResponseSchemas;

}  // namespace caldera::api
