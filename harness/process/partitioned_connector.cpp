#include "harness/process/partitioned_connector.h"

namespace cuckoo::process {
namespace {

constexpr Duration kSwitchPollInterval = 10ms;

class PartitionedStream final : public platform::Stream {
 public:
  PartitionedStream(Scheduler& scheduler, const FaultSwitches& switches, uint16_t remote_port,
                    platform::StreamPointer stream)
      : Stream(scheduler),
        scheduler_(scheduler),
        switches_(switches),
        remote_port_(remote_port),
        stream_(std::move(stream)) {}

  Future<Result<std::string_view>> read_some() override {
    const auto self = shared_from_this();
    const Result<std::string_view> bytes = co_await stream_->read_some();
    const Status status = co_await wait_until_unblocked(FaultSwitches::kReceiving);
    if (!status) co_return status.error();
    co_return bytes;
  }

  Future<Status> write_all(std::string bytes) override {
    const auto self = shared_from_this();
    const Status status = co_await wait_until_unblocked(FaultSwitches::kSending);
    if (!status) co_return status;
    co_return co_await stream_->write_all(std::move(bytes));
  }

  void close() override {
    is_closed_ = true;
    stream_->close();
  }

  [[nodiscard]] SocketAddress get_remote_address() const override {
    return stream_->get_remote_address();
  }
  bool is_reusable() override { return stream_->is_reusable(); }
  bool is_closed() override { return stream_->is_closed(); }

 private:
  Future<Status> wait_until_unblocked(uint8_t direction) {
    while (!is_closed_ && switches_.is_blocked(remote_port_, direction)) {
      co_await scheduler_.sleep_for(kSwitchPollInterval);
    }
    if (!is_closed_) co_return Status();
    co_return Error{ErrorCode::kUnknownOutcome, has_timed_out() ? "timed out" : "closed"};
  }

  Scheduler& scheduler_;
  const FaultSwitches& switches_;
  uint16_t remote_port_;
  platform::StreamPointer stream_;
  bool is_closed_ = false;
};

class PartitionedConnector final : public platform::Connector {
 public:
  PartitionedConnector(platform::EventLoop& loop, const FaultSwitches& switches)
      : loop_(loop), switches_(switches), connector_(platform::create_tcp_connector(loop)) {}

  Future<Result<platform::StreamPointer>> connect(std::string address, platform::TlsContext tls,
                                                  Time deadline) override {
    const uint16_t port = parse_socket_address(address)->port;
    while (switches_.is_blocked(port, FaultSwitches::kSending | FaultSwitches::kReceiving)) {
      if (loop_.now() >= deadline) {
        co_return Error{ErrorCode::kUnavailable, "cannot connect to " + address + ": timed out"};
      }
      co_await loop_.sleep_for(std::min(kSwitchPollInterval, deadline - loop_.now()));
    }
    auto stream = co_await connector_->connect(address, tls, deadline);
    if (stream) *stream = std::make_shared<PartitionedStream>(loop_, switches_, port, *stream);
    co_return stream;
  }

 private:
  platform::EventLoop& loop_;
  const FaultSwitches& switches_;
  std::shared_ptr<platform::Connector> connector_;
};

}  // namespace

std::shared_ptr<platform::Connector> create_partitioned_connector(platform::EventLoop& loop,
                                                                  const FaultSwitches& switches) {
  return std::make_shared<PartitionedConnector>(loop, switches);
}

}  // namespace cuckoo::process
