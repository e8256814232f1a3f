// The requests with which a member of a gateway group follows the holder of an attachment.
#pragma once

#include "protocol/holder.pb.h"
#include "rpc/method.h"

namespace caldera::methods {

// Changes nothing.
inline constexpr rpc::Method<proto::HolderRequest, proto::CheckHolderResponse> kCheckHolder{220};

// Moves the attachment to the sender, which cannot connect to the holder. kConflict: the holder has
// changed, has committed a write recently, or may serve another client that is the owner, or the
// client is fenced or revoked.
inline constexpr rpc::Method<proto::HolderRequest, proto::Empty> kReplaceHolder{221};

}  // namespace caldera::methods
