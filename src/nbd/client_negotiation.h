// The client side of the handshake phase. Nothing here has a timeout.
#pragma once

#include <memory>
#include <string>

#include "nbd/handshake.h"
#include "runtime/tls_starter.h"

namespace caldera::nbd {

// Connects to `address`, answers the greeting with `client_flags`, and negotiates TLS if
// `start_tls` is set. It never continues without TLS if the server refuses it. See
// ResolvingNetwork::connect_starting_at() for `first_index`.
Task<Result<std::unique_ptr<Stream>>> connect_to_server(Network& network, Address address,
                                                        uint32_t client_flags, TlsStarter start_tls,
                                                        size_t first_index = 0);

// Returns the payload of `handshake.pending_option`.
std::string encode_export_request(const Handshake& handshake);

void send_option(Stream& stream, Option option, std::string_view payload);

// Sends an option, and discards its replies. Fails with kUnsupported if the server refuses it.
Task<Status> negotiate_option(Stream& stream, Option option, std::string payload);

// The same for an `option` that has been sent.
Task<Status> skip_option_replies(Stream& stream, Option option);

}  // namespace caldera::nbd
