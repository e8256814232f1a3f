// Feeds arbitrary bytes to the RPC frame parser. The first byte selects how they arrive.
#include <cstdint>
#include <string>

#include "base/checksum.h"
#include "rpc/frame.h"
#include "support/memory_stream.h"

namespace caldera::rpc {
namespace {

// Makes the version and the checksums of each frame valid, which mutation alone rarely achieves.
void repair_frames(MutableByteSpan bytes) {
  while (bytes.size() >= sizeof(FrameHeader)) {
    auto header = load_record<FrameHeader>(bytes);
    const MutableByteSpan content = bytes.subspan(sizeof(header));
    header.version = kFrameVersion;
    header.body_checksum =
        compute_checksum(content.first(std::min<size_t>(header.body_size, content.size())));
    header.header_checksum =
        compute_checksum(get_record_bytes(header).subspan(sizeof(header.header_checksum)));
    copy_bytes(get_record_bytes(header), bytes);
    bytes = content.subspan(std::min(header.get_content_size(), content.size()));
  }
}

Status read_frames(Stream& stream) {
  FrameReader reader(stream);
  while (true) {
    ASSIGN_OR_RETURN(const bool has_header, reader.read_header());
    if (has_header && reader.get_header().method_id % 2 == 1) {
      RETURN_IF_ERROR(reader.skip_frame());
    } else if (has_header) {
      ASSIGN_OR_RETURN(const bool has_content, reader.read_content());
      if (has_content) {
        const IncomingMessage& message = reader.get_message();
        CALDERA_ASSERT(message.body.size() == reader.get_header().body_size &&
                       message.payload.size() == reader.get_header().payload_size);
        parse_error_body(message.body);
        reader.finish_frame();
      }
    }
  }
}

}  // namespace
}  // namespace caldera::rpc

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace caldera;
  if (size == 0) {
    return 0;
  }
  const Buffer input = Buffer::copy_from(std::as_bytes(std::span(data + 1, size - 1)));
  if (data[0] % 2 == 1) {
    rpc::repair_frames(input.get_bytes());
  }
  MemoryStream stream(input.get_bytes(), data[0] / 2 + 1);
  CALDERA_ASSERT(!rpc::read_frames(stream));
  return 0;
}
