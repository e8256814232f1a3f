#include "simulation/nbd_requests.h"

#include "protocol/client_tag.h"

namespace caldera::simulation {
namespace {

Task<Result<CellValues>> try_read_export(Network& network, nbd::Uri uri, CellRange range) {
  CO_ASSIGN_OR_RETURN(const auto client, co_await nbd::Client::connect(network, std::move(uri)));
  if (client->get_size() != range.get_length()) {
    co_return make_error(ErrorCode::kCorrupt, "the export has size {}, expected {}",
                         client->get_size(), range.get_length());
  }
  CO_ASSIGN_OR_RETURN(const Buffer data,
                      co_await client->call(nbd::Command::kRead, 0, range.get_length()));
  co_return decode_cells(range, data.get_bytes());
}

std::string encode_string(std::string_view text) {
  std::string output;
  append_record(output, nbd::BigUint32(text.size()));
  return output += text;
}

// Returns the client's whole part of a negotiation. nbd::Client has no structured replies.
std::string encode_negotiation(std::string_view export_name, std::string_view context_name) {
  std::string output;
  const auto append_option = [&](nbd::Option option, std::string_view body) {
    append_record(output, nbd::OptionHeader{.option = std::to_underlying(option),
                                            .length = static_cast<uint32_t>(body.size())});
    output += body;
  };
  append_record(output, nbd::BigUint32(nbd::kHandshakeFixedNewstyle));
  append_option(nbd::Option::kStructuredReply, {});
  std::string contexts = encode_string(export_name);
  append_record(contexts, nbd::BigUint32(1));
  append_option(nbd::Option::kSetMetaContext, contexts + encode_string(context_name));
  append_option(nbd::Option::kGo, encode_string(export_name) + std::string(2, '\0'));
  return output;
}

// Reads `header`, and returns the `header.length` bytes that follow it.
template <typename Header>
Task<Result<std::string>> read_message(Stream& stream, Header& header) {
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(nbd::get_writable_bytes(header)));
  std::string body(header.length, '\0');
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(std::as_writable_bytes(std::span(body))));
  co_return body;
}

Task<Status> skip_negotiation(Stream& stream) {
  nbd::Greeting greeting;
  CO_RETURN_IF_ERROR(co_await stream.read_exactly(nbd::get_writable_bytes(greeting)));
  nbd::OptionReplyHeader reply;
  do {
    CO_ASSIGN_OR_RETURN(const std::string body, co_await read_message(stream, reply));
    if ((reply.type & nbd::kOptionErrorBit) != 0) {
      co_return make_error(ErrorCode::kNotFound, "the server refused an option: {}", body);
    }
  } while (reply.option != std::to_underlying(nbd::Option::kGo) ||
           reply.type != std::to_underlying(nbd::OptionReply::kAck));
  co_return Status();
}

Task<Result<std::vector<CellRange>>> try_find_holes(Network& network, nbd::Uri uri,
                                                    CellRange range) {
  CO_ASSIGN_OR_RETURN(const auto stream, co_await connect_for_block_status(network, uri));
  co_return co_await query_holes(*stream, range);
}

}  // namespace

ClientId parse_client_number(const nbd::Uri& uri) {
  return get_client_number(parse_export_name(uri.export_name).value().client);
}

Task<Result<std::unique_ptr<Stream>>> connect_for_block_status(Network& network, nbd::Uri uri,
                                                               std::string_view context_name) {
  CO_ASSIGN_OR_RETURN(auto stream, co_await network.connect(uri.address));
  stream->write(Buffer::copy_from(to_bytes(encode_negotiation(uri.export_name, context_name))));
  CO_RETURN_IF_ERROR(co_await skip_negotiation(*stream));
  co_return stream;
}

Task<Result<std::vector<CellRange>>> query_holes(Stream& stream, CellRange range) {
  std::string request;
  append_record(request, nbd::RequestHeader{.flags = 0,
                                            .type = std::to_underlying(nbd::Command::kBlockStatus),
                                            .cookie = 1,
                                            .offset = range.get_offset(),
                                            .length = range.get_length()});
  stream.write(Buffer::copy_from(to_bytes(request)));
  nbd::ChunkHeader header;
  CO_ASSIGN_OR_RETURN(const std::string body, co_await read_message(stream, header));
  if (header.type != std::to_underlying(nbd::ChunkType::kBlockStatus)) {
    co_return make_error(ErrorCode::kIo, "the server replied with {:?}", body);
  }
  CO_ASSIGN_OR_RETURN(const auto extents, parse_records<nbd::ExtentDescriptor>(
                                              std::string_view(body).substr(sizeof(uint32_t))));
  std::vector<CellRange> holes;
  CellRange cells{range.begin, range.begin};
  for (const nbd::ExtentDescriptor& extent : extents) {
    cells.begin = cells.end;
    while (cells.end < range.end && cells.get_length() < extent.length) {
      ++cells.end;
    }
    if ((extent.flags & nbd::kExtentZero) != 0) {
      holes.push_back(cells);
    }
  }
  co_return holes;
}

Task<Result<std::unique_ptr<nbd::Client>>> connect_with_retries(Network& network, nbd::Uri uri) {
  return retry_while_unavailable<std::unique_ptr<nbd::Client>>(
      [&network, uri = std::move(uri)] { return nbd::Client::connect(network, uri); });
}

Task<Result<CellValues>> read_export(Network& network, nbd::Uri uri, uint32_t cell_count) {
  return retry_while_unavailable<CellValues>([&network, uri = std::move(uri), cell_count] {
    return try_read_export(network, uri, {0, cell_count});
  });
}

Task<Result<std::vector<CellRange>>> find_holes(Network& network, nbd::Uri uri, CellRange range) {
  return retry_while_unavailable<std::vector<CellRange>>(
      [&network, uri = std::move(uri), range] { return try_find_holes(network, uri, range); });
}

}  // namespace caldera::simulation
