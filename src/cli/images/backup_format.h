// A backup file is a BackupHeader, the snapshot's name, the path of the base, any number of
// records, and a BackupTrailer. See docs/formats/backup.md.
#pragma once

#include <array>

#include "management/image_export.h"
#include "rpc/openssl_support.h"

namespace caldera::cli {

using BackupMagic = std::array<char, 8>;
using Digest = std::array<unsigned char, 32>;

inline constexpr BackupMagic kBackupMagic{'C', 'A', 'L', 'D', 'B', 'A', 'C', 'K'};
inline constexpr BackupMagic kBackupEndMagic{'C', 'A', 'L', 'D', 'B', 'E', 'N', 'D'};
inline constexpr uint32_t kBackupVersion = 1;
inline constexpr uint64_t kMaxBackupDataLength = 8 * kMiB;
static_assert(kMaxBackupDataLength == management::kMaxTransferSize);

struct BackupHeader {
  BackupMagic magic = kBackupMagic;
  uint32_t version = kBackupVersion;
  uint16_t name_length = 0;
  uint16_t base_path_length = 0;  // 0 for a full backup.
  uint64_t size_bytes = 0;
  management::SnapshotIdentity identity;
  Digest base_digest{};
};

enum class BackupRecordType : uint64_t { kData = 1, kZeroes = 2 };

// `length` bytes follow a record of the type kData.
struct BackupRecord {
  BackupRecordType type;
  uint64_t offset;
  uint64_t length;
};

struct BackupTrailer {
  BackupMagic magic = kBackupEndMagic;
  Digest digest{};  // Of all bytes before the trailer.
};

static_assert(sizeof(BackupHeader) == 88 && sizeof(BackupRecord) == 24);
static_assert(sizeof(BackupTrailer) == 40);

class Sha256Hasher {
 public:
  Sha256Hasher() { CALDERA_ASSERT(EVP_DigestInit(context_.get(), EVP_sha256()) == 1); }

  void add_bytes(ByteSpan bytes) {
    CALDERA_ASSERT(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
  }

  Digest finish_digest() {
    Digest digest;
    CALDERA_ASSERT(EVP_DigestFinal(context_.get(), digest.data(), nullptr) == 1);
    return digest;
  }

 private:
  std::unique_ptr<EVP_MD_CTX, rpc::OpensslDeleter<EVP_MD_CTX_free>> context_{EVP_MD_CTX_new()};
};

}  // namespace caldera::cli
