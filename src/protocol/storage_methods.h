#pragma once

#include "protocol/identifiers.h"
#include "protocol/map.pb.h"
#include "protocol/storage.pb.h"
#include "rpc/method.h"

namespace caldera {

struct AppendExtent {
  FragmentId fragment;
  uint32_t offset = 0;
  uint32_t length = 0;
  uint32_t checksum = 0;  // The CRC32C of the extent's data.
  uint32_t reserved = 0;
};
static_assert(sizeof(AppendExtent) == 40);

struct ByteRange {
  uint32_t offset = 0;
  uint32_t length = 0;
};

struct FragmentLength {
  FragmentId fragment;
  uint64_t length = 0;
};
static_assert(sizeof(FragmentLength) == 32);

namespace methods {

inline constexpr rpc::Method<proto::AppendRequest, proto::WriteResponse> kAppend{100};
inline constexpr rpc::Method<proto::PutRequest, proto::WriteResponse> kPut{101};
inline constexpr rpc::Method<proto::ReadRequest, proto::Empty> kRead{102};
inline constexpr rpc::Method<proto::DeleteRequest, proto::ClaimResponse> kDelete{103};
inline constexpr rpc::Method<proto::VerifyRequest, proto::VerifyResponse> kVerify{104};
inline constexpr rpc::Method<proto::ListFragmentsRequest, proto::ListFragmentsResponse>
    kListFragments{105};

}  // namespace methods
}  // namespace caldera
