/* An app on libcuckoo whose microphone has a tone. Usage: app SPOOL_DIRECTORY TICKET URL...
 *
 * It answers each line of standard input with a line of JSON. The requests are "create", "status",
 * "stop_audio", "leave", "destroy" and "upload TIMEOUT_MS". */
#include <cuckoo/cuckoo.h>
#include <inttypes.h>
#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

enum { kBlockSamples = 480, kBlockMs = 10, kToneHz = 400 };

static CuckooConfig config;
static const char* spool_directory;
static CuckooClient* client;
static pthread_t audio_thread;
static atomic_bool is_audio_running;
static int end_result = -1;

static void* run_sound_card(void* unused) {
  float input[kBlockSamples], output[kBlockSamples];
  for (int index = 0; index < kBlockSamples; ++index)
    input[index] = 0.25 * sin(2 * M_PI * kToneHz * index / CUCKOO_SAMPLE_RATE);
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  while (is_audio_running) {
    time.tv_nsec += kBlockMs * 1000000;
    time.tv_sec += time.tv_nsec / 1000000000;
    time.tv_nsec %= 1000000000;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
    cuckoo_process_audio(client, input, output, kBlockSamples);
  }
  return unused;
}

static void stop_audio(void) {
  if (atomic_exchange(&is_audio_running, false)) pthread_join(audio_thread, NULL);
}

static int log_result(const char* operation, CuckooResult result) {
  if (result != CUCKOO_OK) fprintf(stderr, "%s: %s\n", operation, cuckoo_get_error_message());
  return result;
}

static void create_client(void) {
  const CuckooResult result = cuckoo_create_spooled_client(&config, spool_directory, &client);
  printf("\"result\": %d", log_result("create", result));
  if (result != CUCKOO_OK) return;
  cuckoo_set_device_latency(client, kBlockMs, kBlockMs);
  is_audio_running = true;
  pthread_create(&audio_thread, NULL, run_sound_card, NULL);
}

static void print_counts(uint64_t saved_count, uint64_t unsaved_count, uint64_t abandoned_count) {
  printf("\"saved_frame_count\": %" PRIu64 ", \"unsaved_frame_count\": %" PRIu64
         ", \"abandoned_frame_count\": %" PRIu64,
         saved_count, unsaved_count, abandoned_count);
}

static void print_status(void) {
  CuckooEvent event;
  while (end_result < 0 && cuckoo_wait_for_event(client, &event, 0)) {
    log_result("event", event.result);
    if (event.type == CUCKOO_EVENT_ENDED) end_result = event.result;
  }
  CuckooStatus status;
  cuckoo_get_status(client, &status);
  if (end_result >= 0) printf("\"result\": %d, ", end_result);
  printf("\"is_connected\": %d, \"transport\": \"%s\", ", status.is_connected,
         cuckoo_get_transport(client));
  print_counts(status.saved_frame_count, status.unsaved_frame_count, status.abandoned_frame_count);
}

static void upload_spool(int timeout_ms) {
  CuckooUploadStatus status = {0};
  const CuckooResult result = cuckoo_upload_spool(&config, spool_directory, timeout_ms, &status);
  printf("\"result\": %d, ", log_result("upload", result));
  print_counts(status.saved_frame_count, status.unsaved_frame_count, status.abandoned_frame_count);
}

int main(int argc, const char** argv) {
  spool_directory = argv[1];
  config = (CuckooConfig){.coordinators = argv + 3, .coordinator_count = argc - 3};
  config.ticket = argv[2];
  char line[64];
  while (fgets(line, sizeof line, stdin)) {
    int timeout_ms;
    printf("{");
    if (strcmp(line, "create\n") == 0) {
      create_client();
    } else if (strcmp(line, "status\n") == 0) {
      print_status();
    } else if (strcmp(line, "stop_audio\n") == 0) {
      /* The take of an unmuted singer without a device would be incomplete. */
      cuckoo_set_muted(client, true);
      stop_audio();
    } else if (strcmp(line, "leave\n") == 0) {
      cuckoo_leave_room(client);
    } else if (strcmp(line, "destroy\n") == 0) {
      stop_audio();
      cuckoo_destroy_client(client);
    } else if (sscanf(line, "upload %d", &timeout_ms) == 1) {
      upload_spool(timeout_ms);
    } else {
      fprintf(stderr, "unknown request: %s", line);
      return 2;
    }
    printf("}\n");
    fflush(stdout);
  }
  return 0;
}
