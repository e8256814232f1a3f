#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace caldera::cli {

inline constexpr std::string_view kAuthorityFileName = "authority.pem";
inline constexpr std::array kTokenFileNames{"admin.token", "read-only.token"};

// Writes `directory`/NAME.pem for each of `names`, signed by `directory`/authority.pem. Creates the
// directory and the authority if they are missing. Fails with kAlreadyExists or kInvalidArgument,
// and writes nothing, if one of the files exists or a name is invalid.
//
// HTTPS clients accept the new certificates for `hosts`. The files that they need are created if
// they are missing: authority.crt, admin.token and read-only.token.
Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names,
                               const std::vector<std::string>& hosts = {});

}  // namespace caldera::cli
