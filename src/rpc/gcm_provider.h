// An OpenSSL provider of AES-128-GCM on the Intel IPsec Multi-Buffer library. OpenSSL 3.0 does not
// use the VAES instructions, and its own implementation was the largest cost of the data path; see
// journal/tls-cipher.md. OpenSSL still does the handshake, the key schedule and the record layer.
#pragma once

namespace caldera::rpc {

// Loads the provider once, and returns the property query that prefers it. It supports what TLS 1.3
// needs: a 12-byte IV for each message, and the associated data in one piece before the text.
// Returns null, which selects OpenSSL's own cipher, on a CPU without AES-NI.
const char* load_gcm_provider();

}  // namespace caldera::rpc
