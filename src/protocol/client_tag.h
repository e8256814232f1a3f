// All clients of an attachment know its secret. From format version 3, the upper 32 bits of the
// client number in an export name are therefore a tag: an HMAC of the client, under a key that only
// the shard and the gateways know.
#pragma once

#include "protocol/export_name.h"

namespace caldera {

// Returns `number` without its tag, as listings and commands name the client.
constexpr ClientId get_client_number(ClientId number) {
  return ClientId(static_cast<uint32_t>(number.value));
}

struct ClientKey {
  std::string bytes;      // Empty if no client has a tag.
  ClientId first_tagged;  // The lower clients attached before there was a key.

  // Returns the number for the export name of `client`.
  ClientId add_tag(ClientId client) const;

  // The inverse. Fails with kPermissionDenied if the tag is wrong.
  Result<ClientId> verify_tag(ClientId number) const;
};

}  // namespace caldera
