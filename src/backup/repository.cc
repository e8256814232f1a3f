#include "backup/repository.h"

#include <algorithm>
#include <boost/algorithm/hex.hpp>
#include <charconv>
#include <ranges>

#include "base/counters.h"
#include "base/log.h"
#include "runtime/transfer_window.h"

namespace caldera::backup {
namespace {

constexpr const char* kDescriptorName = "repository";
constexpr size_t kMaxDeletionCount = 16;

// A waiting upload notices a new rate after this long. It is also the longest burst.
constexpr Duration kPacingInterval = 100ms;

const Counter kUploadedBytes("backup_uploaded_bytes");

bool is_hexadecimal(std::string_view text, size_t length) {
  return text.size() == length && text.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// A server may also deny the read of a missing object, if its policy limits listings to a prefix.
bool is_descriptor_unreadable(const Result<format::Descriptor>& descriptor) {
  return is_object_lost(descriptor) || has_error(descriptor, ErrorCode::kPermissionDenied);
}

}  // namespace

// No backup depends on the descriptor, so the manifests decide on the key and the cluster.
Task<Result<std::optional<format::Manifest>>> Repository::read_any_manifest() {
  CO_ASSIGN_OR_RETURN(const auto volume_ids, co_await list_numbers(kManifestsDirectory));
  for (const uint64_t id : volume_ids) {
    CO_ASSIGN_OR_RETURN(const auto sequences, co_await list_numbers(format_manifest_directory(id)));
    for (const uint64_t sequence : std::views::reverse(sequences)) {
      auto manifest = co_await read_message<format::Manifest>(format_manifest_name(id, sequence));
      if (!is_object_lost(manifest)) {
        co_return manifest;
      }
    }
  }
  co_return std::nullopt;
}

Task<Status> Repository::check_readable() {
  const auto descriptor = co_await read_message<format::Descriptor>(kDescriptorName);
  if (!is_descriptor_unreadable(descriptor)) {
    CO_RETURN_IF_ERROR(descriptor);
    co_return Status();
  }
  const auto manifest = co_await read_any_manifest();
  if (!is_object_lost(descriptor) && !(manifest && *manifest)) {
    co_return std::unexpected(descriptor.error());
  }
  CO_RETURN_IF_ERROR(manifest);
  if (!*manifest) {
    co_return make_error(ErrorCode::kNotFound, "{} has no backups", format_address());
  }
  log_warning("repository descriptor unreadable", {{"error", descriptor.error()}});
  co_return Status();
}

Task<Status> Repository::claim_for_cluster(std::string cluster_uuid) {
  format::Descriptor descriptor;
  descriptor.set_cluster_uuid(cluster_uuid);
  auto stored = co_await read_message<format::Descriptor>(kDescriptorName);
  if (is_descriptor_unreadable(stored)) {
    CO_ASSIGN_OR_RETURN(const auto manifest, co_await read_any_manifest());
    if (manifest) {
      CO_RETURN_IF_ERROR(check_same_cluster(*this, manifest->cluster_uuid(), cluster_uuid));
    }
    CO_RETURN_IF_ERROR(co_await ensure_object(kDescriptorName, descriptor.SerializeAsString()));
    stored = co_await read_message<format::Descriptor>(kDescriptorName);
  }
  CO_RETURN_IF_ERROR(stored);
  CO_RETURN_IF_ERROR(check_same_cluster(*this, stored->cluster_uuid(), cluster_uuid));
  const Status probe = co_await create_object(kDescriptorName, descriptor.SerializeAsString());
  if (!has_error(probe, ErrorCode::kAlreadyExists)) {
    CO_RETURN_IF_ERROR(probe);
    co_return make_error(ErrorCode::kUnsupported,
                         "the server of {} ignores the header If-None-Match, without which two "
                         "writers could damage a backup; Ceph 16 does so in a versioned bucket",
                         format_address());
  }
  cluster_uuid_ = std::move(cluster_uuid);
  co_return Status();
}

Task<std::shared_ptr<const std::string>> Repository::encode_plaintext(std::string name,
                                                                      std::string plaintext) {
  return executor_.call_function([key = key_, name = std::move(name),
                                  plaintext = std::move(plaintext)](const std::stop_token&) {
    return std::make_shared<const std::string>(encode_object(key, name, plaintext));
  });
}

Task<Status> Repository::write_object(WriteMethod method, std::string name,
                                      std::shared_ptr<const std::string> encoded) {
  co_await wait_for_bandwidth(encoded->size());
  CO_RETURN_IF_ERROR(co_await executor_.call_function(
      [store = store_, method, name = std::move(name), encoded](std::stop_token stop) {
        return std::invoke(method, *store, name, *encoded, std::move(stop));
      }));
  kUploadedBytes.add(encoded->size());
  co_return Status();
}

Task<Status> Repository::create_object(std::string name, std::string plaintext) {
  auto encoded = co_await encode_plaintext(name, std::move(plaintext));
  co_return co_await write_object(&ObjectStore::create_object, std::move(name), std::move(encoded));
}

Task<Status> Repository::ensure_object(std::string name, std::string plaintext) {
  const auto encoded = co_await encode_plaintext(name, std::move(plaintext));
  const Status status = co_await write_object(&ObjectStore::create_object, name, encoded);
  if (!has_error(status, ErrorCode::kAlreadyExists)) {
    co_return status;
  }
  const Result<std::string> stored = co_await read_object(name);
  if (!is_object_lost(stored)) {
    CO_RETURN_IF_ERROR(stored);
    co_return Status();
  }
  log_warning("backup object replaced", {{"error", stored.error()}});
  co_return co_await write_object(&ObjectStore::replace_object, name, encoded);
}

Task<Result<std::string>> Repository::read_object(std::string name) {
  return executor_.call_function([store = store_, key = key_, name = std::move(name)](
                                     std::stop_token stop) -> Result<std::string> {
    ASSIGN_OR_RETURN(std::string encoded, store->read_object(name, std::move(stop)));
    Result<std::string> plaintext = decode_object(key, name, std::move(encoded));
    if (!plaintext) {
      plaintext.error().message.insert(0, store->format_address(name) + " ");
    }
    return plaintext;
  });
}

Task<Result<EtagsByName>> Repository::list_directory(std::string directory) {
  return executor_.call_function(
      [store = store_, directory = std::move(directory)](std::stop_token stop) {
        return store->list_directory(directory, std::move(stop));
      });
}

Task<Status> Repository::delete_objects(std::vector<std::string> names) {
  TransferWindow window(kMaxDeletionCount);
  for (std::string& name : names) {
    CO_RETURN_IF_ERROR(co_await window.start_transfer(
        1, executor_.call_function([store = store_, name = std::move(name)](std::stop_token stop) {
          return store->delete_object(name, std::move(stop));
        })));
  }
  co_return co_await window.finish_transfers();
}

Task<Result<std::vector<uint64_t>>> Repository::list_numbers(std::string directory) {
  CO_ASSIGN_OR_RETURN(const auto entries, co_await list_directory(std::move(directory)));
  std::vector<uint64_t> numbers;
  for (const auto& [name, etag] : entries) {
    if (is_hexadecimal(name, 16)) {
      std::from_chars(name.data(), name.data() + name.size(), numbers.emplace_back(), 16);
    }
  }
  std::ranges::sort(numbers);
  co_return numbers;
}

Task<> Repository::wait_for_bandwidth(uint64_t byte_count) {
  const Semaphore::Permit permit = co_await pacing_mutex_.acquire();
  while (byte_count > 0 && bytes_per_second_ != 0) {
    const uint64_t step_size =
        std::clamp<uint64_t>(bytes_per_second_ / (1s / kPacingInterval), 1, byte_count);
    byte_count -= step_size;
    paced_time_ = std::max(paced_time_, get_time() - kPacingInterval) +
                  Duration(1s) * step_size / bytes_per_second_;
    co_await sleep_until(paced_time_);
  }
}

std::string format_number(uint64_t number) { return fmt::format("{:016x}", number); }

std::string format_manifest_directory(uint64_t volume_id) {
  return fmt::format("{}/{}", kManifestsDirectory, format_number(volume_id));
}

std::string format_manifest_name(uint64_t volume_id, uint64_t sequence) {
  return fmt::format("{}/{}", format_manifest_directory(volume_id), format_number(sequence));
}

std::string format_data_directory(uint64_t volume_id) { return "data/" + format_number(volume_id); }

std::string format_data_name(uint64_t volume_id, const format::ObjectReference& object) {
  return fmt::format("{}/{}/{}", format_data_directory(volume_id), format_number(object.sequence()),
                     boost::algorithm::hex_lower(object.id()));
}

std::string format_name_directory(const Repository& repository, std::string_view volume_name) {
  return "names/" +
         boost::algorithm::hex_lower(repository.derive_id(fmt::format("name {}", volume_name)));
}

std::string format_name_entry(const Repository& repository, const format::Backup& backup) {
  return format_name_directory(repository, backup.volume_name()) + "/" +
         format_number(backup.volume_id());
}

Status check_same_cluster(const Repository& repository, std::string_view stored_uuid,
                          std::string_view cluster_uuid) {
  if (!stored_uuid.empty() && stored_uuid != cluster_uuid) {
    return make_error(ErrorCode::kConflict,
                      "{} has the backups of another cluster: use another prefix",
                      repository.format_address());
  }
  return {};
}

Task<Result<EtagsById>> list_data_objects(Repository& repository, uint64_t volume_id,
                                          uint64_t sequence) {
  CO_ASSIGN_OR_RETURN(const auto entries,
                      co_await repository.list_directory(format_data_directory(volume_id) + "/" +
                                                         format_number(sequence)));
  EtagsById objects;
  for (const auto& [name, etag] : entries) {
    if (is_hexadecimal(name, 32)) {
      objects.emplace(boost::algorithm::unhex(name), etag);
    }
  }
  co_return objects;
}

format::ObjectReference make_object_reference(uint64_t sequence, const std::string& id) {
  format::ObjectReference reference;
  reference.set_sequence(sequence);
  reference.set_id(id);
  return reference;
}

}  // namespace caldera::backup
