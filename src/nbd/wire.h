// Constants and message layouts of the NBD protocol, for servers and clients:
// https://github.com/NetworkBlockDevice/nbd/blob/master/doc/proto.md
#pragma once

#include <boost/endian/arithmetic.hpp>
#include <cstdint>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/units.h"

namespace caldera::nbd {

using BigUint16 = boost::endian::big_uint16_t;
using BigUint32 = boost::endian::big_uint32_t;
using BigUint64 = boost::endian::big_uint64_t;

inline constexpr uint16_t kDefaultPort = 10809;
inline constexpr uint32_t kMinBlockSize = 1;
inline constexpr uint32_t kPreferredBlockSize = 4 * kKiB;
inline constexpr uint32_t kMaxPayloadSize = 32 * kMiB;
inline constexpr uint32_t kMaxStringLength = 4096;

// Ends the description of an export that a gateway will not let write.
inline constexpr const char* kDisplacedSuffix = " (displaced)";
// Ends the description while relays have identified several guests that may write, as in a
// migration.
inline constexpr const char* kMultipleGuestsSuffix = " (has several guests)";

// Handshake phase.

inline constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;  // "NBDMAGIC"
inline constexpr uint64_t kOptionMagic = 0x49484156454f5054;    // "IHAVEOPT"
inline constexpr uint64_t kOptionReplyMagic = 0x0003e889045565a9;

// Flags of the Greeting, and of the client's 32-bit answer to it.
inline constexpr uint16_t kHandshakeFixedNewstyle = 1 << 0;
inline constexpr uint16_t kHandshakeNoZeroes = 1 << 1;

// The zeros that follow the reply to Option::kExportName without kHandshakeNoZeroes.
inline constexpr size_t kExportPaddingSize = 124;

enum class Option : uint32_t {
  kExportName = 1,
  kAbort = 2,
  kList = 3,
  kStartTls = 5,
  kInfo = 6,
  kGo = 7,
  kStructuredReply = 8,
  kListMetaContext = 9,
  kSetMetaContext = 10,
  kForward = 0x4343,  // An extension. The payload is Route::forwarder.
};

inline constexpr uint32_t kOptionErrorBit = 1U << 31;

enum class OptionReply : uint32_t {
  kAck = 1,
  kInfo = 3,
  kMetaContext = 4,
  kErrorUnsupported = kOptionErrorBit | 1,
  kErrorPolicy = kOptionErrorBit | 2,
  kErrorInvalid = kOptionErrorBit | 3,
  kErrorTlsRequired = kOptionErrorBit | 5,
  kErrorUnknown = kOptionErrorBit | 6,
};

enum class InfoType : uint16_t {
  kExport = 0,
  kDescription = 2,
  kBlockSize = 3,
  kLiveness = 0x4343,    // An extension without a reply: see Extensions::has_liveness_reports.
  kRoute = 0x4344,       // An extension: see route.h. Its client identifies an instance.
  kSerial = 0x4345,      // An extension: DeviceInfo::serial.
  kRateLimits = 0x4346,  // An extension with an empty reply: see Extensions::has_rate_limit_hints.
};

// Flags of an ExportDescriptor.
inline constexpr uint16_t kExportHasFlags = 1 << 0;
inline constexpr uint16_t kExportReadOnly = 1 << 1;
inline constexpr uint16_t kExportSendFlush = 1 << 2;
inline constexpr uint16_t kExportSendFua = 1 << 3;
inline constexpr uint16_t kExportSendTrim = 1 << 5;
inline constexpr uint16_t kExportSendWriteZeroes = 1 << 6;
inline constexpr uint16_t kExportSendDontFragment = 1 << 7;
inline constexpr uint16_t kExportCanMultiConn = 1 << 8;
inline constexpr uint16_t kExportSendFastZero = 1 << 11;

inline constexpr std::string_view kAllocationContextName = "base:allocation";
inline constexpr uint32_t kAllocationContextId = 1;
inline constexpr std::string_view kDirtyBitmapContextPrefix = "qemu:dirty-bitmap:";
inline constexpr uint32_t kDirtyBitmapContextId = 2;

struct Greeting {
  BigUint64 magic = kGreetingMagic;
  BigUint64 option_magic = kOptionMagic;
  BigUint16 flags;
};

struct OptionHeader {
  BigUint64 magic = kOptionMagic;
  BigUint32 option;
  BigUint32 length;
};

struct OptionReplyHeader {
  BigUint64 magic = kOptionReplyMagic;
  BigUint32 option;
  BigUint32 type;
  BigUint32 length;
};

struct ExportDescriptor {
  BigUint64 size;
  BigUint16 flags;
};

struct BlockSizeDescriptor {
  BigUint32 minimum = kMinBlockSize;
  BigUint32 preferred = kPreferredBlockSize;
  BigUint32 maximum = kMaxPayloadSize;
};

// Transmission phase.

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kSimpleReplyMagic = 0x67446698;
inline constexpr uint32_t kChunkMagic = 0x668e33ef;

enum class Command : uint16_t {
  kRead = 0,
  kWrite = 1,
  kDisconnect = 2,
  kFlush = 3,
  kTrim = 4,
  kWriteZeroes = 6,
  kBlockStatus = 7,
  // Relays of release 0.3.0 send 0x4343 and 0x4344, and must get EINVAL.
  // An extension for BlockDevice::fence_predecessor(). The offset is `predecessor_id`, and the
  // simple reply's payload is a BigUint64.
  kFencePredecessor = 0x4345,
  // An extension for BlockDevice::register_sender(). The offset is `sender_id`, and the simple
  // reply's payload is a BigUint64.
  kRegisterSender = 0x4346,
  // An extension for BlockDevice::exchange_base_version(). The offset is `base_version`, and the
  // simple reply's payload is a BigUint64.
  kExchangeBaseVersion = 0x4347,
  // The extensions for the ownership lock, with length 0. The offset of the first two is the
  // identifier of an instance. See "Writers" in docs/nbd.md.
  kIdentifyInstance = 0x4348,
  kReleaseOwnership = 0x4349,
  kAcquireOwnership = 0x434a,
  kRegisterInstance = 0x434b,
  // Like kReleaseOwnership, for a relay that registers its guests.
  kUnregisterInstance = 0x434c,
  // An extension for BlockDevice::refresh_size(). The simple reply's payload is a BigUint64.
  kRefreshSize = 0x434f,
};

// The cookie of a reply that answers no request. See Extensions::has_liveness_reports.
inline constexpr uint64_t kHeartbeatCookie = 0;
// Replaces it while a request waits for a rate limit. See Extensions::has_rate_limit_hints.
inline constexpr uint64_t kThrottledHeartbeatCookie = (uint64_t{1} << 63) - 1;

constexpr bool is_modification(Command command) {
  return command == Command::kWrite || command == Command::kTrim ||
         command == Command::kWriteZeroes;
}

// Whether the offset of `command` is a number, and the payload of its reply is a BigUint64.
constexpr bool is_identifier_request(Command command) {
  return command == Command::kFencePredecessor || command == Command::kRegisterSender ||
         command == Command::kExchangeBaseVersion || command == Command::kRefreshSize;
}

// Flags of a RequestHeader.
inline constexpr uint16_t kCommandFua = 1 << 0;
inline constexpr uint16_t kCommandNoHole = 1 << 1;
inline constexpr uint16_t kCommandDontFragment = 1 << 2;
inline constexpr uint16_t kCommandRequestOne = 1 << 3;
inline constexpr uint16_t kCommandFastZero = 1 << 4;
// An extension: this read or write is a further slice of a guest's request.
inline constexpr uint16_t kCommandContinuation = 1 << 15;

enum class ReplyError : uint32_t {
  kNone = 0,
  kPermission = 1,  // EPERM
  kIo = 5,          // EIO
  kRetry = 11,      // EAGAIN, only for the extensions.
  kInvalid = 22,    // EINVAL
  kNoSpace = 28,    // ENOSPC
};

inline constexpr uint16_t kChunkDone = 1 << 0;

enum class ChunkType : uint16_t {
  kNone = 0,
  kOffsetData = 1,
  kBlockStatus = 5,
  kError = (1 << 15) | 1
};

// Flags of an ExtentDescriptor in the context kAllocationContextName.
inline constexpr uint32_t kExtentHole = 1 << 0;
inline constexpr uint32_t kExtentZero = 1 << 1;

// The flag of an ExtentDescriptor in a dirty bitmap context.
inline constexpr uint32_t kExtentDirty = 1 << 0;

struct RequestHeader {
  BigUint32 magic = kRequestMagic;
  BigUint16 flags;
  BigUint16 type;
  BigUint64 cookie;
  BigUint64 offset;
  BigUint32 length;

  Command get_command() const { return static_cast<Command>(type.value()); }
};

struct SimpleReplyHeader {
  BigUint32 magic = kSimpleReplyMagic;
  BigUint32 error;
  BigUint64 cookie;
};

// Starts each chunk of a structured reply.
struct ChunkHeader {
  BigUint32 magic = kChunkMagic;
  BigUint16 flags = kChunkDone;
  BigUint16 type;
  BigUint64 cookie;
  BigUint32 length;
};

// The payload of ChunkType::kError, before the message.
struct ErrorDescriptor {
  BigUint32 error;
  BigUint16 message_length;
};

struct ExtentDescriptor {
  BigUint32 length;
  BigUint32 flags;
};

static_assert(sizeof(Greeting) == 18 && sizeof(OptionHeader) == 16);
static_assert(sizeof(OptionReplyHeader) == 20 && sizeof(ExportDescriptor) == 10);
static_assert(sizeof(RequestHeader) == 28 && sizeof(SimpleReplyHeader) == 16);
static_assert(sizeof(ChunkHeader) == 20 && sizeof(ErrorDescriptor) == 6);

// Returns the bytes of `record`, as the destination of a read.
template <Record T>
MutableByteSpan get_writable_bytes(T& record) {
  return std::as_writable_bytes(std::span(&record, 1));
}

}  // namespace caldera::nbd
