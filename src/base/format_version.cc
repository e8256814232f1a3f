#include "base/format_version.h"

namespace caldera {

std::string_view get_release_version() { return CALDERA_VERSION; }

Status check_format_supported(FormatVersion version, std::string_view subject) {
  if (version < kFormatVersion1 || version > kNewestFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "{} has format version {}, but release {} supports versions {} to {}: "
                      "install a newer release",
                      subject, version, get_release_version(), kFormatVersion1,
                      kNewestFormatVersion);
  }
  return {};
}

Status require_format_version(FormatVersion active_version, FormatVersion required_version,
                              std::string_view feature) {
  if (active_version < required_version) {
    return make_error(ErrorCode::kUnsupported,
                      "{} needs format version {}, but version {} is active: run 'caldera cluster "
                      "finalize-upgrade'",
                      feature, required_version, active_version);
  }
  return {};
}

}  // namespace caldera
