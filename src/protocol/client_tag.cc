#include "protocol/client_tag.h"

#include <openssl/hmac.h>

#include <array>
#include <boost/endian/conversion.hpp>

#include "base/assert.h"

namespace caldera {

ClientId ClientKey::add_tag(ClientId client) const {
  if (bytes.empty() || client < first_tagged) {
    return client;
  }
  std::array<unsigned char, sizeof(client.value)> message{};
  boost::endian::store_little_u64(message.data(), client.value);
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  const bool is_computed = HMAC(EVP_sha256(), bytes.data(), static_cast<int>(bytes.size()),
                                message.data(), message.size(), digest.data(), nullptr) != nullptr;
  CALDERA_ASSERT(is_computed);
  return ClientId(uint64_t{boost::endian::load_little_u32(digest.data())} << 32 | client.value);
}

Result<ClientId> ClientKey::verify_tag(ClientId number) const {
  const ClientId client = get_client_number(number);
  // A tag that is not required stays valid, because a metadata recovery may have lost the key.
  if (const ClientId expected = add_tag(client); expected != client && expected != number) {
    return make_error(ErrorCode::kPermissionDenied,
                      "unknown client number: use the URI that 'caldera volume attach' prints");
  }
  return client;
}

}  // namespace caldera
