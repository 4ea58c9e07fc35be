/* A virtual phone on libcuckoo, controlled through standard input.
 * Usage: phone OUTPUT_PREFIX SLOT SKEW_PPM SPOOL_DIRECTORY TICKET URL...
 * TICKET "-" only uploads the spool. The voice is a tone of 500 + 800 * SLOT + 200 * (frame index %
 * 4) Hz. OUTPUT_PREFIX.jsonl gets events, statuses and command results, and OUTPUT_PREFIX.bin one
 * Block per 10 ms. */
#define _GNU_SOURCE
#include <cuckoo/cuckoo.h>
#include <math.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

enum { BLOCK_SAMPLES = 480 };
typedef struct {
  double time;
  int64_t position;
  uint32_t heard_tones;
  uint32_t is_muted;
} Block;
static CuckooClient* client;
static FILE *event_file, *block_file;
static int slot;
static double skew_ppm;
static volatile int is_muted, has_ended;
static pthread_mutex_t command_mutex = PTHREAD_MUTEX_INITIALIZER;

static double get_time(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec + now.tv_nsec * 1e-9;
}

static const char* get_error_text(int result) {
  static __thread char text[400];
  snprintf(text, sizeof text, "%s", result ? cuckoo_get_error_message() : "");
  for (char* c = text; *c; ++c)
    if (*c == '"' || *c == '\\' || *c < 32) *c = '\'';
  return text;
}

/* Returns 4 bits per slot: 0 if the slot is silent, else 1 + the index of its strongest tone. */
static uint32_t detect_tones(const float* samples) {
  static float coefficients[32], window[BLOCK_SAMPLES];
  if (coefficients[0] == 0) {
    for (int k = 0; k < 32; ++k) coefficients[k] = 2 * cos(2 * M_PI * (500 + 200 * k) / 48000);
    for (int i = 0; i < BLOCK_SAMPLES; ++i) window[i] = 1 - cos(2 * M_PI * i / BLOCK_SAMPLES);
  }
  float a[32] = {0}, b[32] = {0};
  for (int i = 0; i < BLOCK_SAMPLES; ++i)
    for (int k = 0; k < 32; ++k) {
      float next = samples[i] * window[i] + coefficients[k] * a[k] - b[k];
      b[k] = a[k];
      a[k] = next;
    }
  uint32_t tones = 0;
  for (int s = 0; s < 8; ++s) {
    float best = 0.02f;
    uint32_t index = 0;
    for (int k = 4 * s; k < 4 * s + 4; ++k) {
      float amplitude =
          sqrtf(fabsf(a[k] * a[k] + b[k] * b[k] - coefficients[k] * a[k] * b[k])) / 240;
      if (amplitude > best) best = amplitude, index = k % 4 + 1;
    }
    tones |= index << 4 * s;
  }
  return tones;
}

static void* run_sound_card(void* unused) {
  double start_time = get_time(), phase = 0;
  int64_t positions[2] = {-1, -1};
  long first_voiced_index = 0;
  for (long index = 0; !has_ended; ++index) {
    double due_time = start_time + index * 0.01 / (1 + skew_ppm * 1e-6);
    struct timespec due = {(time_t)due_time, (long)(fmod(due_time, 1) * 1e9)};
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &due, NULL);
    if (get_time() - due_time > 0.1) {
      /* An overrun drops the block. The next two have no played position to sing to. */
      first_voiced_index = index + 3;
      continue;
    }
    float input[BLOCK_SAMPLES], output[BLOCK_SAMPLES];
    for (int i = 0; i < BLOCK_SAMPLES; ++i) {
      int tone = positions[0] < 0 ? index / 2 % 4 : (positions[0] + i) / 960 % 4;
      phase += 2 * M_PI * (500 + 800 * slot + 200 * tone) / 48000;
      input[i] = index < first_voiced_index ? 0 : 0.08f * sinf(phase);
    }
    phase = fmod(phase, 2 * M_PI);
    cuckoo_process_audio(client, input, output, BLOCK_SAMPLES);
    positions[0] = positions[1];
    positions[1] = cuckoo_get_backing_position(client);
    Block block = {get_time(), positions[1], detect_tones(output), is_muted};
    fwrite(&block, sizeof block, 1, block_file);
    if (index % 10 == 0) fflush(block_file);
  }
  return unused;
}

static void log_status(void) {
  CuckooStatus status;
  cuckoo_get_status(client, &status);
  fprintf(event_file,
          "{\"t\":%.4f,\"k\":\"status\",\"connected\":%d,\"take\":\"%s\",\"saved\":%lu,\"unsaved\":"
          "%lu,\"abandoned\":%lu,\"delay\":%.0f,\"transport\":\"%s\"}\n",
          get_time(), status.is_connected, status.take_id, status.saved_frame_count,
          status.unsaved_frame_count, status.abandoned_frame_count, status.playout_delay_ms,
          cuckoo_get_transport(client));
}

static void* read_commands(void* unused) {
  char line[400], kind[32], user_id[200];
  long argument;
  while (fgets(line, sizeof line, stdin)) {
    if (sscanf(line, "%31s %ld %199s", kind, &argument, user_id) != 3) continue;
    const char* target = strcmp(user_id, "-") ? user_id : NULL;
    double start_time = get_time();
    int result = 0;
    pthread_mutex_lock(&command_mutex);
    if (!strcmp(kind, "play"))
      result = cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0);
    else if (!strcmp(kind, "pause"))
      result = cuckoo_send_command(client, CUCKOO_COMMAND_PAUSE, 0);
    else if (!strcmp(kind, "stop"))
      result = cuckoo_send_command(client, CUCKOO_COMMAND_STOP, 0);
    else if (!strcmp(kind, "seek"))
      result = cuckoo_send_command(client, CUCKOO_COMMAND_SEEK, argument * 960);
    else if (!strcmp(kind, "set_ready"))
      result = cuckoo_send_command(client, CUCKOO_COMMAND_SET_READY, argument);
    else if (!strcmp(kind, "set_muted"))
      result = cuckoo_set_member_muted(client, target, argument);
    else if (!strcmp(kind, "set_gain"))
      result = cuckoo_set_member_gain(client, target, argument / 1024.0f);
    else if (!strcmp(kind, "local_mute"))
      cuckoo_set_muted(client, is_muted = argument);
    else if (!strcmp(kind, "leave_room"))
      cuckoo_leave_room(client);
    fprintf(event_file,
            "{\"t0\":%.4f,\"t\":%.4f,\"k\":\"call\",\"kind\":\"%s\",\"argument\":%ld,\"user\":\"%"
            "s\",\"result\":%d,\"error\":\"%s\"}\n",
            start_time, get_time(), kind, argument, user_id, result, get_error_text(result));
    pthread_mutex_unlock(&command_mutex);
  }
  _exit(3);
  return unused;
}

int main(int argc, char** argv) {
  char path[1000];
  snprintf(path, sizeof path, "%s.jsonl", argv[1]);
  setvbuf(event_file = fopen(path, "w"), NULL, _IOLBF, 0);
  snprintf(path, sizeof path, "%s.bin", argv[1]);
  block_file = fopen(path, "w");
  slot = atoi(argv[2]);
  skew_ppm = atof(argv[3]);
  CuckooConfig config = {.coordinators = (const char* const*)argv + 6,
                         .coordinator_count = argc - 6,
                         .ticket = argv[5]};
  if (!strcmp(argv[5], "-")) {
    CuckooUploadStatus status = {0};
    int result = cuckoo_upload_spool(&config, argv[4], 20000, &status);
    fprintf(event_file,
            "{\"t\":%.4f,\"k\":\"upload\",\"result\":%d,\"saved\":%lu,\"unsaved\":%lu,"
            "\"abandoned\":%lu,\"error\":\"%s\"}\n",
            get_time(), result, status.saved_frame_count, status.unsaved_frame_count,
            status.abandoned_frame_count, get_error_text(result));
    return 0;
  }
  if (cuckoo_create_spooled_client(&config, argv[4], &client))
    return fprintf(stderr, "%s\n", get_error_text(1)), 2;
  cuckoo_set_device_latency(client, 10, 10);
  pthread_t thread, sound_thread;
  pthread_create(&sound_thread, NULL, run_sound_card, NULL);
  pthread_create(&thread, NULL, read_commands, NULL);
  for (double status_time = 0;;) {
    CuckooEvent event;
    if (cuckoo_wait_for_event(client, &event, 100)) {
      fprintf(event_file,
              "{\"t\":%.4f,\"k\":\"event\",\"type\":%d,\"result\":%d,\"sequence\":%u,\"command\":%"
              "d,\"left\":%ld,\"entered\":%ld,\"user\":\"%s\",\"error\":\"%s\"}\n",
              get_time(), event.type, event.result, event.sequence, event.command,
              event.position_left, event.position_entered, event.user_id,
              get_error_text(event.result));
      if (event.type == CUCKOO_EVENT_ENDED) break;
    }
    if (get_time() > status_time) log_status(), status_time = get_time() + 0.4;
  }
  log_status();
  has_ended = 1;
  pthread_join(sound_thread, NULL);
  fflush(block_file);
  pthread_mutex_lock(&command_mutex);
  cuckoo_destroy_client(client);
  _exit(0);
}
