#pragma once

#include "base/mix_loop.h"
#include "cluster/key_value_store.h"
#include "platform/tcp.h"
#include "store/disk/disk_chunk_store.h"

namespace cuckoo::node {

/// The operating system resources of one node process. A program that embeds a node, such as the
/// test harness, can override the functions to decorate them. Must outlive run_node().
class Platform {
 public:
  using ChunkStoreFactory = std::function<Result<std::unique_ptr<store::ChunkStore>>(
      const std::filesystem::path&, store::PostFunction)>;

  virtual ~Platform() = default;

  platform::EventLoop& get_loop() { return loop_; }

  virtual Scheduler& get_scheduler() { return loop_; }
  std::shared_ptr<platform::Connector> create_connector() { return create_loop_connector(loop_); }
  virtual std::shared_ptr<platform::Connector> create_loop_connector(platform::EventLoop& loop) {
    return platform::create_tcp_connector(loop);
  }
  virtual cluster::KeyValueStore& wrap_key_value_store(cluster::KeyValueStore& store) {
    return store;
  }
  virtual DatagramSender& wrap_media_socket(DatagramSender& socket) { return socket; }
  virtual MixLoop& wrap_mix_loop(MixLoop& mix_loop) { return mix_loop; }
  virtual ChunkStoreFactory wrap_chunk_store_factory(ChunkStoreFactory factory) { return factory; }

 private:
  platform::EventLoop loop_;
};

}  // namespace cuckoo::node
