#pragma once

#include "metadata/key_value_store.h"
#include "mix_thread/mix_loop.h"
#include "runtime/tcp.h"
#include "store_disk/disk_chunk_store.h"

namespace cuckoo::node {

/// The operating system resources of one node process. A program that embeds a node, such as the
/// test harness, can override the functions to decorate them. Must outlive run_node().
class Platform {
 public:
  using ChunkStoreFactory = std::function<Result<std::unique_ptr<store::ChunkStore>>(
      const std::filesystem::path&, store::PostFunction)>;

  virtual ~Platform() = default;

  runtime::EventLoop& get_loop() { return loop_; }

  virtual Scheduler& get_scheduler() { return loop_; }
  virtual std::shared_ptr<runtime::Connector> create_connector() {
    return runtime::create_tcp_connector(loop_);
  }
  virtual metadata::KeyValueStore& wrap_key_value_store(metadata::KeyValueStore& store) {
    return store;
  }
  virtual DatagramSender& wrap_media_socket(DatagramSender& socket) { return socket; }
  virtual mixer::MixLoop& wrap_mix_loop(mixer::MixLoop& mix_loop) { return mix_loop; }
  virtual ChunkStoreFactory wrap_chunk_store_factory(ChunkStoreFactory factory) { return factory; }

 private:
  runtime::EventLoop loop_;
};

}  // namespace cuckoo::node
