#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <charconv>

#include "base/format_version.h"
#include "cli/command_record.h"
#include "cli/size.h"
#include "cli/terminal.h"

namespace caldera::cli {

// The outcome of parsing.
struct Command::Invocation {
  GlobalOptions options;
  Action action;
  std::vector<std::shared_ptr<void>> retained_objects;
};

namespace {

constexpr const char* kGlobalGroup = "Global options";
constexpr uint32_t kMaxTimeoutSeconds = 30 * 24 * 3600;

int report_usage_error(const CLI::App& program, const CLI::ParseError& error) {
  const CLI::App* command = &program;
  std::string full_name = program.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    full_name += " " + command->get_name();
  }
  // CLI11 reports a missing requirement first, though a misspelled argument is usually its cause.
  const std::vector<std::string> unknown_arguments = program.remaining(true);
  print_notice(unknown_arguments.empty()
                   ? fmt::format("caldera: {}", error.what())
                   : fmt::format("caldera: unexpected argument {:?}", unknown_arguments.front()));
  std::vector<std::string> subcommand_names;
  std::ranges::transform(command->get_subcommands(nullptr), std::back_inserter(subcommand_names),
                         &CLI::App::get_name);
  if (!subcommand_names.empty()) {
    print_notice(fmt::format("Commands: {}", fmt::join(subcommand_names, ", ")));
  }
  print_notice(fmt::format("Run '{} --help' for usage.", full_name));
  return kExitUsageError;
}

uint64_t parse_size_option(const std::string& name, const std::string& text,
                           uint64_t fraction_alignment) {
  const Result<uint64_t> size = parse_size(text, fraction_alignment);
  if (!size) {
    throw CLI::ValidationError(name, size.error().message);
  }
  return *size;
}

// CLI11's own conversion would read "010" as octal.
uint32_t parse_count_option(const std::string& name, const std::string& text, uint32_t minimum,
                            uint32_t maximum) {
  uint32_t value = 0;
  const char* const text_end = text.data() + text.size();
  const auto [end, error] = std::from_chars(text.data(), text_end, value);
  if (error != std::errc() || end != text_end || value < minimum || value > maximum) {
    throw CLI::ValidationError(
        name, fmt::format("invalid value {:?}: expected an integer from {} to {}", text, minimum,
                          maximum));
  }
  return value;
}

void collect_commands(const CLI::App& group, const std::string& prefix,
                      std::map<std::string, std::vector<std::string>>& commands) {
  for (const CLI::App* const command : group.get_subcommands(nullptr)) {
    const std::string name = prefix + command->get_name();
    if (!command->get_subcommands(nullptr).empty()) {
      collect_commands(*command, name + " ", commands);
      continue;
    }
    std::vector<std::string>& arguments = commands[name];
    for (const CLI::Option* const option : command->get_options()) {
      if (option != command->get_help_ptr() && option->get_group() != kGlobalGroup) {
        arguments.push_back(option->get_name());
      }
    }
  }
}

}  // namespace

Result<std::string> GlobalOptions::get_config_path() const {
  if (config_path.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "no configuration file: pass --config FILE or set CALDERA_CONFIG");
  }
  return config_path;
}

Command Command::add_group(const std::string& name, const std::string& description) {
  Command group = add_subcommand(name, description);
  group.app_->require_subcommand(1);
  return group;
}

Command Command::add_command(const std::string& name, const std::string& description,
                             Action action) {
  Command command = add_subcommand(name, description);
  command.app_->callback([invocation = invocation_, action] { invocation->action = action; });
  return command;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  Command command(*app_->add_subcommand(name, description)->group("Commands"), *invocation_);
  command.add_global_options();
  return command;
}

void Command::add_global_options() {
  GlobalOptions& options = invocation_->options;
  app_->add_option("--config", options.config_path,
                   "The configuration file (default: $CALDERA_CONFIG)")
      ->type_name("FILE")
      ->group(kGlobalGroup);
  app_->add_flag_callback(
          "--json", [&options] { options.prints_json = true; }, "Print one JSON document")
      ->group(kGlobalGroup);
  add_count("--timeout", options.timeout_seconds, "How many seconds to wait for the cluster", 1,
            kMaxTimeoutSeconds);
  app_->get_option("--timeout")->group(kGlobalGroup);
}

void Command::retain_object(std::shared_ptr<void> object) {
  invocation_->retained_objects.push_back(std::move(object));
}

Command& Command::add_flag(const std::string& name, bool& value, const std::string& description) {
  app_->add_flag(name, value, description);
  return *this;
}

Command& Command::add_text(const std::string& name, std::string& value,
                           const std::string& description) {
  const auto reject_empty_value = [](const std::string& text) {
    return std::string(text.empty() ? "the value is empty" : "");
  };
  app_->add_option(name, value, description)->check(reject_empty_value)->required();
  return *this;
}

Command& Command::add_optional_text(const std::string& name, std::optional<std::string>& value,
                                    const std::string& description) {
  app_->add_option_function<std::string>(
      name, [&value](const std::string& text) { value = text; }, description);
  return *this;
}

Command& Command::add_text_list(const std::string& name, std::vector<std::string>& values,
                                const std::string& description, Presence presence) {
  // CLI11 would split the single argument "[a,b]" into two values.
  const auto reject_list_syntax = [](const std::string& text) {
    return std::string(text.starts_with('[') && text.ends_with(']') ? "invalid name" : "");
  };
  app_->validate_positionals()
      ->add_option(name, values, description)
      ->check(reject_list_syntax)
      ->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::add_repeated_text(const std::string& name, std::vector<std::string>& values,
                                    const std::string& description) {
  app_->add_option(name, values, description)->allow_extra_args(false);
  return *this;
}

Command& Command::add_size(const std::string& name, uint64_t& value, const std::string& description,
                           Presence presence, uint64_t fraction_alignment) {
  const auto store_value = [=, &value](const std::string& text) {
    value = parse_size_option(name, text, fraction_alignment);
  };
  app_->add_option_function<std::string>(name, store_value, description)
      ->type_name("SIZE")
      ->default_str(value == 0 ? "" : format_size(value))
      ->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::add_count(const std::string& name, uint32_t& value,
                            const std::string& description, uint32_t minimum, uint32_t maximum,
                            Presence presence) {
  const auto store_value = [=, &value](const std::string& text) {
    value = parse_count_option(name, text, minimum, maximum);
  };
  app_->add_option_function<std::string>(name, store_value, description)
      ->type_name("N")
      ->default_str(value == 0 ? "" : std::to_string(value))
      ->required(presence == Presence::kRequired);
  return *this;
}

Command& Command::add_optional_size(const std::string& name, std::optional<uint64_t>& value,
                                    const std::string& description, uint64_t fraction_alignment) {
  const auto store_value = [=, &value](const std::string& text) {
    value = parse_size_option(name, text, fraction_alignment);
  };
  app_->add_option_function<std::string>(name, store_value, description)->type_name("SIZE");
  return *this;
}

Command& Command::add_optional_count(const std::string& name, std::optional<uint32_t>& value,
                                     const std::string& description, uint32_t minimum,
                                     uint32_t maximum) {
  const auto store_value = [=, &value](const std::string& text) {
    value = parse_count_option(name, text, minimum, maximum);
  };
  app_->add_option_function<std::string>(name, store_value, description)->type_name("N");
  return *this;
}

std::map<std::string, std::vector<std::string>> Command::list_commands(
    const std::function<void(Command&)>& add_commands) {
  CLI::App program;
  Invocation invocation;
  Command root(program, invocation);
  add_commands(root);
  std::map<std::string, std::vector<std::string>> commands;
  collect_commands(program, "", commands);
  return commands;
}

int Command::run_program(const std::function<void(Command&)>& add_commands,
                         const std::vector<std::string>& arguments) {
  CLI::App program("Caldera: erasure-coded virtual disks, served over NBD.", "caldera");
  program.set_version_flag("--version", fmt::format("caldera {}", get_release_version()));
  program.require_subcommand(1);
  program.get_formatter()->label("SUBCOMMAND", "COMMAND");
  Invocation invocation;
  if (const char* config_path = std::getenv("CALDERA_CONFIG")) {
    invocation.options.config_path = config_path;
  }
  Command root(program, invocation);
  root.add_global_options();
  add_commands(root);

  try {
    program.parse(std::vector<std::string>(arguments.rbegin(), arguments.rend()));
  } catch (const CLI::Success& request) {  // --help or --version.
    return program.exit(request);
  } catch (const CLI::ParseError& error) {
    return report_usage_error(program, error);
  }

  invocation.options.unrecorded_command = make_command_record(arguments);
  Status status = invocation.action(invocation.options);
  if (status && !std::cout.flush()) {
    if (errno == EPIPE) {  // The reader, such as `head`, has exited, which needs no message.
      return kExitFailure;
    }
    status = make_system_error(errno, "cannot write to stdout");
  }
  if (status) {
    return kExitSuccess;
  }
  print_notice(fmt::format("caldera: {}", status.error()));
  return has_error(status, ErrorCode::kInvalidArgument) ? kExitUsageError : kExitFailure;
}

}  // namespace caldera::cli
