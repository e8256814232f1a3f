#include "gateway/thread_group.h"

#include "gateway/gateway.h"

namespace caldera {

Task<> ThreadGroup::route_connection(std::unique_ptr<Stream> stream, nbd::Handshake handshake) {
  auto detached =
      co_await run_until_deadline(stream->detach(), get_time() + nbd::kDefaultHandshakeTimeout);
  if (detached && *detached) {
    const auto assignment = get_assignment(handshake.export_name, balancer_.choose_thread());
    post_message(assignment->thread_index,
                 [assignment, attach = **std::move(detached),
                  handshake = std::move(handshake)](Gateway& gateway) mutable {
                   gateway.add_connection(std::move(attach), std::move(handshake), assignment);
                 });
  }
}

std::shared_ptr<ThreadGroup::Assignment> ThreadGroup::get_assignment(std::string_view export_name,
                                                                     size_t default_thread_index) {
  ExportName name = parse_export_name(export_name).value_or(ExportName());
  name.client = {};
  const std::string key = format_export_name(name);
  const std::scoped_lock lock(mutex_);
  if (assignments_.size() >= sweep_size_) {
    erase_if(assignments_, [](const auto& element) { return element.second.expired(); });
    sweep_size_ = 2 * assignments_.size();
  }
  std::shared_ptr<Assignment> assignment = assignments_[key].lock();
  if (!assignment) {
    assignments_[key] = assignment = std::make_shared<Assignment>(key, default_thread_index);
  }
  return assignment;
}

bool ThreadGroup::try_reassign(const std::shared_ptr<Assignment>& assignment, size_t target_index,
                               const std::function<Message()>& make_message) {
  const std::scoped_lock lock(mutex_);
  if (assignment.use_count() > 1) {
    return false;
  }
  assignment->thread_index = target_index;
  assignment->is_in_transit = true;
  post_message(target_index, make_message());
  return true;
}

void ThreadGroup::post_message(size_t thread_index, Message message) {
  const Thread& thread = threads_[thread_index];
  thread.executor(std::bind_front(std::move(message), std::ref(*thread.gateway)));
}

}  // namespace caldera
