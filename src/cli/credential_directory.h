#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "runtime/identity.h"

namespace caldera::cli {

inline constexpr std::string_view kAuthorityFileName = "authority.pem";
// Below the directory of `cluster init` or `dev up`.
inline constexpr std::string_view kCredentialsDirectoryName = "credentials";
inline constexpr std::array kTokenFileNames{"admin.token", "read-only.token"};

// Writes `directory`/NAME.pem for each of `names`, signed by `directory`/authority.pem. Creates the
// directory and the authority if they are missing. Fails with kAlreadyExists or kInvalidArgument,
// and writes nothing, if one of the files exists or a name is invalid.
//
// HTTPS clients accept the new certificates for `hosts`. The files that they need are created if
// they are missing: authority.crt, admin.token and read-only.token.
//
// Without `role`, the names ROLE and ROLE-NUMBER get that role, "client" gets Role::kAdmin, and
// all others are invalid.
Status create_credential_files(const std::filesystem::path& directory,
                               const std::vector<std::string>& names,
                               const std::vector<std::string>& hosts = {},
                               std::optional<Role> role = {});

Result<Identity> load_identity(const std::filesystem::path& credentials_path);

// Returns the role in the file, or kPermissionDenied if the cluster would not let it act as
// `required_role`.
Result<Role> check_credential_role(const std::filesystem::path& credentials_path,
                                   Role required_role);

}  // namespace caldera::cli
