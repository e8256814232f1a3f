#include "backup/object_codec.h"

#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/kdf.h>
#include <openssl/rand.h>
#include <zstd.h>

#include "base/assert.h"
#include "base/bytes.h"
#include "base/checksum.h"
#include "rpc/openssl_support.h"

namespace caldera::backup {
namespace {

using rpc::OpensslDeleter;

constexpr std::array kMagic{'C', 'A', 'L', 'D', 'R', 'E', 'P', 'O'};
constexpr uint32_t kVersion = 1;
constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = 16;

// See journal/backup-repository.md for the other levels.
constexpr int kCompressionLevel = -3;

struct ObjectHeader {
  std::array<char, 8> magic = kMagic;
  uint32_t version = kVersion;
  std::array<unsigned char, 8> key_id{};
  std::array<unsigned char, 32> salt{};
  uint32_t checksum = 0;  // Of the other fields. It tells damage from another key or version.
};
static_assert(sizeof(ObjectHeader) == 56);

uint32_t compute_header_checksum(const ObjectHeader& header) {
  return compute_checksum(get_record_bytes(header).first(offsetof(ObjectHeader, checksum)));
}

// HKDF-SHA256.
template <size_t kSize>
std::array<unsigned char, kSize> derive_bytes(EncryptionKey key, std::string salt,
                                              std::string info) {
  const std::unique_ptr<EVP_KDF, OpensslDeleter<EVP_KDF_free>> function(
      EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr));
  const std::unique_ptr<EVP_KDF_CTX, OpensslDeleter<EVP_KDF_CTX_free>> context(
      EVP_KDF_CTX_new(function.get()));
  std::string digest = OSSL_DIGEST_NAME_SHA2_256;
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, digest.data(), 0),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_KEY, key.data(), key.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_SALT, salt.data(), salt.size()),
      OSSL_PARAM_construct_octet_string(OSSL_KDF_PARAM_INFO, info.data(), info.size()),
      OSSL_PARAM_construct_end()};
  std::array<unsigned char, kSize> output{};
  CALDERA_ASSERT(EVP_KDF_derive(context.get(), output.data(), kSize, parameters.data()) == 1);
  return output;
}

std::array<unsigned char, 8> derive_key_id(const EncryptionKey& key) {
  return derive_bytes<8>(key, "caldera", "key id");
}

enum class Direction { kDecrypt = 0, kEncrypt = 1 };

// Applies AES-256-GCM in place, under a key and a nonce that only this object has. `payload` ends
// with the tag. Returns whether that is authentic.
bool apply_cipher(Direction direction, const EncryptionKey& key, const ObjectHeader& header,
                  std::string_view name, std::span<char> payload) {
  const auto secret = derive_bytes<sizeof(EncryptionKey) + kNonceSize>(
      key, std::string(to_string_view(get_record_bytes(header))), fmt::format("object {}", name));
  const std::unique_ptr<EVP_CIPHER_CTX, OpensslDeleter<EVP_CIPHER_CTX_free>> context(
      EVP_CIPHER_CTX_new());
  auto* const text = reinterpret_cast<unsigned char*>(payload.data());
  unsigned char* const tag = text + payload.size() - kTagSize;
  const bool encrypts = direction == Direction::kEncrypt;
  int length = 0;
  return EVP_CipherInit(context.get(), EVP_aes_256_gcm(), secret.data(),
                        &secret[sizeof(EncryptionKey)], std::to_underlying(direction)) == 1 &&
         EVP_CipherUpdate(context.get(), text, &length, text, static_cast<int>(tag - text)) == 1 &&
         (encrypts ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) == 1) &&
         EVP_CipherFinal_ex(context.get(), tag, &length) == 1 &&
         (!encrypts ||
          EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, tag) == 1);
}

Result<std::string> decompress_frame(std::string_view frame) {
  std::string plaintext;
  if (const uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
      size <= INT32_MAX) {
    // libstdc++ 12 passes the capacity instead of `size`.
    plaintext.resize_and_overwrite(size, [size](char*, size_t) { return size; });
    if (ZSTD_decompress(plaintext.data(), size, frame.data(), frame.size()) == size) {
      return plaintext;
    }
  }
  return make_error(ErrorCode::kCorrupt, "is damaged: it is not a zstd frame");
}

}  // namespace

std::string derive_object_id(const EncryptionKey& key, std::string_view description) {
  const auto id = derive_bytes<16>(key, fmt::format("id {}", description), "object id");
  return {id.begin(), id.end()};
}

std::string encode_object(const EncryptionKey& key, std::string_view name,
                          std::string_view plaintext) {
  thread_local const std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> compressor(
      ZSTD_createCCtx(), ZSTD_freeCCtx);
  ObjectHeader header{.key_id = derive_key_id(key)};
  CALDERA_ASSERT(RAND_bytes(header.salt.data(), sizeof(header.salt)) == 1);
  header.checksum = compute_header_checksum(header);

  const size_t max_frame_size = ZSTD_compressBound(plaintext.size());
  std::string encoded;
  encoded.resize_and_overwrite(sizeof(header) + max_frame_size + kTagSize, [&](char* data, size_t) {
    std::memcpy(data, &header, sizeof(header));
    const size_t size = ZSTD_compressCCtx(compressor.get(), data + sizeof(header), max_frame_size,
                                          plaintext.data(), plaintext.size(), kCompressionLevel);
    CALDERA_ASSERT(ZSTD_isError(size) == 0);
    return sizeof(header) + size + kTagSize;
  });
  CALDERA_ASSERT(apply_cipher(Direction::kEncrypt, key, header, name,
                              std::span(encoded).subspan(sizeof(header))));
  return encoded;
}

Result<std::string> decode_object(const EncryptionKey& key, std::string_view name,
                                  std::string encoded) {
  if (encoded.size() < sizeof(ObjectHeader) + kTagSize) {
    return make_error(ErrorCode::kCorrupt, "is damaged: it has only {} bytes", encoded.size());
  }
  const auto header = load_record<ObjectHeader>(to_bytes(encoded));
  if (header.magic != kMagic || header.checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kCorrupt, "is damaged: its header is invalid");
  }
  if (header.version != kVersion) {
    return make_error(ErrorCode::kUnsupported, "has version {}, and this release reads version {}",
                      header.version, kVersion);
  }
  if (header.key_id != derive_key_id(key)) {
    return make_error(ErrorCode::kPermissionDenied, "was written with another encryption_key");
  }
  const std::span payload = std::span(encoded).subspan(sizeof(header));
  if (!apply_cipher(Direction::kDecrypt, key, header, name, payload)) {
    return make_error(ErrorCode::kCorrupt, "is damaged: its authentication has failed");
  }
  return decompress_frame({payload.data(), payload.size() - kTagSize});
}

}  // namespace caldera::backup
