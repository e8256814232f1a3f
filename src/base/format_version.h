// The versions of the stored formats. docs/upgrades.md describes how a cluster raises its version.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"

namespace caldera {

using FormatVersion = uint32_t;

inline constexpr FormatVersion kFormatVersion1 = 1;  // Release 0.1.0.
inline constexpr FormatVersion kFormatVersion2 = 2;  // Release 0.2.0.
inline constexpr FormatVersion kFormatVersion3 = 3;  // Release 0.3.0.
inline constexpr FormatVersion kFormatVersion4 = 4;  // Release 0.4.0.
inline constexpr FormatVersion kFormatVersion5 = 5;  // Release 0.5.0.
inline constexpr FormatVersion kNewestFormatVersion = kFormatVersion5;

// The release of this executable, for example "0.2.0".
std::string_view get_release_version();

// Fails with kUnsupported if this release cannot read `subject`, which has `version`.
Status check_format_supported(FormatVersion version, std::string_view subject);

// Fails with kUnsupported, naming `feature`, if `active_version` is below `required_version`.
Status require_format_version(FormatVersion active_version, FormatVersion required_version,
                              std::string_view feature);

}  // namespace caldera
