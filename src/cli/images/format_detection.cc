#include "cli/images/format_detection.h"

#include <numeric>

#include "cli/images/backup_format.h"

namespace caldera::cli {
namespace {

using std::string_view_literals::operator""sv;

constexpr size_t kSectorSize = 512;

constexpr std::string_view kConvert = "convert it with 'qemu-img convert -O raw'";
constexpr std::string_view kDecompress = "decompress it";
constexpr std::string_view kExtract = "extract the disk from it";
constexpr std::string_view kFindDisk = "import the disk that it describes";

struct Signature {
  std::string_view format;
  std::string_view remedy;
  std::string_view magic;
  size_t offset = 0;
};

constexpr Signature kHeaderSignatures[] = {
    {"Caldera backup", "use 'caldera backup restore'", {kBackupMagic.data(), kBackupMagic.size()}},
    {"qcow2", kConvert, "QFI\xfb"},
    {"QED", kConvert, "QED\0"sv},
    {"VMDK", kConvert, "KDMV"},
    {"VMDK", kConvert, "COWD"},
    {"VMDK", kConvert, "\xbe\xba\xfe\xca\0\0\0\0"sv},
    {"VMDK", kConvert, "# Disk Descr"},
    {"VHDX", kConvert, "vhdxfile"},
    {"VHD", kConvert, "conectix"},
    {"VDI", kConvert, "\x7f\x10\xda\xbe", 64},
    {"Parallels", kConvert, "WithoutFreeSpace"},
    {"Parallels", kConvert, "WithouFreSpacExt"},
    {"Bochs", kConvert, "Bochs Virtual HD Image"},
    {"cloop", kConvert, "#!/bin/sh\n#V2.0 Format"},
    {"Android sparse", kExtract, "\x3a\xff\x26\xed"},
    {"Partclone", kExtract, "partclone-image"},
    {"ntfsclone", kExtract, "\0ntfsclone-image"sv},
    {"EWF", kExtract, "EVF\x09\r\n\xff"},
    {"Proxmox VMA", kExtract, "VMA\0"sv},
    {"WIM", kExtract, "MSWIM\0\0\0"sv},
    {"zip", kExtract, "PK\x03\x04"},
    {"zip", kExtract, "PK\x05\x06"},
    {"zip", kExtract, "PK\x07\x08"},
    {"7z", kExtract, "7z\xbc\xaf\x27\x1c"},
    {"RAR", kExtract, "Rar!\x1a\x07"},
    {"cpio", kExtract, "07070"},
    {"cpio", kExtract, "\xc7\x71"},
    {"ar", kExtract, "!<arch>\n"},
    {"cabinet", kExtract, "MSCF\0\0\0\0"sv},
    {"xar", kExtract, "xar!"},
    {"gzip", kDecompress, "\x1f\x8b\x08"},
    {"compress", kDecompress, "\x1f\x9d\x90"},
    {"bzip2", kDecompress, "BZh"},
    {"bzip3", kDecompress, "BZ3v1"},
    {"xz", kDecompress, "\xfd\x37zXZ\0"sv},
    {"LZMA", kDecompress, "\x5d\0\0"sv},
    {"lzip", kDecompress, "LZIP"},
    {"lrzip", kDecompress, "LRZI"},
    {"lzop", kDecompress, "\x89LZO\0"sv},
    {"LZ4", kDecompress, "\x04\x22\x4d\x18"},
    {"LZ4", kDecompress, "\x02\x21\x4c\x18"},
    {"zstd", kDecompress, "\x28\xb5\x2f\xfd"},
    {"zstd", kDecompress, "\x50\x2a\x4d\x18"},  // The skippable frame that pzstd starts with.
    {"Snappy", kDecompress, "sNaPpY", 4},
    {"XML", kFindDisk, "<?xml"},
    {"XML", kFindDisk, "\xef\xbb\xbf<?xml"}};

// In the last sector.
constexpr Signature kFooterSignatures[] = {
    {"fixed VHD", "convert it with 'qemu-img convert -f vpc -O raw'", "conectix"},
    {"DMG", "convert it with 'qemu-img convert -f dmg -O raw'", "koly"}};

constexpr Signature kTar = {"tar or OVA", kExtract};

// The oldest variant of tar has no magic number, but all have this checksum.
bool is_tar_header(std::string sector) {
  constexpr size_t kChecksumOffset = 148;
  constexpr size_t kChecksumSize = 8;
  const uint64_t checksum =
      std::strtoull(sector.substr(kChecksumOffset, kChecksumSize).c_str(), nullptr, 8);
  sector.replace(kChecksumOffset, kChecksumSize, kChecksumSize, ' ');
  return checksum == std::accumulate(sector.begin(), sector.end(), uint64_t{0},
                                     [](uint64_t sum, unsigned char byte) { return sum + byte; });
}

const Signature* find_signature(std::span<const Signature> signatures, std::string_view sector) {
  const auto match = std::ranges::find_if(signatures, [&](const Signature& signature) {
    return sector.substr(signature.offset).starts_with(signature.magic);
  });
  return match == signatures.end() ? nullptr : &*match;
}

Result<std::string> read_sector(const InputFile& file, uint64_t offset) {
  std::string sector(kSectorSize, '\0');
  RETURN_IF_ERROR(file.read(offset, std::as_writable_bytes(std::span(sector))));
  return sector;
}

}  // namespace

Status check_image_is_raw(const InputFile& file) {
  ASSIGN_OR_RETURN(const std::string header, read_sector(file, 0));
  ASSIGN_OR_RETURN(const std::string footer,
                   read_sector(file, std::max(file.get_size(), kSectorSize) - kSectorSize));
  return check_sectors_are_raw(file.get_path().string(), header, footer);
}

Status check_sectors_are_raw(std::string_view image_name, std::string header, std::string footer) {
  header.resize(kSectorSize);
  footer.resize(kSectorSize);
  for (const Signature* signature :
       {is_tar_header(header) ? &kTar : nullptr, find_signature(kHeaderSignatures, header),
        find_signature(kFooterSignatures, footer)}) {
    if (signature != nullptr) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not a raw image, its format is {}: {}, or pass --raw to import its "
                        "bytes as they are",
                        image_name, signature->format, signature->remedy);
    }
  }
  return {};
}

}  // namespace caldera::cli
