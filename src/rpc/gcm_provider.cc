#include "rpc/gcm_provider.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/crypto.h>
#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/params.h>
#include <openssl/provider.h>

#include <array>
#include <cstring>
#include <utility>

#include "base/assert.h"

namespace caldera::rpc {
namespace {

constexpr size_t kKeySize = 16;
constexpr size_t kIvSize = 12;
constexpr size_t kTagSize = 16;

IMB_MGR* manager = nullptr;  // Only its table of functions is used, which is immutable.

struct Cipher {
  // An IV encrypts one message: it is consumed when that message ends.
  enum class Step { kNeedsIv, kHasIv, kStarted };

  alignas(64) gcm_key_data key;  // The header declares this alignment only if LINUX is defined.
  gcm_context_data message;
  std::array<uint8_t, kIvSize> iv;
  std::array<uint8_t, kTagSize> tag;
  Step step = Step::kNeedsIv;
  bool has_key = false;
  bool has_tag = false;
  bool is_encrypting = false;
};

void* create_cipher(void* /*provider*/) { return new Cipher(); }

void destroy_cipher(Cipher* cipher) {
  OPENSSL_cleanse(&cipher->key, sizeof(cipher->key));
  OPENSSL_cleanse(&cipher->message, sizeof(cipher->message));
  delete cipher;
}

int set_cipher_parameters(Cipher* cipher, const OSSL_PARAM* parameters) {
  size_t iv_size = kIvSize;
  if (const OSSL_PARAM* parameter = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_IVLEN);
      parameter != nullptr &&
      (OSSL_PARAM_get_size_t(parameter, &iv_size) != 1 || iv_size != kIvSize)) {
    return 0;
  }
  if (const OSSL_PARAM* tag = OSSL_PARAM_locate_const(parameters, OSSL_CIPHER_PARAM_AEAD_TAG)) {
    if (cipher->is_encrypting || tag->data == nullptr || tag->data_size != kTagSize) {
      return 0;
    }
    std::memcpy(cipher->tag.data(), tag->data, kTagSize);
    cipher->has_tag = true;
  }
  return 1;
}

// Answers the queries for both the algorithm and, with a `cipher`, one instance of it.
int get_cipher_parameters(Cipher* cipher, OSSL_PARAM* parameters) {
  static constexpr std::array<std::pair<const char*, unsigned>, 7> kConstants = {{
      {OSSL_CIPHER_PARAM_IVLEN, kIvSize},
      {OSSL_CIPHER_PARAM_KEYLEN, kKeySize},
      {OSSL_CIPHER_PARAM_AEAD_TAGLEN, kTagSize},
      {OSSL_CIPHER_PARAM_BLOCK_SIZE, 1},
      {OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE},
      {OSSL_CIPHER_PARAM_AEAD, 1},
      {OSSL_CIPHER_PARAM_CUSTOM_IV, 1},
  }};
  for (OSSL_PARAM* parameter = parameters; parameter->key != nullptr; ++parameter) {
    if (std::strcmp(parameter->key, OSSL_CIPHER_PARAM_AEAD_TAG) == 0) {
      if (cipher == nullptr || !cipher->is_encrypting || !cipher->has_tag ||
          OSSL_PARAM_set_octet_string(parameter, cipher->tag.data(), kTagSize) != 1) {
        return 0;
      }
      continue;
    }
    for (const auto& [name, value] : kConstants) {
      if (std::strcmp(parameter->key, name) == 0) {
        OSSL_PARAM_set_uint(parameter, value);
        break;
      }
    }
  }
  return 1;
}

int get_algorithm_parameters(OSSL_PARAM* parameters) {
  return get_cipher_parameters(nullptr, parameters);
}

template <bool kIsEncrypting>
int initialize_cipher(Cipher* cipher, const uint8_t* key, size_t key_size, const uint8_t* iv,
                      size_t iv_size, const OSSL_PARAM* parameters) {
  if ((key != nullptr && key_size != kKeySize) || (iv != nullptr && iv_size != kIvSize)) {
    return 0;
  }
  if (key != nullptr) {
    IMB_AES128_GCM_PRE(manager, key, &cipher->key);
    cipher->has_key = true;
  }
  if (iv != nullptr) {
    std::memcpy(cipher->iv.data(), iv, kIvSize);
  }
  cipher->step = iv != nullptr ? Cipher::Step::kHasIv : Cipher::Step::kNeedsIv;
  cipher->is_encrypting = kIsEncrypting;
  cipher->has_tag = false;
  return set_cipher_parameters(cipher, parameters);
}

// A null `output` marks `input` as the associated data, which starts the message.
int update_cipher(Cipher* cipher, uint8_t* output, size_t* output_size, size_t output_capacity,
                  const uint8_t* input, size_t input_size) {
  if (output == nullptr && cipher->has_key && cipher->step == Cipher::Step::kHasIv) {
    IMB_AES128_GCM_INIT(manager, &cipher->key, &cipher->message, cipher->iv.data(), input,
                        input_size);
    cipher->step = Cipher::Step::kStarted;
  } else if (output == nullptr || cipher->step != Cipher::Step::kStarted ||
             output_capacity < input_size) {
    return 0;
  } else if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_UPDATE(manager, &cipher->key, &cipher->message, output, input, input_size);
  } else {
    IMB_AES128_GCM_DEC_UPDATE(manager, &cipher->key, &cipher->message, output, input, input_size);
  }
  *output_size = input_size;
  return 1;
}

int finish_cipher(Cipher* cipher, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
  if (std::exchange(cipher->step, Cipher::Step::kNeedsIv) != Cipher::Step::kStarted) {
    return 0;
  }
  *output_size = 0;
  if (cipher->is_encrypting) {
    IMB_AES128_GCM_ENC_FINALIZE(manager, &cipher->key, &cipher->message, cipher->tag.data(),
                                kTagSize);
    cipher->has_tag = true;
    return 1;
  }
  std::array<uint8_t, kTagSize> actual_tag;
  IMB_AES128_GCM_DEC_FINALIZE(manager, &cipher->key, &cipher->message, actual_tag.data(), kTagSize);
  return cipher->has_tag && CRYPTO_memcmp(actual_tag.data(), cipher->tag.data(), kTagSize) == 0 ? 1
                                                                                                : 0;
}

template <typename Function>
OSSL_DISPATCH make_entry(int id, Function* function) {
  return {id, reinterpret_cast<void (*)()>(function)};
}

const OSSL_ALGORITHM* list_algorithms(void* /*provider*/, int operation, int* disables_cache) {
  static const std::array kFunctions = {
      make_entry(OSSL_FUNC_CIPHER_NEWCTX, create_cipher),
      make_entry(OSSL_FUNC_CIPHER_FREECTX, destroy_cipher),
      make_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
      make_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
      make_entry(OSSL_FUNC_CIPHER_UPDATE, update_cipher),
      make_entry(OSSL_FUNC_CIPHER_FINAL, finish_cipher),
      make_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
      make_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_cipher_parameters),
      make_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_cipher_parameters),
      OSSL_DISPATCH{}};
  static const std::array kAlgorithms = {
      OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=caldera", kFunctions.data()},
      OSSL_ALGORITHM{}};
  *disables_cache = 0;
  return operation == OSSL_OP_CIPHER ? kAlgorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** functions, void** /*provider*/) {
  static const std::array kFunctions = {
      make_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, list_algorithms), OSSL_DISPATCH{}};
  *functions = kFunctions.data();
  manager = alloc_mb_mgr(0);
  if (manager == nullptr) {
    return 0;
  }
  init_mb_mgr_auto(manager, nullptr);
  return imb_get_errno(manager) == 0 ? 1 : 0;
}

}  // namespace

const char* load_gcm_provider() {
  static const bool is_added =
      OSSL_PROVIDER_add_builtin(nullptr, "caldera", initialize_provider) == 1;
  // Threads may use the providers until the process exits, so these references are never released.
  static const OSSL_PROVIDER* const default_provider = OSSL_PROVIDER_load(nullptr, "default");
  static const OSSL_PROVIDER* const gcm_provider = OSSL_PROVIDER_load(nullptr, "caldera");
  CALDERA_ASSERT(is_added && default_provider != nullptr);
  if (gcm_provider == nullptr) {
    ERR_clear_error();
    return nullptr;
  }
  return "?provider=caldera";
}

}  // namespace caldera::rpc
