// The name that a volume has while an import or a restore fills it: import-CHECKSUM-REQUEST.
#pragma once

#include <string>
#include <string_view>

namespace caldera {

// Returns the name up to REQUEST, for an import of the volume `name`.
std::string format_import_prefix(std::string_view name);

bool is_import_name(std::string_view name);

}  // namespace caldera
