// The handshake phase of the NBD protocol ("fixed newstyle").
#pragma once

#include "nbd/block_device.h"
#include "nbd/handshake.h"
#include "runtime/network.h"

namespace caldera::nbd {

// Sends the greeting, and records the client's flags in `handshake`.
Task<Status> exchange_greeting(Stream& stream, Handshake& handshake);

// Refuses all options until STARTTLS, and acknowledges that one. The caller then starts TLS.
Task<Status> negotiate_until_tls(Stream& stream);

// Answers options until one names an export, and leaves that one pending in `handshake`.
Task<Status> negotiate_until_export(Stream& stream, Handshake& handshake);

// Answers the pending option of `handshake` with the properties of a device.
void accept_export(Stream& stream, const Handshake& handshake, const BlockDevice& device);

// Answers the pending option of `handshake`, which must be kInfo or kGo, with `error`.
void reject_export(Stream& stream, const Handshake& handshake, const Error& error);

}  // namespace caldera::nbd
