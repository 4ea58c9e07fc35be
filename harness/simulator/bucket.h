#pragma once

#include "harness/simulator/network.h"
#include "objects/object_store.h"

namespace cuckoo::simulator {

/// An object store in memory, on the host "bucket". Partitions cut it off like any other host.
class Bucket {
 public:
  using Request = objects::ObjectStore::Request;
  using Response = objects::ObjectStore::Response;
  static constexpr Duration kTimeout = 10s;

  /// Each probability is per request.
  struct Faults {
    /// Every request fails with kUnavailable.
    bool is_down = false;
    /// The request fails without effect, as a partial upload does.
    double failure_probability = 0;
    /// The request takes effect, and the caller gets kUnknownOutcome.
    double lost_reply_probability = 0;
    /// The request takes effect up to `max_delay` later, usually after the caller's timeout.
    double delay_probability = 0;
    Duration max_delay = 1h;
    /// A read returns content with one wrong byte.
    double corruption_probability = 0;
    /// check_settings() fails.
    bool keeps_versions = false;
  };

  explicit Bucket(Network& network);

  /// Applies `request` at once, without faults.
  Result<Response> apply_request(const Request& request);

  std::map<std::string, std::string> objects;
  Faults faults;
  /// Called when a request arrives. An error fails the request without effect.
  std::function<Status(const Request&)> request_hook;
  std::map<Request::Kind, uint64_t> request_counts;

 private:
  friend class BucketClient;
  Future<Result<Response>> serve_request(Request request);

  Network& network_;
  Process& process_;
  SeededRandom random_;
};

/// The connection of one process to a Bucket.
class BucketClient final : public objects::ObjectStore {
 public:
  BucketClient(Bucket& bucket, Process& process) : bucket_(bucket), process_(process) {}

 private:
  Future<Result<Response>> send_request(Request request) override;

  Bucket& bucket_;
  Process& process_;
};

}  // namespace cuckoo::simulator
