// Declares commands and their arguments. Only command.cc includes CLI11, which is slow to compile.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "runtime/clock.h"

namespace CLI {  // NOLINT(readability-identifier-naming)
class App;
}

namespace caldera::proto {
class CommandRecord;
}

namespace caldera::cli {

inline constexpr int kExitSuccess = 0;
inline constexpr int kExitFailure = 1;
inline constexpr int kExitUsageError = 2;

// The options that every command accepts, before or after its name.
struct GlobalOptions {
  std::string config_path;
  bool prints_json = false;
  uint32_t timeout_seconds = 0;  // 0 for the command's default.
  mutable std::shared_ptr<const proto::CommandRecord>
      unrecorded_command;  // See management::Context.

  Duration get_timeout(Duration default_timeout = 30s) const {
    return timeout_seconds == 0 ? default_timeout : std::chrono::seconds(timeout_seconds);
  }

  // Fails with kInvalidArgument if neither --config nor CALDERA_CONFIG is set.
  Result<std::string> get_config_path() const;
};

enum class Presence { kOptional, kRequired };

// A handle to a command, or to a group of commands. Values are stored in the given variables, whose
// initial values are the defaults. A `name` that does not start with "--" is positional.
class Command {
 public:
  // An error with the code kInvalidArgument is a usage error.
  using Action = std::function<Status(const GlobalOptions&)>;

  // Returns an object that lives as long as the program. Since only one command runs, the commands
  // of a group can share it.
  template <typename Arguments>
  Arguments& make_arguments() {
    const auto arguments = std::make_shared<Arguments>();
    retain_object(arguments);
    return *arguments;
  }

  Command add_group(const std::string& name, const std::string& description);
  Command add_command(const std::string& name, const std::string& description, Action action);

  template <typename Arguments>
  Command add_command(const std::string& name, const std::string& description,
                      Status (*action)(const GlobalOptions&, const Arguments&),
                      const Arguments& arguments) {
    return add_command(name, description,
                       std::bind(action, std::placeholders::_1, std::cref(arguments)));
  }

  Command& add_flag(const std::string& name, bool& value, const std::string& description);

  // The value is required, and must not be empty.
  Command& add_text(const std::string& name, std::string& value, const std::string& description);
  Command& add_optional_text(const std::string& name, std::optional<std::string>& value,
                             const std::string& description);

  Command& add_text_list(const std::string& name, std::vector<std::string>& values,
                         const std::string& description, Presence presence = Presence::kRequired);

  // An option that takes one value, and may be repeated.
  Command& add_repeated_text(const std::string& name, std::vector<std::string>& values,
                             const std::string& description);

  // See parse_size() for `fraction_alignment`.
  Command& add_size(const std::string& name, uint64_t& value, const std::string& description,
                    Presence presence = Presence::kOptional, uint64_t fraction_alignment = 1);
  Command& add_count(const std::string& name, uint32_t& value, const std::string& description,
                     uint32_t minimum, uint32_t maximum, Presence presence = Presence::kOptional);

  // These leave `value` empty unless the option is given.
  Command& add_optional_size(const std::string& name, std::optional<uint64_t>& value,
                             const std::string& description, uint64_t fraction_alignment = 1);
  Command& add_optional_count(const std::string& name, std::optional<uint32_t>& value,
                              const std::string& description, uint32_t minimum, uint32_t maximum);

  // Builds a program with `add_commands`, runs the command that `arguments` select (without the
  // program name), prints any error, and returns the exit status.
  static int run_program(const std::function<void(Command&)>& add_commands,
                         const std::vector<std::string>& arguments);

  // Returns the arguments of each command, such as "volume create", without the global options.
  static std::map<std::string, std::vector<std::string>> list_commands(
      const std::function<void(Command&)>& add_commands);

 private:
  struct Invocation;

  Command(CLI::App& app, Invocation& invocation) : app_(&app), invocation_(&invocation) {}

  Command add_subcommand(const std::string& name, const std::string& description);
  void add_global_options();
  void retain_object(std::shared_ptr<void> object);

  CLI::App* app_;
  Invocation* invocation_;
};

}  // namespace caldera::cli
