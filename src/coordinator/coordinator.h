#pragma once

#include <memory>

#include "archive/archive_options.h"
#include "base/http/http.h"
#include "base/metrics.h"
#include "cluster/node_directory.h"
#include "coordinator/webhooks/webhook_endpoint.h"
#include "objects/object_store.h"
#include "protocol/crypto.h"

namespace cuckoo::coordinator {

/// Low-priority threads that render downloads, so that the event loop never does.
struct RenderWorkers {
  /// With 0, as in the simulator, audio downloads fail with kUnavailable.
  size_t thread_count = 0;
  /// Runs a task on a worker. At most `thread_count` tasks are submitted at a time. A task can
  /// block until the event loop runs its callback, or until the coordinator is destroyed: destroy
  /// the coordinator before joining the threads.
  std::function<void(std::function<void()>)> post_to_worker;
  /// The same, on a worker that preempts those. Its tasks count toward `thread_count` too.
  std::function<void(std::function<void()>)> post_to_urgent_worker;
  /// Runs a callback on the event loop. Called from the workers.
  std::function<void(std::function<void()>)> post_to_loop;
};

struct CoordinatorOptions {
  /// Signs tickets and links.
  protocol::Key cluster_secret{};
  /// Tickets and links signed with these are valid too, while the secret is rotated.
  std::vector<protocol::Key> accepted_secrets;
  /// Only links signed with these are valid, so that permanent ones outlast a rotation.
  std::vector<protocol::Key> former_link_secrets;
  /// Any one of these is accepted, so that a key can be rotated without downtime.
  std::vector<std::string> api_keys;
  RenderWorkers render_workers;
  /// How long after the stop of a song without a length a singer's frames are accepted.
  Duration max_overrun = 1h;
  /// Null if the cluster has none. Must outlive the coordinator.
  objects::ObjectStore* object_store = nullptr;
  /// If set, finished takes go to `object_store`.
  std::optional<archive::ArchiveOptions> archive;
  std::vector<WebhookEndpoint> webhooks;
  /// Where listeners reach the API, for a link's preview tags. Can be empty.
  std::string public_url;
  /// How long caches may keep the responses to link URLs that name a revision or version. A CDN
  /// then serves popular takes without the coordinators. It is off because deletion, erasure and
  /// revocation take effect only after this time: set it if that is acceptable, and the
  /// coordinators' bandwidth is the limit. See journal/sharing-reads.md.
  Duration cdn_max_age = 0s;
};

/// Serves the HTTP API and recovers rooms that lost all their mixers. It keeps only caches, so any
/// coordinator can answer any request.
class Coordinator {
 public:
  virtual ~Coordinator() = default;

  virtual Future<http::Response> handle_request(http::Request request) = 0;
  /// True if etcd is reachable, and the rooms and events are loaded and current.
  [[nodiscard]] virtual bool is_ready() const = 0;
  /// Resolves once the other indexers are loaded, or are not expected to be.
  virtual Future<> drain() = 0;
  virtual void collect_metrics(Metrics& metrics) const = 0;
};

std::unique_ptr<Coordinator> create_coordinator(Environment environment,
                                                cluster::NodeDirectory& directory,
                                                CoordinatorOptions options);

}  // namespace cuckoo::coordinator
