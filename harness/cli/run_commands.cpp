#include <fmt/format.h>

#include "app/config/client_config.h"
#include "app/config/secret_file.h"
#include "harness/cli/commands.h"
#include "harness/history/history_file.h"
#include "harness/process/process_cluster.h"
#include "harness/real_testbed/real_testbed.h"
#include "harness/report/report.h"
#include "harness/simulated_testbed/simulate.h"
#include "harness/workload/workload_file.h"
#include "platform/server/child_process.h"

namespace cuckoo::harness_cli {
namespace {

namespace fs = std::filesystem;

/// The search stops at this share of the advertised capacity.
constexpr double kCapacityResolution = 1.0 / 32;

/// A cluster that somebody else runs.
class ExternalCluster final : public load::Cluster {
 public:
  explicit ExternalCluster(const config::ClientConfig& config)
      : access_{config.coordinators, config.api_key} {}

  Result<load::ClusterAccess> start_nodes() override { return access_; }
  Status apply_fault(const workload::Fault&, const std::vector<load::NodeRef>&) override {
    return make_error();
  }
  Status undo_fault(const workload::Fault&, const std::vector<load::NodeRef>&) override {
    return make_error();
  }
  Result<size_t> find_etcd_leader() override { return make_error(); }
  std::vector<load::NodeUsage> measure_usage() override { return {}; }

  static Error make_error() {
    return {
        ErrorCode::kInvalidArgument,
        "[[faults]] cannot be injected into a cluster given by --config; pass --set 'faults=[]', "
        "inject them yourself, and record them with add-faults"};
  }

 private:
  load::ClusterAccess access_;
};

Result<workload::Workload> load_workload(const Arguments& arguments) {
  auto workload = workload::load_workload(arguments.workload_path, arguments.overrides);
  if (workload && arguments.seed) workload->seed = *arguments.seed;
  return workload;
}

/// Runs this host's part of the cluster and of the load.
Result<history::History> run_host_share(const Arguments& arguments,
                                        const workload::Workload& workload,
                                        load::RunOptions options, const fs::path& nodes_directory) {
  if (const Status status = process::validate_hosts(workload, arguments.hosts.size()); !status)
    return status.error();
  process::HostShare share{.own_index = arguments.shard_index,
                           .secrets_directory = arguments.secrets_directory};
  for (const std::string& host : arguments.hosts) {
    const auto address =
        parse_socket_address(fmt::format("{}:{}", host, process::HostShare::kShardPort));
    if (!address) return address.error();
    share.addresses.push_back(*address);
  }
  const auto api_keys = config::load_secrets(
      "--secrets-dir", local_cluster::CredentialFiles(share.secrets_directory).api_key);
  if (!api_keys) return api_keys.error();
  // After a failover, a room's packets cross the network.
  options.records_packet_ids = true;
  if (options.shard_index + 1 < options.shard_count) options.take_path.clear();
  const auto cluster = process::create_process_cluster(
      workload, nodes_directory, platform::get_program_path().parent_path(), share);
  return load::run_host_shard(workload, *cluster, options, share.addresses, api_keys->front());
}

Result<history::History> run_local_cluster(const workload::Workload& workload,
                                           const load::RunOptions& options,
                                           const fs::path& nodes_directory) {
  constexpr size_t kMaxEtcdMemberCount = 9;
  if (workload.cluster.coordinators > kMaxEtcdMemberCount) {
    return Error{ErrorCode::kInvalidArgument,
                 fmt::format("cluster.coordinators above {} needs --hosts", kMaxEtcdMemberCount)};
  }
  const auto cluster = process::create_process_cluster(workload, nodes_directory,
                                                       platform::get_program_path().parent_path());
  return load::run_real_workload(workload, *cluster, options);
}

/// Keeps the nodes' logs and settings.
void delete_disks(const fs::path& nodes_directory) {
  if (!fs::exists(nodes_directory)) return;
  for (const fs::directory_entry& node : fs::directory_iterator(nodes_directory)) {
    if (!node.is_directory()) continue;
    for (const fs::directory_entry& entry : fs::directory_iterator(node)) {
      if (entry.is_directory()) fs::remove_all(entry);
    }
  }
}

/// Whether a saved frame was not read back, so that only the disks can show what became of it.
bool lacks_saved_frames(const checker::Summary& summary) {
  return summary.compute_totals().frames_unread > 0 ||
         summary.get_check(checker::Check::kSavedDurable).violation_count > 0;
}

Result<history::History> record_history(const Arguments& arguments,
                                        const workload::Workload& workload,
                                        load::RunOptions options, const fs::path& nodes_directory) {
  options.thread_count = arguments.thread_count;
  if (arguments.is_simulated) return simulator::simulate_workload(workload, options);
  options.take_path = nodes_directory.parent_path() / "take.wav";
  options.phase_times_path = nodes_directory.parent_path() / "phases.json";
  if (arguments.config_path.empty()) {
    fs::create_directory(nodes_directory);
    return arguments.hosts.empty() ? run_local_cluster(workload, options, nodes_directory)
                                   : run_host_share(arguments, workload, options, nodes_directory);
  }
  if (!workload.faults.empty()) return ExternalCluster::make_error();
  const Result<config::ClientConfig> config = config::load_client_config(arguments.config_path);
  if (!config) return config.error();
  ExternalCluster cluster(*config);
  SecureRandom request_random;
  options.request_random = &request_random;
  options.records_packet_ids = true;
  return load::run_real_workload(workload, cluster, options, config->ca_file);
}

Result<checker::Verdict> run_and_check(const Arguments& arguments,
                                       const workload::Workload& workload,
                                       const load::RunOptions& options, const fs::path& directory) {
  // A new name for each run, so that only files of this run are ever deleted.
  const fs::path nodes_directory =
      directory / fmt::format("nodes-{}", to_unix_ms(std::chrono::system_clock::now()));
  const Result<history::History> history =
      record_history(arguments, workload, options, nodes_directory);
  Result<checker::Verdict> verdict =
      history ? report::check_and_write_run(*history, directory, arguments.thread_count)
              : history.error();
  if (!arguments.keeps_data && !(verdict && lacks_saved_frames(verdict->summary)))
    delete_disks(nodes_directory);
  return verdict;
}

/// Moves the history of a run up to the output directory, and copies its reports there.
void publish_run(const fs::path& run_directory) {
  for (const char* name : {"report.json", "report.html", "summary.bin"}) {
    fs::copy_file(run_directory / name, run_directory.parent_path() / name,
                  fs::copy_options::overwrite_existing);
  }
  fs::rename(run_directory / history::kHistoryFileName,
             run_directory.parent_path() / history::kHistoryFileName);
}

/// The runs at one load.
struct Trial {
  std::vector<int> exit_statuses;
  /// Of the last run with each exit status: its directory and its singers in all and per mixer
  /// core.
  std::map<int, std::tuple<fs::path, int64_t, double>> last_runs;

  [[nodiscard]] int get_exit_status() const {
    return checker::combine_exit_statuses(exit_statuses);
  }
};

/// Makes arguments.run_count runs with consecutive seeds, and prints the verdict of each.
Result<Trial> run_trial(const Arguments& arguments, workload::Workload workload, int trial_number,
                        double load_fraction) {
  Trial trial;
  for (size_t number = 1; number <= arguments.run_count; ++number, ++workload.seed) {
    const fs::path directory =
        arguments.output_directory / fmt::format("trial-{}-run-{}", trial_number, number);
    fs::create_directories(directory);
    const auto verdict =
        run_and_check(arguments, workload, {.load_fraction = load_fraction}, directory);
    fmt::print("Trial {}, run {} of {}: {:.0f}% of the advertised capacity\n", trial_number, number,
               arguments.run_count, 100 * load_fraction);
    const Result<int> exit_status = print_verdict(verdict);
    if (!exit_status) return exit_status.error();
    const int64_t singer_count = verdict->summary.compute_totals().get_peak_singers();
    trial.exit_statuses.push_back(*exit_status);
    trial.last_runs[*exit_status] = {
        directory, singer_count,
        static_cast<double>(singer_count) / verdict->summary.run.mixer_core_count};
    // No further run can change the trial's result.
    if (*exit_status == kFailedStatus) break;
  }
  return trial;
}

}  // namespace

Result<int> run_workload(const Arguments& arguments) {
  const size_t shard_count =
      arguments.hosts.empty() ? arguments.shard_count : arguments.hosts.size();
  if (arguments.shard_index >= shard_count) {
    return Error{ErrorCode::kInvalidArgument,
                 "--shard-index must be below --shard-count, or the number of --hosts"};
  }
  const Result<workload::Workload> workload = load_workload(arguments);
  if (!workload) return workload.error();
  load::RunOptions options{.shard_index = arguments.shard_index, .shard_count = shard_count};
  if (arguments.start_unix_s) options.start_time = WallTime(from_seconds(*arguments.start_unix_s));
  return print_verdict(run_and_check(arguments, *workload, options, arguments.output_directory));
}

Result<int> find_capacity(const Arguments& arguments) {
  const Result<workload::Workload> workload = load_workload(arguments);
  if (!workload) return workload.error();
  // Admission bounds the load, so the search starts with a full cluster. The answer is seldom far
  // below that, so it descends in growing steps until a trial passes, and then bisects.
  double passing_fraction = 0;
  double failing_fraction = 1;
  bool is_bound_valid = true;
  Trial result;
  for (int number = 1; failing_fraction - passing_fraction > kCapacityResolution; ++number) {
    const double descent = std::max(3 * (1 - failing_fraction), kCapacityResolution);
    const double midpoint = (passing_fraction + failing_fraction) / 2;
    const double fraction = number == 1 ? 1 : std::max(failing_fraction - descent, midpoint);
    const Result<Trial> trial = run_trial(arguments, *workload, number, fraction);
    if (!trial) return trial.error();
    const int exit_status = trial->get_exit_status();
    fmt::print("Trial {}: the runs' exit statuses are {}\n", number,
               fmt::join(trial->exit_statuses, ", "));
    (exit_status == 0 ? passing_fraction : failing_fraction) = fraction;
    if (exit_status != 0) is_bound_valid = exit_status != kInvalidRunStatus;
    if (exit_status == 0 || passing_fraction == 0) result = *trial;
  }
  const auto& [directory, singer_count, singers_per_core] =
      result.last_runs.at(result.get_exit_status());
  publish_run(directory);
  if (passing_fraction == 0) {
    fmt::print("No trial passed\n");
    return result.get_exit_status();
  }
  fmt::print("Capacity: {} singers, {:.0f} per mixer core, at {:.0f}% of the advertised capacity\n",
             singer_count, singers_per_core, 100 * passing_fraction);
  if (!is_bound_valid) fmt::print("This is a lower bound: the next larger trial was invalid\n");
  return 0;
}

}  // namespace cuckoo::harness_cli
