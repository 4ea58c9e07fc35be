#include "harness/simulated_testbed/mix_thread.h"

namespace cuckoo::simulator {

MixThread::MixThread(Simulation& simulation, const Process& mixer_process)
    : process(simulation.world.create_process(mixer_process.get_host(),
                                              mixer_process.get_clock_error())),
      socket(simulation.network, process, [this](const SocketAddress& source, ByteSpan datagram) {
        busy_time_ += slow_cpu_.charge_receive();
        loop->receive_datagram(process.now(), source, datagram);
      }) {}

void MixThread::send_datagram(const SocketAddress& destination, ByteSpan datagram) {
  busy_time_ += slow_cpu_.charge_send(datagram.size());
  if (busy_time_ == Duration()) return socket.send_datagram(destination, datagram);
  unsent_datagrams_.emplace_back(destination, std::vector(datagram.begin(), datagram.end()));
}

void MixThread::poll_loop() {
  const Time now = process.now();
  slow_cpu_.set_load(now, cpu_load);
  const Time next_poll_time = loop->poll(now);
  const auto schedule_poll = [=, this] {
    process.schedule_at(next_poll_time, [this, due_time = std::max(next_poll_time, process.now())] {
      if (process.now() < due_time + 1us) return poll_loop();
      // After a stall, a real thread reads its socket before it polls.
      process.schedule_after(0s, [this] { poll_loop(); });
    });
  };
  if (busy_time_ == Duration()) return schedule_poll();
  process.schedule_after(std::exchange(busy_time_, {}),
                         [=, this, datagrams = std::exchange(unsent_datagrams_, {})] {
                           for (const auto& [destination, datagram] : datagrams)
                             socket.send_datagram(destination, datagram);
                           schedule_poll();
                         });
}

}  // namespace cuckoo::simulator
