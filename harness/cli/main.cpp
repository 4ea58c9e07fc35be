#include <fmt/core.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>

#include "app/cli/decimal_flags.h"
#include "app/cli/directory_flags.h"
#include "harness/cli/commands.h"
#include "platform/block_cache/block_cache.h"
#include "platform/server/scheduling.h"

namespace cuckoo::harness_cli {
namespace {

class CommandLine {
 public:
  CommandLine() {
    app_.require_subcommand(1);
    arguments_.thread_count = platform::get_allowed_cores().size();

    CLI::App& run = add_command("run", "Run a workload and check every promise", run_workload);
    CLI::Option* config = add_run_options(run);
    CLI::Option* start =
        run.add_option("--start-at", arguments_.start_unix_s, "Unix time at which the load starts")
            ->check(CLI::Range(0.0, 4e9))
            ->needs(config);
    run.add_option("--shard-count", arguments_.shard_count,
                   "Number of processes that share the load")
        ->check(CLI::Range(1, 100'000))
        ->needs(start);
    run.add_option("--shard-index", arguments_.shard_index, "This process's share, from 0");
    CLI::Option* hosts = run.add_option("--hosts", arguments_.hosts,
                                        "IPv4 addresses of the machines that share the cluster and "
                                        "the load, separated by commas")
                             ->delimiter(',')
                             ->allow_extra_args(false)
                             ->check(CLI::ValidIPV4)
                             ->excludes(config, "--simulate");
    hosts->needs(run.add_option("--secrets-dir", arguments_.secrets_directory,
                                "From `cuckoo secrets generate`, and the same on all hosts")
                     ->check(CLI::ExistingDirectory)
                     ->needs(hosts));

    CLI::App& capacity = add_command(
        "capacity", "Find the most singers for which every check passes", find_capacity);
    add_run_options(capacity);
    capacity
        .add_option("--runs", arguments_.run_count,
                    "Runs per load, of which over half must pass and none may fail")
        ->check(CLI::Range(1, 100))
        ->capture_default_str();

    CLI::App& check =
        add_command("check", "Check a run again, or merge and check its shards", check_runs);
    check.add_option("DIR", arguments_.run_directories, "Output directories of `run`")->required();
    check.add_option("--output-dir", arguments_.output_directory,
                     "Where to write the merged reports");

    CLI::App& faults = add_command(
        "add-faults",
        "Record a workload's faults as injected by other means, and check the run again",
        add_faults);
    add_directory_argument(faults);
    add_workload_options(faults);
    faults
        .add_option("--leaderless", arguments_.leaderless_intervals_s,
                    "Start and end, in seconds of the run, of a period without an etcd leader")
        ->check(CLI::Range(0.0, 20'000.0))
        ->allow_extra_args(false);

    add_tap_commands();

    CLI::App& dump =
        add_command("dump", "Print a history as one JSON object per line", dump_history);
    add_directory_argument(dump);
    dump.add_option("--room", arguments_.room_index, "Print only the room with this index");

    CLI::App& seeds = add_command("seeds", "Simulate random combinations of faults", run_seeds);
    seeds.add_option("--first", arguments_.seed, "First seed (default: 1)");
    seeds.add_option("--workload", arguments_.workload_path,
                     "Vary only the seed of this file, to repeat its faults with other timings");
    seeds.add_flag("--archive", arguments_.has_archive, "Adds an archive whose bucket fails");
    seeds.add_flag("--archive-outage", arguments_.has_archive_outage,
                   "Like --archive, and the bucket is down for a day");
    seeds.add_flag("--store-outages", arguments_.has_store_outages,
                   "Damage one store while any others are silent for up to an hour");
    seeds.add_option("--count", arguments_.seed_count, "Number of seeds")->capture_default_str();
    seeds
        .add_option("--output-dir", arguments_.output_directory,
                    "Gets a workload file for each failing seed")
        ->required();
  }

  int run_command(int argument_count, char** arguments) {
    cuckoo::cli::make_integer_flags_decimal(app_);
    cuckoo::cli::refuse_tilde_in_directory_flags(app_);
    try {
      app_.parse(argument_count, arguments);
      const bool has_simulated_nodes = arguments_.is_simulated || command_ == run_seeds;
      if (has_simulated_nodes && !is_verbose_) spdlog::set_level(spdlog::level::off);
      if (!arguments_.output_directory.empty())
        std::filesystem::create_directories(arguments_.output_directory);
      const Result<int> status = command_(arguments_);
      return status ? *status : report_error(status.error());
    } catch (const CLI::ParseError& error) {
      return app_.exit(error) == 0 ? 0 : kBadInputStatus;
    } catch (const std::filesystem::filesystem_error& error) {
      return report_error({ErrorCode::kInvalidArgument, error.what()});
    }
  }

 private:
  using Command = Result<int> (*)(const Arguments&);

  static int report_error(const Error& error) {
    fmt::print(stderr, "cuckoo-harness: error: {}\n", error.message);
    return error.code == ErrorCode::kInvalidArgument ? kBadInputStatus : kInvalidRunStatus;
  }

  CLI::App& add_command(const std::string& name, const std::string& description, Command command) {
    CLI::App& subcommand = *app_.add_subcommand(name, description);
    subcommand.callback([this, command] { command_ = command; });
    subcommand.add_option("--jobs", arguments_.thread_count, "Threads for checking and simulating")
        ->check(CLI::Range(1, 1024))
        ->capture_default_str();
    return subcommand;
  }

  void add_tap_commands() {
    CLI::App& tap = add_command(
        "tap", "Until SIGINT, record when packets reach and leave this machine's mixer", run_tap);
    tap.add_option("--interface", arguments_.tap_options.interface_name,
                   "Network interface that carries the clients' packets")
        ->required();
    tap.add_option("--ports", arguments_.tap_options.ports, "First and last UDP port of the mixer")
        ->required();
    tap.add_option("--mixer-pid", arguments_.tap_options.mixer_pid,
                   "Also measure the host's stalls on the CPUs of this process's mix threads")
        ->check(CLI::PositiveNumber);
    tap.add_option("--output-dir", arguments_.output_directory,
                   "Gets ADDRESS.tap for each load machine")
        ->required();

    CLI::App& taps = add_command(
        "add-taps", "Take the packets' times from the mixers' taps, and check the run again",
        add_taps);
    add_directory_argument(taps);
    taps.add_option("FILE", arguments_.tap_paths, "Each mixer's tap file for this load machine")
        ->required();
  }

  void add_directory_argument(CLI::App& command) {
    command
        .add_option_function<std::string>(
            "DIR", [this](const std::string& path) { arguments_.run_directories = {path}; },
            "Output directory of `run`")
        ->required();
  }

  void add_workload_options(CLI::App& command) {
    command.add_option("WORKLOAD", arguments_.workload_path, "Workload file")->required();
    command
        .add_option("--set", arguments_.overrides,
                    "Replace a workload key, as in 'rooms[0].count=5'")
        ->allow_extra_args(false);
  }

  /// Returns the --config option.
  CLI::Option* add_run_options(CLI::App& command) {
    add_workload_options(command);
    command
        .add_option("--output-dir", arguments_.output_directory, "Gets the history and the reports")
        ->required();
    command.add_option("--seed", arguments_.seed, "Replace the workload's seed");
    command.add_flag("--keep-data", arguments_.keeps_data, "Keep the disks of the cluster's nodes");
    CLI::Option* simulate =
        command.add_flag("--simulate", arguments_.is_simulated, "Run in virtual time");
    command.add_flag("--verbose", is_verbose_, "Print the logs of the simulated nodes")
        ->needs(simulate);
    return command
        .add_option("--config", arguments_.config_path, "client.toml of a running cluster to use")
        ->excludes(simulate);
  }

  CLI::App app_{"Load, faults and checks for Cuckoo Stage", "cuckoo-harness"};
  Arguments arguments_;
  Command command_ = nullptr;
  bool is_verbose_ = false;
};

}  // namespace
}  // namespace cuckoo::harness_cli

int main(int argument_count, char** arguments) {
  // A burst frees about 15 frames of each of a thread's clients, twice.
  cuckoo::platform::enable_block_cache(1 << 15);
  spdlog::set_default_logger(spdlog::stderr_logger_mt("cuckoo-harness"));
  spdlog::set_pattern("%v");
  return cuckoo::harness_cli::CommandLine().run_command(argument_count, arguments);
}
