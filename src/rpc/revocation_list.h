// Converts between Revocations and their message.
#pragma once

#include "rpc/rpc.pb.h"
#include "runtime/identity.h"

namespace caldera::rpc {

inline proto::RevocationList encode_revocations(const Revocations& revocations) {
  proto::RevocationList list;
  list.mutable_serial_numbers()->Add(revocations.serial_numbers.begin(),
                                     revocations.serial_numbers.end());
  list.set_requires_role(revocations.requires_role);
  return list;
}

inline Revocations decode_revocations(const proto::RevocationList& list) {
  return {{list.serial_numbers().begin(), list.serial_numbers().end()}, list.requires_role()};
}

}  // namespace caldera::rpc
