#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace caldera::cli {

// Writes `directory`/NAME.pem for each of `names`, signed by `directory`/authority.pem. Creates the
// directory and the authority if they are missing. Fails with kAlreadyExists or kInvalidArgument,
// and writes nothing, if one of the files exists or a name is invalid.
Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names);

}  // namespace caldera::cli
