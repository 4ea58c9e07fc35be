#include "platform/server/threaded_transport.h"

#include "base/check.h"
#include "platform/server/scheduling.h"

namespace cuckoo::platform {

ThreadedTransport::Worker::Worker(const ConnectorFactory& create_connector,
                                  const std::vector<protocol::Key>& secrets)
    : transport(loop, create_connector(loop), secrets), thread([this] {
        lower_thread_priority();
        loop.run();
      }) {}

ThreadedTransport::ThreadedTransport(EventLoop& caller_loop, size_t thread_count,
                                     const ConnectorFactory& create_connector,
                                     const std::vector<protocol::Key>& cluster_secrets)
    : caller_loop_(caller_loop) {
  while (workers_.size() < thread_count) workers_.emplace_back(create_connector, cluster_secrets);
}

Transport::Reply ThreadedTransport::call_method(const std::string& address,
                                                const std::string& method, std::string request,
                                                Duration timeout) {
  return call_with_parts(address, method, {std::make_shared<std::string>(std::move(request))},
                         timeout);
}

Transport::Reply ThreadedTransport::call_with_parts(const std::string& address,
                                                    const std::string& method,
                                                    const RequestParts& parts, Duration timeout) {
  const size_t next_index = worker_indexes_.size() % workers_.size();
  Worker& worker = workers_[worker_indexes_.try_emplace(address, next_index).first->second];
  const auto promise = promises_.emplace(promises_.end());
  const auto deliver_reply = [this, promise](Result<std::string> reply) {
    caller_loop_.post_callback([this, promise, reply = std::move(reply)]() mutable {
      promise->resolve(std::move(reply));
      promises_.erase(promise);
    });
  };
  worker.loop.post_callback([=, &worker, deadline = caller_loop_.now() + timeout] {
    worker.transport.call_with_parts(address, method, parts, deadline - worker.loop.now())
        .then(deliver_reply);
  });
  return promise->get_future();
}

void ThreadedTransport::set_method_handler(const std::string& /*method*/, Handler /*handler*/) {
  CUCKOO_CHECK(!"a ThreadedTransport serves no calls");
}

}  // namespace cuckoo::platform
