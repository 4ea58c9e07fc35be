"""An app uploads a backlog of one hour over 64 kbit/s, in calls with timeout_ms 2000.

The backlog is captured offline with an accelerated device clock, and the nodes' wall clocks are
then advanced. The script needs root, nft and a C compiler.

Right: the calls save frames. Control: timeout_ms 10000.
"""

import os
import signal
import struct
import subprocess
import time

import client_app
import stage

FRAME_COUNT = 180000
RATE_KBIT_S = 64
APP_GROUP_ID = 1000

CLOCK_SOURCE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static volatile long* offset_s;
__attribute__((constructor)) static void map_offset(void) {
  offset_s = mmap(0, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_FILE"), O_RDONLY | O_CLOEXEC), 0);
}
int clock_gettime(clockid_t clock, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, value);
  if (result == 0 && offset_s && clock == CLOCK_REALTIME) value->tv_sec += *offset_s;
  return result;
}
"""

APP_SOURCE = r"""
#define _GNU_SOURCE
#include <cuckoo/cuckoo.h>
#include <dlfcn.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <unistd.h>
static volatile long offset_ns, is_accelerated;
static struct timespec to_timespec(long ns) {
  return (struct timespec){ns / 1000000000, ns % 1000000000};
}
static long to_ns(struct timespec value) { return value.tv_sec * 1000000000 + value.tv_nsec; }
int clock_gettime(clockid_t clock, struct timespec* value) {
  static int (*read_clock)(clockid_t, struct timespec*);
  if (!read_clock) read_clock = dlsym(RTLD_NEXT, "clock_gettime");
  const int result = read_clock(clock, value);
  *value = to_timespec(to_ns(*value) + offset_ns);
  return result;
}
int timerfd_settime(int timer, int flags, const struct itimerspec* value, struct itimerspec* old) {
  struct itimerspec scaled = *value;
  if (is_accelerated && !flags) scaled.it_value = to_timespec(to_ns(scaled.it_value) / 60 + 1);
  return syscall(SYS_timerfd_settime, timer, flags, &scaled, old);
}
static long read_time_ns(void) {
  struct timespec value;
  clock_gettime(CLOCK_MONOTONIC, &value);
  return to_ns(value);
}
static void accelerate_clock(int signal_number) { is_accelerated = 1; }
/* Arguments: SPOOL_DIRECTORY FRAME_COUNT TICKET URL... */
int main(int argc, char** argv) {
  signal(SIGUSR1, accelerate_clock);
  CuckooConfig config = {.coordinators = (const char* const*)argv + 4,
                         .coordinator_count = argc - 4, .ticket = argv[3]};
  CuckooClient* client;
  if (cuckoo_create_spooled_client(&config, argv[1], &client)) return 2;
  float input[960], output[960];
  CuckooStatus status;
  for (long index = 0, count = atol(argv[2]), start_ns = read_time_ns(); count > 0; ++index) {
    const long delay_ns = start_ns + index * 20000000 - read_time_ns();
    if (delay_ns > 0 && is_accelerated) {
      offset_ns += delay_ns;
      --count;
      if (index % 4 == 0) cuckoo_get_status(client, &status);
    } else if (delay_ns > 0) {
      usleep(delay_ns / 1000);
    }
    for (int i = 0; i < 960; ++i) input[i] = 0.1f * (i * (3 + index % 5) % 96 / 48.f - 1);
    cuckoo_process_audio(client, input, output, 960);
  }
  is_accelerated = 0;
  usleep(1500000);
  _exit(0);
}
"""


def compile_source(source, output_path, *options):
    command = ["cc", "-O2", "-xc", "-", "-o", output_path, *options]
    subprocess.run(command, input=source.encode(), check=True)


def add_firewall_rule(name, priority, rule):
    table = f"table inet {name} {{ chain c {{ type filter hook output priority {priority}; "
    subprocess.run(["nft", "-f", "-"], input=f"{table}{rule}; }}; }}".encode(), check=True)


def capture_backlog(cluster, spool_directory):
    library_directory = min(cluster.prefix.glob("lib*/**/libcuckoo.so*")).parent
    app_path = cluster.directory / "app"
    compile_source(
        APP_SOURCE,
        app_path,
        *["-rdynamic", f"-I{cluster.prefix}/include", f"-L{library_directory}", "-lcuckoo"],
        f"-Wl,-rpath,{library_directory}",
    )
    add_firewall_rule("marker", -10, f"meta skgid {APP_GROUP_ID} ct mark set 7")
    room = cluster.create_room()
    arguments = [spool_directory, str(FRAME_COUNT), room.create_ticket("singer")]
    app = subprocess.Popen([app_path, *arguments, *cluster.client_urls], group=APP_GROUP_ID)
    cluster.processes.append(app)
    time.sleep(2)
    stage.sleep_until(room.play_song() + 2)
    add_firewall_rule("outage", 0, "ct mark 7 drop")
    time.sleep(0.5)
    app.send_signal(signal.SIGUSR1)
    app.wait(600)
    room.wait_for_take()


def check_case(cluster):
    spool_directory = cluster.directory / "spool"
    capture_backlog(cluster, spool_directory)
    with open(os.environ["CLOCK_FILE"], "r+b") as file:
        file.write(struct.pack("q", 2 * FRAME_COUNT // stage.FRAME_RATE))
    cluster.proxy, urls = stage.Proxy(), []
    for port, url in enumerate(cluster.client_urls, cluster.base_port + 80):
        cluster.proxy.forward_port(port, int(url.rsplit(":", 1)[1]))
        urls.append(f"http://{stage.LOOPBACK}:{port}")
    uploader = client_app.App(
        cluster, link=stage.Link(RATE_KBIT_S, 16000), urls=urls, spool_directory=spool_directory
    )
    *saved_counts, control_count = [
        uploader.call_device("upload_spool", timeout_ms)["saved_frame_count"]
        for timeout_ms in (2000, 2000, 2000, 10000)
    ]
    print(f"control: {control_count} frames saved")
    return stage.Verdict(any(saved_counts), f"frames per call: {saved_counts}", control_count > 0)


if __name__ == "__main__":
    client_app.enter_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "tmpfs", "/dev/shm"], check=True)
    with open("/dev/shm/clock", "wb") as clock_file:
        clock_file.write(bytes(8))
    compile_source(CLOCK_SOURCE, "/dev/shm/clock.so", "-shared", "-fPIC")
    os.environ.update(CLOCK_FILE="/dev/shm/clock", LD_PRELOAD="/dev/shm/clock.so")
    stage.run_case(check_case, 16600)
