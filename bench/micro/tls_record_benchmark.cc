// Measures the time that a TLS library takes to encrypt and then decrypt one message, with cold CPU
// caches and no socket. Define USE_GNUTLS, USE_WOLFSSL, USE_PROVIDER or USE_CIPHER_ONLY, or none
// for OpenSSL and BoringSSL. Needs a P-256 certificate.pem and key.pem in the working directory.
#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <vector>

struct Pipe {
  std::vector<char> bytes = std::vector<char>(1 << 20);
  size_t start = 0, end = 0;
  int write_bytes(const void* data, size_t size) {
    std::memcpy(&bytes[end], data, size);
    end += size;
    return size;
  }
  int read_bytes(void* data, size_t size) {
    size = std::min(size, end - start);
    std::memcpy(data, &bytes[start], size);
    if ((start += size) == end) {
      start = end = 0;
    }
    return size;
  }
} pipes[2];

#if defined(USE_GNUTLS)
#include <gnutls/gnutls.h>
gnutls_session_t sessions[2];
void connect_sessions() {
  gnutls_certificate_credentials_t credentials;
  gnutls_certificate_allocate_credentials(&credentials);
  gnutls_certificate_set_x509_key_file(credentials, "certificate.pem", "key.pem",
                                       GNUTLS_X509_FMT_PEM);
  for (int side : {0, 1}) {
    gnutls_init(&sessions[side], (side ? GNUTLS_SERVER : GNUTLS_CLIENT) | GNUTLS_NONBLOCK);
    gnutls_priority_set_direct(sessions[side], "NORMAL:-CIPHER-ALL:+AES-128-GCM", nullptr);
    gnutls_credentials_set(sessions[side], GNUTLS_CRD_CERTIFICATE, credentials);
    gnutls_transport_set_ptr2(sessions[side], &pipes[side], &pipes[1 - side]);
    gnutls_transport_set_push_function(sessions[side],
                                       [](void* pipe, const void* data, size_t size) -> ssize_t {
                                         return static_cast<Pipe*>(pipe)->write_bytes(data, size);
                                       });
    gnutls_transport_set_pull_function(
        sessions[side], [](void* pipe, void* data, size_t size) -> ssize_t {
          errno = EAGAIN;
          return static_cast<Pipe*>(pipe)->read_bytes(data, size) ?: -1;
        });
  }
  bool is_done[2] = {};
  for (int step = 0; step < 10; ++step) {
    is_done[step % 2] = is_done[step % 2] || gnutls_handshake(sessions[step % 2]) == 0;
  }
}
int encrypt_record(char* data, int size) { return gnutls_record_send(sessions[0], data, size); }
int decrypt_record(char* data, int size) { return gnutls_record_recv(sessions[1], data, size); }
#elif defined(USE_CIPHER_ONLY)
#include <intel-ipsec-mb.h>
IMB_MGR* manager = alloc_mb_mgr(0);
alignas(64) gcm_key_data key;
gcm_context_data context;
uint8_t nonce[16], tag[16];
void connect_sessions() {
  init_mb_mgr_auto(manager, nullptr);
  IMB_AES128_GCM_PRE(manager, nonce, &key);
}
int encrypt_record(char* data, int size) {
  IMB_AES128_GCM_ENC(manager, &key, &context, (uint8_t*)&pipes[0].bytes[pipes[0].end],
                     (uint8_t*)data, size, nonce, nonce, 5, tag, 16);
  pipes[0].end += size;
  return size;
}
int decrypt_record(char* data, int size) {
  IMB_AES128_GCM_DEC(manager, &key, &context, (uint8_t*)data,
                     (uint8_t*)&pipes[0].bytes[pipes[0].start], size, nonce, nonce, 5, tag, 16);
  if ((pipes[0].start += size) == pipes[0].end) {
    pipes[0].start = pipes[0].end = 0;
  }
  return size;
}
#elif defined(USE_WOLFSSL)
#include <wolfssl/options.h>
#include <wolfssl/ssl.h>
WOLFSSL* sessions[2];
void connect_sessions() {
  for (int side : {0, 1}) {
    WOLFSSL_CTX* context =
        wolfSSL_CTX_new(side ? wolfTLSv1_3_server_method() : wolfTLSv1_3_client_method());
    wolfSSL_CTX_use_certificate_file(context, "certificate.pem", SSL_FILETYPE_PEM);
    wolfSSL_CTX_use_PrivateKey_file(context, "key.pem", SSL_FILETYPE_PEM);
    wolfSSL_CTX_set_verify(context, SSL_VERIFY_NONE, nullptr);
    wolfSSL_CTX_set_cipher_list(context, "TLS13-AES128-GCM-SHA256");
    wolfSSL_CTX_SetIOSend(context, [](WOLFSSL*, char* data, int size, void* pipe) {
      return static_cast<Pipe*>(pipe)->write_bytes(data, size);
    });
    wolfSSL_CTX_SetIORecv(context, [](WOLFSSL*, char* data, int size, void* pipe) -> int {
      return static_cast<Pipe*>(pipe)->read_bytes(data, size) ?: WOLFSSL_CBIO_ERR_WANT_READ;
    });
    sessions[side] = wolfSSL_new(context);
    wolfSSL_SetIOReadCtx(sessions[side], &pipes[side]);
    wolfSSL_SetIOWriteCtx(sessions[side], &pipes[1 - side]);
  }
  for (int step = 0; step < 4; ++step) {
    wolfSSL_negotiate(sessions[step % 2]);
  }
}
int encrypt_record(char* data, int size) { return wolfSSL_write(sessions[0], data, size); }
int decrypt_record(char* data, int size) { return wolfSSL_read(sessions[1], data, size); }
#else
#include <openssl/ssl.h>
namespace caldera::rpc {
const char* load_gcm_provider();
}
SSL* sessions[2];
void connect_sessions() {
#ifdef USE_PROVIDER
  SSL_CTX* context = SSL_CTX_new_ex(nullptr, caldera::rpc::load_gcm_provider(), TLS_method());
#else
  SSL_CTX* context = SSL_CTX_new(TLS_method());
#endif
#ifndef OPENSSL_IS_BORINGSSL
  SSL_CTX_set_ciphersuites(context, "TLS_AES_128_GCM_SHA256");
#endif
#ifndef KEEP_BUFFERS
  SSL_CTX_set_mode(context, SSL_MODE_RELEASE_BUFFERS);
#endif
  SSL_CTX_use_certificate_file(context, "certificate.pem", SSL_FILETYPE_PEM);
  SSL_CTX_use_PrivateKey_file(context, "key.pem", SSL_FILETYPE_PEM);
  BIO_METHOD* method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "pipe");
  BIO_meth_set_write(method, [](BIO* bio, const char* data, int size) {
    return static_cast<Pipe*>(BIO_get_data(bio))->write_bytes(data, size);
  });
  BIO_meth_set_read(method, [](BIO* bio, char* data, int size) {
    BIO_set_retry_read(bio);
    return static_cast<Pipe*>(BIO_get_data(bio))->read_bytes(data, size) ?: -1;
  });
  BIO_meth_set_ctrl(
      method, [](BIO*, int command, long, void*) -> long { return command == BIO_CTRL_FLUSH; });
  const auto create_bio = [&](Pipe& pipe) {
    BIO* bio = BIO_new(method);
    BIO_set_data(bio, &pipe);
    BIO_set_init(bio, 1);
    return bio;
  };
  for (int side : {0, 1}) {
    sessions[side] = SSL_new(context);
    SSL_set_bio(sessions[side], create_bio(pipes[side]), create_bio(pipes[1 - side]));
    side ? SSL_set_accept_state(sessions[side]) : SSL_set_connect_state(sessions[side]);
  }
  for (int step = 0; step < 4; ++step) {
    SSL_do_handshake(sessions[step % 2]);
  }
}
int encrypt_record(char* data, int size) { return SSL_write(sessions[0], data, size); }
int decrypt_record(char* data, int size) { return SSL_read(sessions[1], data, size); }
#endif

// Returns microseconds.
double time_message(int (*transform_record)(char*, int), int size, bool is_cold) {
  static std::vector<char> plaintext(1 << 20), eviction(24 << 20);
  for (size_t offset = 0; is_cold && offset < eviction.size(); offset += 64 * 5) {
    ++eviction[offset];
  }
  const auto start_time = std::chrono::steady_clock::now();
  for (int offset = 0; offset < size; offset += 16384) {
    const int length = std::min(size - offset, 16384);
    if (transform_record(&plaintext[offset], length) != length) {
      std::abort();
    }
  }
  return std::chrono::duration<double, std::micro>(std::chrono::steady_clock::now() - start_time)
      .count();
}

int main() {
  connect_sessions();
  for (bool is_cold : {true, false}) {
    for (int size : {100, 56 << 10, 256 << 10}) {
      std::vector<double> times(201);
      for (double& time : times) {
        time = time_message(encrypt_record, size, is_cold);
        time += time_message(decrypt_record, size, is_cold);
      }
      std::ranges::sort(times);
      std::printf("%s %d: %.1f  ", is_cold ? "cold" : "warm", size, times[100]);
    }
  }
  std::puts("");
}
