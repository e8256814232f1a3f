#include "backup/exclusive_creation.h"

#include <charconv>
#include <random>
#include <ranges>

#include "runtime/backoff.h"

namespace caldera::backup {
namespace {

constexpr size_t kMaxBallotCount = 20;
constexpr Backoff kBallotBackoff{100ms, 10s};
constexpr size_t kNumberLength = 16;  // Of format_number().
constexpr std::string_view kProposalSuffix = "-proposal";

// A ballot is named SEQUENCE-ROUND-WRITER, so the names of one sequence sort by precedence.
class ManifestElection {
 public:
  ManifestElection(Repository& repository, uint64_t volume_id, uint64_t sequence)
      : repository_(repository),
        volume_id_(volume_id),
        sequence_(sequence),
        directory_("ballots/" + format_number(volume_id)),
        prefix_(format_number(sequence) + "-") {}

  Task<Status> create_manifest(std::string plaintext) {
    std::random_device random;
    CO_RETURN_IF_ERROR(co_await list_ballots());
    for (size_t ballot_count = 1; ballot_count <= kMaxBallotCount; ++ballot_count) {
      const uint64_t writer = std::uniform_int_distribution<uint64_t>()(random);
      const Status status =
          co_await run_ballot(fmt::format("{}{}-{}", prefix_, format_number(get_last_round() + 1),
                                          format_number(writer)),
                              plaintext);
      if (status || has_error(status, ErrorCode::kAlreadyExists)) {
        std::ignore = co_await delete_ballots();  // The next sequence deletes any that remain.
      }
      if (!has_error(status, ErrorCode::kBusy)) {
        co_return status;
      }
      co_await sleep_for(kBallotBackoff.get_delay(ballot_count) * (writer % 100) / 100);
      CO_RETURN_IF_ERROR(co_await list_ballots());
    }
    co_return make_busy_error();
  }

 private:
  // Fails with kBusy if another ballot supersedes it.
  Task<Status> run_ballot(std::string ballot, const std::string& plaintext) {
    CO_RETURN_IF_ERROR(co_await repository_.ensure_object(format_name(ballot), ""));
    CO_RETURN_IF_ERROR(co_await check_ballot(ballot));
    std::string proposal = plaintext;
    if (const std::optional<std::string> name = find_last_proposal()) {
      auto contents = co_await repository_.read_object(format_name(*name));
      if (has_error(contents, ErrorCode::kNotFound)) {
        co_return make_busy_error();
      }
      if (has_error(contents, ErrorCode::kCorrupt)) {
        contents.error().message += "; delete that object while no backup runs";
      }
      CO_ASSIGN_OR_RETURN(proposal, std::move(contents));
    }
    CO_RETURN_IF_ERROR(co_await repository_.ensure_object(
        format_name(ballot + std::string(kProposalSuffix)), proposal));
    CO_RETURN_IF_ERROR(co_await check_ballot(ballot));
    CO_RETURN_IF_ERROR(
        co_await repository_.create_object(format_manifest_name(volume_id_, sequence_), proposal));
    co_return proposal == plaintext ? Status() : make_exists_error();
  }

  // The manifests are listed last: a ballot is deleted only once its manifest has been created.
  Task<Status> check_ballot(const std::string& ballot) {
    CO_RETURN_IF_ERROR(co_await list_ballots());
    CO_ASSIGN_OR_RETURN(const auto sequences,
                        co_await repository_.list_numbers(format_manifest_directory(volume_id_)));
    if (!sequences.empty() && sequences.back() >= sequence_) {
      co_return make_exists_error();
    }
    const auto names = get_names_of_sequence();
    co_return !names.empty() && names.back().starts_with(ballot) ? Status() : make_busy_error();
  }

  Task<Status> list_ballots() {
    CO_ASSIGN_OR_RETURN(entries_, co_await repository_.list_directory(directory_));
    co_return Status();
  }

  Task<Status> delete_ballots() {
    std::vector<std::string> names;
    for (const std::string& name : std::views::keys(entries_)) {
      if (name.substr(0, prefix_.size()) <= prefix_) {
        names.push_back(format_name(name));
      }
    }
    return repository_.delete_objects(std::move(names));
  }

  // Ascending.
  std::vector<std::string> get_names_of_sequence() const {
    std::vector<std::string> names;
    for (const std::string& name : std::views::keys(entries_)) {
      if (name.starts_with(prefix_)) {
        names.push_back(name);
      }
    }
    return names;
  }

  std::optional<std::string> find_last_proposal() const {
    std::vector<std::string> names = get_names_of_sequence();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(kProposalSuffix); });
    return names.empty() ? std::nullopt : std::optional(names.back());
  }

  uint64_t get_last_round() const {
    uint64_t round = 0;
    if (const auto names = get_names_of_sequence(); !names.empty()) {
      const std::string digits = names.back().substr(prefix_.size(), kNumberLength);
      std::from_chars(digits.data(), digits.data() + digits.size(), round, 16);
    }
    return round;
  }

  std::string format_name(const std::string& entry) const { return directory_ + "/" + entry; }

  std::unexpected<Error> make_busy_error() const {
    return make_error(ErrorCode::kBusy, "another writer has a later ballot in {}",
                      repository_.format_address(directory_));
  }

  std::unexpected<Error> make_exists_error() const {
    return make_error(ErrorCode::kAlreadyExists, "another writer has created {}",
                      repository_.format_address(format_manifest_name(volume_id_, sequence_)));
  }

  Repository& repository_;
  uint64_t volume_id_;
  uint64_t sequence_;
  std::string directory_;
  std::string prefix_;
  EtagsByName entries_;  // The last listing of `directory_`.
};

}  // namespace

Task<Status> create_manifest_by_ballot(Repository& repository, uint64_t volume_id,
                                       uint64_t sequence, std::string plaintext) {
  co_return co_await ManifestElection(repository, volume_id, sequence)
      .create_manifest(std::move(plaintext));
}

}  // namespace caldera::backup
