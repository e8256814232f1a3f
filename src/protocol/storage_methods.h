#pragma once

#include "protocol/identifiers.h"
#include "protocol/map.pb.h"
#include "protocol/storage.pb.h"
#include "protocol/storage_messages.h"
#include "rpc/message.h"
#include "rpc/method.h"

namespace caldera {

struct FragmentLength {
  FragmentId fragment;
  uint64_t length = 0;
};
static_assert(sizeof(FragmentLength) == 32);

namespace methods {

inline constexpr rpc::RawMethod kAppend{100};  // See AppendMessage.
inline constexpr rpc::Method<proto::PutRequest, proto::WriteResponse> kPut{101};
inline constexpr rpc::RawMethod kRead{102};  // See ReadHeader.
inline constexpr rpc::Method<proto::DeleteRequest, proto::ClaimResponse> kDelete{103};
inline constexpr rpc::Method<proto::VerifyRequest, proto::VerifyResponse> kVerify{104};
inline constexpr rpc::Method<proto::ListFragmentsRequest, proto::ListFragmentsResponse>
    kListFragments{105};

}  // namespace methods
}  // namespace caldera
