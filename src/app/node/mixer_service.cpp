#include <fmt/format.h>

#include <cmath>
#include <deque>

#include "app/config/addresses.h"
#include "app/node/browser_listeners.h"
#include "app/node/service.h"
#include "app/node/tunnel_listeners.h"
#include "base/log.h"
#include "base/random.h"
#include "base/text.h"
#include "mixer/admission/seat_price.h"
#include "mixer/engine/calibration.h"
#include "mixer/mixer.h"
#include "mixer/realtime/session_cipher.h"
#include "platform/server/cpu_quota.h"
#include "platform/server/heap.h"
#include "platform/server/library_pages.h"
#include "platform/server/mix_thread.h"
#include "platform/server/scheduling.h"
#include "platform/server/transport_thread.h"
#include "protocol/api/json.h"

namespace cuckoo::node {
namespace {

using config::make_setting_error;

constexpr uint32_t kMaxThreadCount = 256;
constexpr uint32_t kMaxThreadSeatLimit = 20000;
/// What the sessions and rooms of a seat and its two standby seats take.
constexpr size_t kHeapBytesPerSeat = 20 << 10;

/// The media addresses of one family, for the first mix thread.
struct MediaAddresses {
  SocketAddress listen;
  std::optional<SocketAddress> advertise;
};

Result<std::vector<MediaAddresses>> parse_media_addresses(const config::NodeConfig& config,
                                                          size_t thread_count) {
  std::vector<MediaAddresses> families;
  const auto find_family = [&](const SocketAddress& address) {
    return std::ranges::find(families, address.is_ipv4(),
                             [](const MediaAddresses& family) { return family.listen.is_ipv4(); });
  };
  const auto parse_address = [&](std::string_view key, const std::string& text) {
    Result<SocketAddress> address = config::parse_address_setting(key, text);
    if (address && address->port + thread_count - 1 > UINT16_MAX) {
      address =
          make_setting_error(key, fmt::format("{} ports from {} exceed 65535", thread_count, text));
    }
    return address;
  };
  const Error count_error =
      make_setting_error("media_listen", "needs one IPv4 address, one IPv6 address, or both");
  for (const std::string& text : config.media_listen) {
    const Result<SocketAddress> address = parse_address("media_listen", text);
    if (!address) return address.error();
    if (find_family(*address) != families.end()) return count_error;
    families.push_back({*address});
  }
  if (families.empty()) return count_error;
  for (const std::string& text : config.media_advertise) {
    const Result<SocketAddress> address = parse_address("media_advertise", text);
    if (!address) return address.error();
    const auto family = find_family(*address);
    if (family == families.end() || family->advertise || address->port == 0) {
      return make_setting_error(
          "media_advertise",
          text + " needs a port and its own media_listen address of that family");
    }
    family->advertise = *address;
  }
  for (const MediaAddresses& family : families) {
    if (!config.xdp_interface.empty() &&
        (config::is_wildcard(family.listen) || config::is_loopback(family.listen))) {
      return make_setting_error("media_listen",
                                "must give the interface's address with "
                                "xdp_interface, not " +
                                    format_socket_address(family.listen));
    }
    if (config::is_wildcard(family.advertise.value_or(family.listen))) {
      return make_setting_error("media_advertise",
                                "must give an address that clients can reach for " +
                                    format_socket_address(family.listen));
    }
  }
  return families;
}

/// Takes the fastest of many short measurements, because work on the core's other hardware thread
/// slows one by up to half. The random pauses separate mixers that start together.
Duration measure_engine_cost(engine::EngineKind engine) {
  const engine::CostProbe probe(engine);
  SecureRandom random;
  Duration cost = Duration::max();
  for (const Time deadline = platform::read_monotonic_clock() + 1500ms;
       platform::read_monotonic_clock() < deadline;) {
    std::this_thread::sleep_for(random.draw_index(60) * 1ms);
    cost = std::min(cost, probe.measure_member_cost([] { return platform::read_cpu_time(); }));
  }
  log_info("the engine takes {} ns per member-frame", cost.count());
  return cost;
}

Result<mixer::MixerOptions> choose_mixing_options(const config::NodeConfig& config,
                                                  size_t thread_count, double core_share) {
  const std::optional<engine::EngineKind> engine =
      config.engine.empty() ? engine::kDefaultEngineKind : engine::parse_engine_kind(config.engine);
  if (!engine) return make_setting_error("engine", "unknown engine " + quote_text(config.engine));
  if (config.thread_seat_limit > kMaxThreadSeatLimit) {
    return make_setting_error("thread_seat_limit", fmt::format("exceeds {}", kMaxThreadSeatLimit));
  }
  mixer::MixerOptions options{.thread_seat_limit = config.thread_seat_limit,
                              .core_share = core_share};
  options.read_cpu_time = [] { return platform::read_cpu_time(); };
  options.create_engine = [engine](size_t capacity) {
    return create_mix_engine(*engine, capacity);
  };
  if (!config.failover_reserve.empty()) {
    const std::array losses{pb::MIXER_LOSS_RACK, pb::MIXER_LOSS_TWO_MIXERS,
                            pb::MIXER_LOSS_ONE_MIXER};
    const auto* loss =
        std::ranges::find(losses, config.failover_reserve, api::format_enum<pb::MixerLoss>);
    if (loss == losses.end()) {
      return make_setting_error("failover_reserve", "must be rack, two_mixers or one_mixer, not " +
                                                        quote_text(config.failover_reserve));
    }
    options.failover_reserve = *loss;
  }
  if (!config.delay_rule.empty()) {
    const auto rule = song_clock::parse_delay_rule(config.delay_rule);
    if (!rule)
      return make_setting_error("delay_rule", "unknown rule " + quote_text(config.delay_rule));
    options.deadline.rule = *rule;
  }
  if (config.fixed_margin_ms != 0) options.deadline.fixed_margin = config.fixed_margin_ms * 1ms;
  if (config.late_frame_cost_ms != 0) {
    options.deadline.late_frame_cost = config.late_frame_cost_ms * 1ms;
  }
  options.silence_timeouts.member += config.extra_silence_timeout_s * 1s;
  options.silence_timeouts.abandoned_song += config.extra_silence_timeout_s * 1s;
  if (options.thread_seat_limit == 0) {
    options.thread_seat_limit =
        mixer::compute_thread_seat_limit({.engine_cost_per_member = measure_engine_cost(*engine),
                                          .thread_count = thread_count,
                                          .core_share = core_share});
    if (options.thread_seat_limit < kMaxSeats) {
      return make_setting_error("threads",
                                fmt::format("the CPU quota leaves each of {} mix threads {:.2f} "
                                            "cores, which is too little for a room",
                                            thread_count, core_share));
    }
  }
  log_info("engine {}, {} seats per mix thread", engine::get_engine_name(*engine),
           options.thread_seat_limit);
  return options;
}

class MixerService final : public Service {
 public:
  ~MixerService() override {
    tunnel_relay_.stop();
    for (platform::TransportThread& thread : writer_threads_) thread.stop();
  }

  Status start(const ServiceContext& context) {
    if (Status status = check_browser_settings(context.config, context.directory.get_self().id());
        !status)
      return status;
    const std::vector<int> cores = platform::get_allowed_cores();
    if (context.config.threads > kMaxThreadCount) {
      return make_setting_error("threads", fmt::format("exceeds {}", kMaxThreadCount));
    }
    const std::optional<double> quota = platform::read_cpu_quota();
    if (quota) log_info("the CPU quota is {:.2f} cores", *quota);
    const size_t core_count =
        quota ? std::min(cores.size(), static_cast<size_t>(std::ceil(*quota))) : cores.size();
    const size_t thread_count = context.config.threads == 0 ? core_count : context.config.threads;
    const double core_share = quota ? std::min(*quota / static_cast<double>(thread_count), 1.0) : 1;
    const auto families = parse_media_addresses(context.config, thread_count);
    if (!families) return families.error();
    Result<mixer::MixerOptions> options =
        choose_mixing_options(context.config, thread_count, core_share);
    if (!options) return options.error();
    options->cluster_secret = context.cluster_secrets.front();
    options->accepted_secrets = {context.cluster_secrets.begin() + 1,
                                 context.cluster_secrets.end()};
    while (threads_.size() < thread_count) {
      const Result<std::vector<SocketAddress>> addresses = add_thread(*families);
      if (!addresses) return addresses.error();
      options->threads.push_back({&context.platform.wrap_media_socket(threads_.back()), *addresses,
                                  add_writer_thread(context)});
      if (context.config.thread_seat_limit == 0) {
        options->threads.back().read_busy_time =
            std::bind_front(&platform::MixThread::get_busy_time, &threads_.back());
      }
    }
    if (const Status status = enable_xdp(context.config.xdp_interface, options->thread_seat_limit);
        !status) {
      return make_setting_error("xdp_interface", status.error().message);
    }
    const auto tunnel_addresses = open_tunnel_listeners(context.config, tunnel_relay_);
    if (!tunnel_addresses) return tunnel_addresses.error();
    options->tunnel_addresses = *tunnel_addresses;
    options->count_tunnel_datagrams = [this] {
      return tunnel_relay_.get_downlink_datagram_count();
    };
    if (Status status = accept_browsers(context, *options); !status) return status;
    tunnel_relay_.start(std::move(tunnel_targets_));

    // The first cipher initializes its library, which reads 3 MB of code that no session uses.
    std::ignore = mixer::SessionCipher({});
    platform::release_library_pages();
    platform::allocate_in_huge_pages(
        kHeapBytesPerSeat * options->thread_seat_limit * thread_count, [&] {
          mixer_ = mixer::create_mixer(context.environment, context.directory, std::move(*options));
        });
    for (size_t index = 0; index < thread_count; ++index) {
      // With another thread count, other mixers share these cores and would choose the same ones.
      const bool is_pinned = thread_count == cores.size();
      threads_[index].start(context.platform.wrap_mix_loop(mixer_->get_mix_loop(index)), index,
                            is_pinned ? std::vector{cores[index]} : cores);
      writer_threads_[index].start(fmt::format("save-{}", index));
    }
    if (xdp_program_) check_xdp_queues(context.environment.scheduler);
    platform::lower_thread_priority();
    return {};
  }

  [[nodiscard]] bool is_ready() const override { return mixer_->is_ready(); }
  Future<> drain() override { return mixer_->drain(); }

  void collect_metrics(Metrics& metrics) const override {
    mixer_->collect_metrics(metrics);
    for (const platform::MixThread& thread : threads_) thread.collect_metrics(metrics);
    metrics.push_back({"cuckoo_tunnels", "Open TLS connections of clients that cannot use UDP",
                       static_cast<double>(tunnel_relay_.get_tunnel_count())});
    if (browser_listeners_) browser_listeners_->collect_metrics(metrics);
  }

 private:
  Status accept_browsers(const ServiceContext& context, mixer::MixerOptions& options) {
    if (context.config.browser_port == 0) return {};
    options.browser_port = context.config.browser_port;
    options.websocket_url = context.config.websocket_url;
    options.count_browser_datagrams = [this] {
      return browser_listeners_->get_downlink_datagram_count();
    };
    return browser_listeners_.emplace().start(context, tunnel_targets_);
  }

  mixer::WriterThreadOptions add_writer_thread(const ServiceContext& context) {
    platform::TransportThread& thread = writer_threads_.emplace_back(
        std::bind_front(&Platform::create_loop_connector, &context.platform),
        context.cluster_secrets);
    return {{thread.get_loop(), writer_random_, thread.get_transport()},
            std::bind_front(&platform::EventLoop::post_callback, &thread.get_loop()),
            std::bind_front(&platform::EventLoop::post_callback, &context.platform.get_loop())};
  }

  /// Opens the next thread's sockets, and returns their advertised addresses.
  Result<std::vector<SocketAddress>> add_thread(std::vector<MediaAddresses> families) {
    const size_t port_offset = threads_.size();
    platform::MixThread& thread = threads_.emplace_back();
    std::vector<SocketAddress> advertised_addresses;
    for (auto& [listen, advertise] : families) {
      if (listen.port != 0) listen.port += port_offset;
      if (advertise) advertise->port += port_offset;
      const Result<SocketAddress> bound_address = thread.listen(listen);
      if (!bound_address) return bound_address.error();
      advertised_addresses.push_back(advertise.value_or(*bound_address));
      if (advertised_addresses.size() == 1)
        tunnel_targets_[advertised_addresses.front().port] = get_local_address(*bound_address);
    }
    return advertised_addresses;
  }

  Detached check_xdp_queues(Scheduler& scheduler) {
    constexpr Duration kCheckInterval = 1s;
    constexpr Duration kWarningInterval = 1h;
    for (std::vector<Time> next_warning_times(threads_.size(), Time::min());;) {
      co_await scheduler.sleep_for(kCheckInterval);
      for (size_t index = 0; index < threads_.size(); ++index) {
        const Status core_status = threads_[index].check_receive_core();
        const Status queue_status = threads_[index].check_receive_queue();
        const Status& status = queue_status ? core_status : queue_status;
        if (status || scheduler.now() < next_warning_times[index]) continue;
        log_warning("{}", status.error().message);
        next_warning_times[index] = scheduler.now() + kWarningInterval;
      }
    }
  }

  /// Does nothing if `interface_name` is empty.
  Status enable_xdp(const std::string& interface_name, size_t seat_limit) {
    if (interface_name.empty()) return {};
    auto program = platform::XdpProgram::attach(interface_name, threads_.size());
    if (!program) return program.error();
    xdp_program_ = std::move(*program);
    for (size_t index = 0; index < threads_.size(); ++index) {
      if (Status status = threads_[index].enable_xdp(*xdp_program_, index, seat_limit); !status)
        return status;
    }
    return {};
  }

  std::unique_ptr<platform::XdpProgram> xdp_program_;
  /// Has no state, so the threads share it.
  SecureRandom writer_random_;
  std::deque<platform::TransportThread> writer_threads_;
  std::unique_ptr<mixer::Mixer> mixer_;
  std::deque<platform::MixThread> threads_;
  /// By the port of each thread's first advertised address.
  std::map<uint16_t, SocketAddress> tunnel_targets_;
  platform::TunnelRelay tunnel_relay_;
  std::optional<BrowserListeners> browser_listeners_;
};

}  // namespace

Result<std::unique_ptr<Service>> create_mixer_service(const ServiceContext& context) {
  return start_service<MixerService>(context);
}

}  // namespace cuckoo::node
