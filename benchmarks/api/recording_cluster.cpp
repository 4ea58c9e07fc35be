// Runs a local cluster for benchmarks/renditions.py. For each input line "FRAME_COUNT SONG_ID", it
// saves a take of the given voices and prints its id.

#include <iostream>

#include "audio/file/audio_file.h"
#include "benchmarks/api/take_recorder.h"
#include "platform/etcd/etcd_store.h"
#include "platform/server/child_process.h"
#include "platform/server/tls_transport.h"
#include "platform/tcp.h"

int main(int argument_count, char** arguments) {
  using namespace cuckoo;
  using namespace cuckoo::benchmarks;
  if (argument_count < 5) {
    fmt::print(stderr, "usage: {} DATA_DIRECTORY BASE_PORT stores|archive VOICE_FILE...\n",
               arguments[0]);
    return 2;
  }
  const std::filesystem::path directory = arguments[1];
  local_cluster::LocalCluster cluster(
      {.data_directory = directory,
       .node_program = platform::get_program_path().parent_path() / "cuckoo",
       .mixer_count = 1,
       .coordinator_count = 2,
       .base_port = static_cast<uint16_t>(std::stoi(arguments[2])),
       .archives_takes = std::string_view(arguments[3]) == "archive"});
  platform::raise_open_file_limit();
  get_or_throw(cluster.plan_nodes());
  for (local_cluster::LocalCluster::Node& node : cluster.get_nodes()) {
    node.config.objects_dir_is_durable = node.config.archive;
    if (node.config.archive) node.config.archive_keep_s = 1;
  }
  get_or_throw(cluster.start_nodes());
  get_or_throw(cluster.wait_until_ready());
  get_or_throw(config::save_client_config(directory / "client.toml", cluster.get_client_config()));

  ClusterClients clients;
  clients.connect_clients(cluster.get_client_config(), cluster.get_etcd().create_node_config());
  platform::TlsTransport transport(clients.loop, platform::create_tcp_connector(clients.loop),
                                   load_cluster_secret(cluster));
  etcd::EtcdStore etcd(*clients.etcd_client);
  cluster::EtcdGuard guard(clients.loop, clients.random, etcd, *clients.etcd_client);
  std::vector<std::vector<float>> voices;
  for (int index = 4; index < argument_count; ++index)
    voices.push_back(get_or_throw(audio::read_audio_file(arguments[index])));
  TakeRecorder recorder({clients.loop, clients.random, transport, guard, guard}, voices);
  std::cout << "ready\n";
  std::string song_id;
  for (uint32_t frame_count = 0; std::cin >> frame_count >> song_id;) {
    const TakeId take_id{clients.random(), 1};
    get_or_throw(clients.loop.run_until_ready(recorder.record_take(take_id, frame_count, song_id)));
    std::cout << format_take_id(take_id) << '\n';
  }
}
