#pragma once

#include <string_view>

namespace caldera {

// Begins the name of the temporary snapshot from which `volume export` copies a volume.
inline constexpr std::string_view kExportSnapshotPrefix = "export-";

}  // namespace caldera
