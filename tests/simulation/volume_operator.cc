#include "simulation/volume_operator.h"

#include <algorithm>

#include "management/attachments.h"
#include "management/changes.h"
#include "management/flatten.h"
#include "management/snapshots.h"
#include "management/volumes.h"
#include "simulation/nbd_requests.h"
#include "simulation/random_choice.h"
#include "simulation/surviving_blocks.h"

namespace caldera::simulation {
namespace {

constexpr Duration kWriteRetryDelay = 500ms;
constexpr Duration kMinLimitedDuration = 800ms;  // Below 1 s, because clock rates differ.

Status add_context(Status status, std::string_view subject) {
  return status ? status : make_error(status.error().code, "{}: {}", subject, status.error());
}

}  // namespace

VolumeOperator::VolumeOperator(WorkloadContext& context, std::string name,
                               const CellValues& content)
    : context_(context), name_(std::move(name)), model_(std::make_shared<VolumeModel>(content)) {}

Task<Status> VolumeOperator::start_load() {
  if (!load_) {
    co_return co_await attach_volume(false);
  }
  load_->start();
  co_return Status();
}

void VolumeOperator::stop_load() {
  revoked_load_ = nullptr;
  if (load_) {
    load_->stop();
  }
}

Task<Status> VolumeOperator::run_random_operation() {
  SeededRandom& random = context_.random;
  const uint64_t choice = random.draw_below(14);
  if (choice == 0 || choice >= 10) {
    co_return co_await reconfigure_volume();
  }
  if (choice == 1 && load_) {
    co_return co_await detach_volume();
  }
  if (choice <= 3 && load_ && random.draw_bool(0.4)) {
    co_return co_await replace_client();
  }
  if (choice <= 3 || !load_) {
    co_return co_await attach_volume(load_ != nullptr);
  }
  if (snapshots_.empty() ||
      (choice <= 6 && snapshots_.size() < context_.options.max_snapshot_count)) {
    co_return co_await create_snapshot();
  }
  const std::string snapshot = draw_element(random, snapshots_).first;
  if (choice == 7) {
    co_return co_await roll_back_volume(snapshot);
  }
  CO_RETURN_IF_ERROR(co_await verify_snapshot(snapshot));
  CO_RETURN_IF_ERROR(co_await verify_differences());
  co_return choice == 8 ? Status() : co_await delete_snapshot(snapshot);
}

Task<Result<CellValues>> VolumeOperator::create_clone(std::string name) {
  if (snapshots_.empty()) {
    if (context_.cluster.make_context().cluster.get_format_version() >= kFormatVersion4) {
      co_return co_await clone_current_content(std::move(name));
    }
    CO_RETURN_IF_ERROR(co_await create_snapshot());
  }
  const auto& [snapshot, content] = draw_element(context_.random, snapshots_);
  record_operation("clone", fmt::format("{} {}", snapshot, name));
  CO_RETURN_IF_ERROR(co_await management::clone_volume(context_.cluster.make_context(),
                                                       {name_, snapshot}, std::move(name)));
  co_return content;
}

// The clone has the guarantees of a snapshot.
Task<Result<CellValues>> VolumeOperator::clone_current_content(std::string name) {
  record_operation("clone", name);
  const VolumeModel::Time start_time = model_->advance_time();
  CO_RETURN_IF_ERROR(
      co_await management::clone_volume(context_.cluster.make_context(), {.volume = name_}, name));
  const VolumeModel::Interval interval{start_time, model_->advance_time()};
  CO_ASSIGN_OR_RETURN(const auto attachments,
                      co_await management::attach_volumes(context_.cluster.make_context(), {name},
                                                          {draw_gateway()}));
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
  auto content = co_await read_export(context_.network, std::move(uri), model_->get_cell_count());
  CO_RETURN_IF_ERROR(co_await management::detach_volumes(context_.cluster.make_context(), {name}));
  if (!content) {
    CO_RETURN_IF_ERROR(
        co_await management::delete_volumes(context_.cluster.make_context(), {name}));
    co_return content;
  }
  CO_RETURN_IF_ERROR(add_context(model_->check_snapshot(*content, interval), name));
  co_return content;
}

Task<Status> VolumeOperator::ensure_attachment() {
  if (!load_) {
    CO_RETURN_IF_ERROR(co_await attach_volume(false));
    stop_load();
  }
  co_return Status();
}

Task<Status> VolumeOperator::verify_progress() {
  CO_RETURN_IF_ERROR(co_await ensure_attachment());
  while (!co_await load_->write_once({0, kCellsPerBlock})) {
    co_await sleep_for(kWriteRetryDelay);
  }
  const management::Context context = context_.cluster.make_context();
  CO_RETURN_IF_ERROR(co_await management::wait_until_flattened(context, {name_}));
  CO_ASSIGN_OR_RETURN(auto volume, co_await management::get_volume_info(context, name_));
  // The flattening of a moved volume ends at its own snapshots, so a second one must follow. The
  // removal of a shard may still move the volume, and then starts only the first one.
  for (bool may_inherit = is_flattening_requested_ && context_.options.moves_volumes;
       may_inherit;) {
    const ShardId previous_shard = volume.shard;
    CO_RETURN_IF_ERROR(co_await management::complete_flattening(context, {name_}));
    CO_RETURN_IF_ERROR(co_await management::start_flattening(context, {name_}));
    CO_RETURN_IF_ERROR(co_await management::wait_until_flattened(context, {name_}));
    CO_ASSIGN_OR_RETURN(volume, co_await management::get_volume_info(context, name_));
    may_inherit =
        volume.has_earlier_maps || (volume.shard != previous_shard && volume.chain_depth != 0);
  }
  if (is_flattening_requested_ && volume.chain_depth != 0) {
    co_return make_error(ErrorCode::kCorrupt, "chain_depth={} after flattening",
                         volume.chain_depth);
  }
  co_return Status();
}

Task<Status> VolumeOperator::verify_content() {
  CO_RETURN_IF_ERROR(co_await ensure_attachment());
  const CellRange range{0, model_->get_cell_count()};
  const VolumeModel::Time start_time = model_->advance_time();
  CO_ASSIGN_OR_RETURN(const CellValues content,
                      co_await read_export(context_.network, load_->get_target().uri, range.end));
  CO_RETURN_IF_ERROR(model_->check_read(range, content, start_time));
  for (const std::string& snapshot : std::views::keys(snapshots_)) {
    CO_RETURN_IF_ERROR(co_await verify_snapshot(snapshot));
  }
  co_return snapshots_.empty() ? Status() : co_await verify_differences();
}

Task<Status> VolumeOperator::verify_surviving_content(const management::CheckReport& check) {
  CO_RETURN_IF_ERROR(co_await ensure_attachment());
  CO_RETURN_IF_ERROR(
      co_await verify_surviving_blocks(context_, name_, load_->get_target().uri, *model_, check));
  const management::Context context = context_.cluster.make_context();
  for (const auto& [snapshot, content] : snapshots_) {
    CO_ASSIGN_OR_RETURN(const nbd::Uri uri, co_await attach_snapshot(snapshot));
    VolumeModel model(content);
    CO_RETURN_IF_ERROR(co_await verify_surviving_blocks(
        context_, fmt::format("{}@{}", name_, snapshot), uri, model, check));
    CO_RETURN_IF_ERROR(co_await management::detach_snapshots(context, {{name_, snapshot}}));
  }
  co_return Status();
}

Task<Status> VolumeOperator::delete_volume() {
  CO_RETURN_IF_ERROR(co_await detach_volume());
  record_operation("delete_volume");
  co_return co_await management::delete_volumes(context_.cluster.make_context(), {name_});
}

Task<Status> VolumeOperator::attach_volume(bool is_forced) {
  const management::AttachOptions options{draw_gateway(), is_forced,
                                          context_.random.draw_bool(0.3)};
  record_operation(is_forced ? "takeover" : "attach", *options.gateway);
  if (load_) {
    load_->begin_revocation();
  }
  CO_ASSIGN_OR_RETURN(
      const auto attachments,
      co_await management::attach_volumes(context_.cluster.make_context(), {name_}, options));
  retire_load();
  gateway_ = *options.gateway;
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
  start_client(std::move(uri), options.is_shared);
  co_return Status();
}

// Keeps the attachment, and ends the writes of its client by a handover or a revocation.
Task<Status> VolumeOperator::replace_client() {
  const management::Context context = context_.cluster.make_context();
  CO_ASSIGN_OR_RETURN(const auto volume, co_await management::get_volume_info(context, name_));
  if (volume.clients.empty()) {  // The shard has a format version below 4.
    co_return co_await attach_volume(true);
  }
  const AttachmentLoad::Target previous = load_->get_target();
  const bool is_handover = !previous.is_shared && context_.random.draw_bool(0.5);
  record_operation(is_handover ? "handover" : "revoke_client");
  CO_ASSIGN_OR_RETURN(
      const auto attachments,
      co_await management::attach_volumes(context, {name_}, {.is_shared = previous.is_shared}));
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, nbd::parse_uri(attachments.front().uri));
  load_->begin_revocation();
  if (is_handover) {
    CO_RETURN_IF_ERROR(
        co_await management::hand_over_volume(context, name_, parse_client_number(uri)));
    load_->finish_handover();
    revoked_load_ = std::move(load_);
  } else {
    CO_RETURN_IF_ERROR(co_await management::revoke_volume_client(
        context, name_, parse_client_number(previous.uri), true));
    retire_load();
  }
  start_client(std::move(uri), previous.is_shared);
  co_return Status();
}

void VolumeOperator::start_client(nbd::Uri uri, bool is_shared) {
  load_ = std::make_unique<AttachmentLoad>(
      context_, model_, AttachmentLoad::Target{name_, std::move(uri), is_shared, ++client_count_});
  load_->start();
}

Task<Status> VolumeOperator::detach_volume() {
  if (load_) {
    record_operation("detach");
    load_->begin_revocation();
    CO_RETURN_IF_ERROR(
        co_await management::detach_volumes(context_.cluster.make_context(), {name_}));
    retire_load();
  }
  co_return Status();
}

void VolumeOperator::retire_load() {
  if (load_) {
    context_.report.record_event("attachment revoked: volume={}", name_);
    load_->finish_revocation();
    revoked_load_ = std::move(load_);
  }
}

// Reads the new snapshot at once, so that its content is known exactly from then on.
Task<Status> VolumeOperator::create_snapshot() {
  const std::string snapshot = fmt::format("snapshot-{}", created_snapshot_count_++);
  record_operation("create_snapshot", snapshot);
  const VolumeModel::Time start_time = model_->advance_time();
  CO_RETURN_IF_ERROR(
      co_await management::create_snapshots(context_.cluster.make_context(), {{name_, snapshot}}));
  const VolumeModel::Interval interval{start_time, model_->advance_time()};
  CO_ASSIGN_OR_RETURN(snapshots_[snapshot],
                      co_await read_snapshot(snapshot, model_->get_cell_count()));
  co_return add_context(model_->check_snapshot(snapshots_[snapshot], interval), snapshot);
}

Task<Result<nbd::Uri>> VolumeOperator::attach_snapshot(std::string snapshot) {
  CO_ASSIGN_OR_RETURN(const auto attachments,
                      co_await management::attach_snapshots(context_.cluster.make_context(),
                                                            {{name_, snapshot}}, {draw_gateway()}));
  co_return nbd::parse_uri(attachments.front().uri);
}

Task<Result<CellValues>> VolumeOperator::read_snapshot(std::string snapshot, uint32_t cell_count) {
  CO_ASSIGN_OR_RETURN(nbd::Uri uri, co_await attach_snapshot(snapshot));
  auto content = co_await read_export(context_.network, std::move(uri), cell_count);
  CO_RETURN_IF_ERROR(
      co_await management::detach_snapshots(context_.cluster.make_context(), {{name_, snapshot}}));
  co_return content;
}

Task<Status> VolumeOperator::verify_snapshot(std::string snapshot) {
  record_operation("verify_snapshot", snapshot);
  const CellValues& expected = snapshots_.at(snapshot);
  CO_ASSIGN_OR_RETURN(const CellValues actual, co_await read_snapshot(snapshot, expected.size()));
  if (const auto [left, right] = std::ranges::mismatch(actual, expected); left != actual.end()) {
    co_return make_error(ErrorCode::kCorrupt, "{}: cell {} holds write {}, expected write {}",
                         snapshot, left - actual.begin(), *left, *right);
  }
  co_return Status();
}

// Checks that the changed ranges turn one random snapshot into another.
Task<Status> VolumeOperator::verify_differences() {
  auto [base, restored] = draw_element(context_.random, snapshots_);
  const auto& [target, expected] = draw_element(context_.random, snapshots_);
  record_operation("diff", fmt::format("{} {}", base, target));
  CO_ASSIGN_OR_RETURN(const auto ranges,
                      co_await management::list_changed_ranges(context_.cluster.make_context(),
                                                               {name_, base}, {name_, target}));
  restored.resize(expected.size(), kZeros);
  for (const management::ChangedRange& range : ranges) {
    for (uint32_t cell = range.offset / kBlockSize * kCellsPerBlock;
         get_cell_offset(cell) < range.offset + range.length; ++cell) {
      restored.at(cell) = range.is_zero ? kZeros : expected.at(cell);
    }
  }
  if (restored != expected) {
    co_return make_error(ErrorCode::kCorrupt, "the difference from {} does not restore {}", base,
                         target);
  }
  co_return Status();
}

Task<Status> VolumeOperator::delete_snapshot(std::string snapshot) {
  record_operation("delete_snapshot", snapshot);
  snapshots_.erase(snapshot);
  return management::delete_snapshots(context_.cluster.make_context(), {{name_, snapshot}});
}

Task<Status> VolumeOperator::roll_back_volume(std::string snapshot) {
  CO_RETURN_IF_ERROR(co_await detach_volume());
  record_operation("roll_back", snapshot);
  CO_RETURN_IF_ERROR(
      co_await management::roll_back_snapshot(context_.cluster.make_context(), {name_, snapshot}));
  model_ = std::make_shared<VolumeModel>(snapshots_.at(snapshot));
  is_flattening_requested_ = false;
  co_return co_await attach_volume(false);
}

Task<Status> VolumeOperator::reconfigure_volume() {
  const bool is_in_group =
      load_ && gateway_ == context_.cluster.get_configuration().gateway.group.name;
  if (is_in_group && context_.random.draw_bool(0.4)) {
    return move_volume();
  }
  const auto operation =
      draw_one_of(context_.random, {&VolumeOperator::resize_volume, &VolumeOperator::limit_volume,
                                    &VolumeOperator::rename_volume, &VolumeOperator::flatten_volume,
                                    &VolumeOperator::flatten_volume});
  return (this->*operation)();
}

Task<Status> VolumeOperator::resize_volume() {
  uint32_t cell_count = model_->get_cell_count() + draw_between(context_.random, 1, 100);
  while (get_cell_offset(cell_count) % management::kVolumeSizeAlignment != 0) {
    ++cell_count;
  }
  record_operation("resize", fmt::to_string(cell_count));
  CO_RETURN_IF_ERROR(co_await management::resize_volume(context_.cluster.make_context(), name_,
                                                        get_cell_offset(cell_count)));
  model_->append_cells(CellValues(cell_count - model_->get_cell_count(), kZeros));
  co_return Status();
}

Task<Status> VolumeOperator::limit_volume() {
  const management::VolumeLimits limits{
      .iops = draw_one_of<uint32_t>(context_.random, {0, 50}),
      .bytes_per_second = draw_one_of<uint64_t>(context_.random, {0, kMiB})};
  record_operation("limit", fmt::format("{} {}", limits.iops, limits.bytes_per_second));
  CO_RETURN_IF_ERROR(co_await management::set_volume_limits(
      context_.cluster.make_context(), name_, {limits.iops, limits.bytes_per_second}));
  co_return load_&& limits.iops != 0 ? co_await verify_iops_limit(limits.iops) : Status();
}

// The credit covers one second, so the requests of two seconds need another one.
Task<Status> VolumeOperator::verify_iops_limit(uint32_t iops) {
  CO_ASSIGN_OR_RETURN(const auto client,
                      co_await connect_with_retries(context_.network, load_->get_target().uri));
  std::vector<Task<Result<Buffer>>> reads;
  std::generate_n(std::back_inserter(reads), 2 * iops,
                  [&] { return client->call(nbd::Command::kRead, 0, 1); });
  const Instant deadline = get_time() + kMinLimitedDuration;
  const auto replies = co_await run_until_deadline(wait_for_all(std::move(reads)), deadline);
  if (replies && get_time() < deadline &&
      std::ranges::all_of(*replies, &Result<Buffer>::has_value)) {
    co_return make_error(ErrorCode::kCorrupt, "{} reads exceeded iops={}", replies->size(), iops);
  }
  co_return Status();
}

Task<Status> VolumeOperator::rename_volume() {
  const std::string new_name =
      name_.ends_with("-b") ? name_.substr(0, name_.size() - 2) : name_ + "-b";
  record_operation("rename", new_name);
  const management::Context context = context_.cluster.make_context();
  const std::string old_name = std::exchange(name_, new_name);
  CO_RETURN_IF_ERROR(co_await management::rename_volume(context, old_name, new_name));
  CO_ASSIGN_OR_RETURN(const auto volume, co_await management::get_volume_info(context, new_name));
  if (volume.name != new_name ||
      !has_error(co_await management::get_volume_info(context, old_name), ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kCorrupt, "the name {} is still in use", old_name);
  }
  co_return Status();
}

// Does not wait, so that the copy overlaps with all other operations.
Task<Status> VolumeOperator::flatten_volume() {
  record_operation("flatten");
  is_flattening_requested_ = true;
  return management::start_flattening(context_.cluster.make_context(), {name_});
}

Task<Status> VolumeOperator::move_volume() {
  const std::vector<Node*> gateways = context_.cluster.get_nodes(NodeRole::kGateway);
  const std::string member = draw_element(context_.random, gateways)->get_name();
  record_operation("move", member);
  const Status status =
      co_await management::move_volumes(context_.cluster.make_context(), {name_}, member);
  co_return !status && status.error().message.ends_with("is down") ? Status() : status;
}

std::string VolumeOperator::draw_gateway() {
  const std::string& group = context_.cluster.get_configuration().gateway.group.name;
  if (!group.empty() && context_.random.draw_bool(0.8)) {
    return group;
  }
  const std::vector<Node*> gateways = context_.cluster.get_nodes(NodeRole::kGateway);
  return draw_element(context_.random, gateways)->get_name();
}

void VolumeOperator::record_operation(std::string_view operation, std::string_view argument) {
  context_.report.record_event("operation: {} {} {}", operation, name_, argument);
  context_.report.increment_counter(fmt::format("operation.{}", operation));
}

}  // namespace caldera::simulation
