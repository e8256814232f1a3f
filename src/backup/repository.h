// The encrypted objects of one repository. docs/formats/repository.md describes their names.
#pragma once

#include <memory>
#include <optional>

#include "backup/blocking_executor.h"
#include "backup/object_codec.h"
#include "backup/object_store.h"
#include "backup/repository.pb.h"
#include "base/protobuf.h"
#include "base/units.h"
#include "runtime/semaphore.h"

namespace caldera::backup {

// It belongs to one thread, and must outlive its Tasks. Errors name the object.
class Repository {
 public:
  // Bounds the volume data that the transfers of one repository hold in memory.
  static constexpr uint64_t kWindowSize = 64 * kMiB;

  Repository(std::shared_ptr<ObjectStore> store, const EncryptionKey& key,
             BlockingExecutor& executor)
      : store_(std::move(store)), key_(key), executor_(executor) {}

  // Fails unless the store has a repository with this key.
  Task<Status> check_readable();

  // Creates the repository if there is none. Fails with kConflict if it belongs to another cluster,
  // and with kUnsupported if the store overwrites objects.
  Task<Status> claim_for_cluster(std::string cluster_uuid);

  // Empty before claim_for_cluster().
  const std::string& get_cluster_uuid() const { return cluster_uuid_; }

  std::string format_address(const std::string& name = "") const {
    return store_->format_address(name);
  }
  std::string derive_id(std::string_view description) const {
    return derive_object_id(key_, description);
  }

  Semaphore& get_window() { return window_; }

  // Limits the mean rate of all uploads, after compression. 0 removes the limit.
  void set_upload_rate(uint64_t bytes_per_second) { bytes_per_second_ = bytes_per_second; }

  // See ObjectStore and decode_object() for the errors.
  Task<Status> create_object(std::string name, std::string plaintext);
  Task<Result<std::string>> read_object(std::string name);
  Task<Result<EtagsByName>> list_directory(std::string directory);
  Task<Status> delete_objects(std::vector<std::string> names);

  // For an object whose name determines its contents. One that exists may be the rest of an
  // interrupted upload, so it is read, and replaced if it is damaged.
  Task<Status> ensure_object(std::string name, std::string plaintext);

  template <typename Message>
  Task<Result<Message>> read_message(std::string name) {
    CO_ASSIGN_OR_RETURN(const std::string plaintext, co_await read_object(std::move(name)));
    co_return parse_message<Message>(to_bytes(plaintext));
  }

  // Returns the entries of `directory` that format_number() can have produced, ascending.
  Task<Result<std::vector<uint64_t>>> list_numbers(std::string directory);

 private:
  using WriteMethod = Status (ObjectStore::*)(const std::string&, std::string_view,
                                              std::stop_token);

  Task<std::shared_ptr<const std::string>> encode_plaintext(std::string name,
                                                            std::string plaintext);
  Task<Status> write_object(WriteMethod method, std::string name,
                            std::shared_ptr<const std::string> encoded);
  // Returns nullopt if no manifest is intact.
  Task<Result<std::optional<format::Manifest>>> read_any_manifest();
  Task<> wait_for_bandwidth(uint64_t byte_count);

  std::shared_ptr<ObjectStore> store_;
  EncryptionKey key_;
  BlockingExecutor& executor_;
  std::string cluster_uuid_;
  Semaphore window_{kWindowSize};
  Semaphore pacing_mutex_{1};
  uint64_t bytes_per_second_ = 0;
  Instant paced_time_ = Instant::min();  // The bandwidth until then is used.
};

template <typename T>
bool is_object_lost(const Result<T>& result) {
  return has_error(result, ErrorCode::kNotFound) || has_error(result, ErrorCode::kCorrupt);
}

inline constexpr const char* kManifestsDirectory = "manifests";

std::string format_number(uint64_t number);
std::string format_manifest_directory(uint64_t volume_id);
std::string format_manifest_name(uint64_t volume_id, uint64_t sequence);
std::string format_data_directory(uint64_t volume_id);
std::string format_data_name(uint64_t volume_id, const format::ObjectReference& object);

// Its entries are the identifiers of the volumes that had a backup under `volume_name`.
std::string format_name_directory(const Repository& repository, std::string_view volume_name);
std::string format_name_entry(const Repository& repository, const format::Backup& backup);

// Fails with kConflict. The manifest of a volume that never had a backup names no cluster.
Status check_same_cluster(const Repository& repository, std::string_view stored_uuid,
                          std::string_view cluster_uuid);

using EtagsById = std::map<std::string, std::string>;

// Returns the packs and indexes that were written for the manifest `sequence`.
Task<Result<EtagsById>> list_data_objects(Repository& repository, uint64_t volume_id,
                                          uint64_t sequence);

format::ObjectReference make_object_reference(uint64_t sequence, const std::string& id);

}  // namespace caldera::backup
