#include "rpc/gcm_provider.h"

#include <gtest/gtest.h>
#include <openssl/provider.h>

#include <algorithm>
#include <optional>
#include <random>

#include "rpc/openssl_support.h"

namespace caldera::rpc {
namespace {

using Bytes = std::vector<uint8_t>;

class GcmCipher {
 public:
  explicit GcmCipher(const char* properties)
      : cipher_(EVP_CIPHER_fetch(nullptr, "AES-128-GCM", properties)) {}

  std::string get_provider_name() const {
    return OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher_.get()));
  }

  // Sets `tag` when it encrypts, and checks it otherwise.
  std::optional<Bytes> transform(bool is_encrypting, const Bytes& key, const Bytes& iv,
                                 const Bytes& header, Bytes text, Bytes& tag) {
    EVP_CIPHER_CTX* context = context_.get();
    int size = 0;
    const bool has_succeeded =
        EVP_CipherInit_ex(context, cipher_.get(), nullptr, key.data(), iv.data(), is_encrypting) ==
            1 &&
        (is_encrypting ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_SET_TAG, 16, tag.data()) == 1) &&
        EVP_CipherUpdate(context, nullptr, &size, header.data(), header.size()) == 1 &&
        EVP_CipherUpdate(context, text.data(), &size, text.data(), text.size()) == 1 &&
        EVP_CipherFinal_ex(context, text.data(), &size) == 1 &&
        (!is_encrypting ||
         EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_AEAD_GET_TAG, 16, tag.data()) == 1);
    return has_succeeded ? std::optional(text) : std::nullopt;
  }

 private:
  std::unique_ptr<EVP_CIPHER, OpensslDeleter<EVP_CIPHER_free>> cipher_;
  std::unique_ptr<EVP_CIPHER_CTX, OpensslDeleter<EVP_CIPHER_CTX_free>> context_{
      EVP_CIPHER_CTX_new()};
};

TEST(GcmProviderTest, MatchesOpensslAndRejectsModifiedMessages) {
  if (!__builtin_cpu_supports("aes")) {
    EXPECT_EQ(GcmCipher(load_gcm_provider()).get_provider_name(), "default");
    return;
  }
  GcmCipher actual(load_gcm_provider());
  GcmCipher reference("provider=default");
  ASSERT_EQ(actual.get_provider_name(), "caldera");
  std::mt19937 random(1);
  const auto generate_bytes = [&](size_t size) {
    Bytes bytes(size);
    std::ranges::generate(bytes, std::ref(random));
    return bytes;
  };
  for (size_t size = 1; size <= 16'700; size += size < 1100 ? 1 : 97) {
    const Bytes key = generate_bytes(16);
    const Bytes iv = generate_bytes(12);
    Bytes header = generate_bytes(5);
    const Bytes text = generate_bytes(size);
    Bytes tag(16);
    Bytes expected_tag(16);
    Bytes ciphertext = actual.transform(true, key, iv, header, text, tag).value();
    ASSERT_EQ(ciphertext, reference.transform(true, key, iv, header, text, expected_tag));
    ASSERT_EQ(tag, expected_tag);
    ASSERT_EQ(actual.transform(false, key, iv, header, ciphertext, tag), text);

    Bytes& modified = *std::array{&ciphertext, &header, &tag}[size % 3];
    modified[random() % modified.size()] ^= 1;
    ASSERT_EQ(actual.transform(false, key, iv, header, ciphertext, tag), std::nullopt);
  }
}

}  // namespace
}  // namespace caldera::rpc
