#include "cli/command_record.h"

#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>
#include <random>

#include "base/units.h"

namespace caldera::cli {
namespace {

constexpr size_t kMaxArgumentsSize = 16 * kKiB;

}  // namespace

std::string get_user_name() {
  const char* const login_name = ::getlogin();
  return login_name != nullptr ? login_name : std::to_string(::getuid());
}

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> buffer{};
  std::string name = gethostname(buffer.data(), buffer.size() - 1) == 0 ? buffer.data() : "";
  std::ranges::replace_if(
      name, [](char character) { return character < ' ' || character > '~'; }, '?');
  return name;
}

std::shared_ptr<const proto::CommandRecord> make_command_record(
    const std::vector<std::string>& arguments) {
  auto record = std::make_shared<proto::CommandRecord>();
  std::random_device random;
  record->set_id(std::uniform_int_distribution<uint64_t>()(random));
  record->set_user(get_user_name());
  record->set_host(get_host_name());
  size_t size_bytes = 0;
  for (const std::string& argument : arguments) {
    size_bytes += argument.size() + 1;
    if (size_bytes <= kMaxArgumentsSize) {
      record->add_arguments(argument);
    }
  }
  record->set_omitted_argument_count(arguments.size() - record->arguments_size());
  return record;
}

}  // namespace caldera::cli
