/* Joins a room, starts a take, sings a tone for three seconds, and leaves once it is saved.
 * Without a ticket, it only uploads what a killed run left in its spool.
 *
 *   cc sing_tone.c -o sing_tone $(pkg-config --cflags --libs cuckoo) -lm
 *   CUCKOO_TICKET=... ./sing_tone http://127.0.0.1:7400
 *
 * The spool is in $CUCKOO_SPOOL_DIR, or else in ./sing_tone_spool.
 */
#include <cuckoo/cuckoo.h>
#include <inttypes.h>
#include <math.h>
#include <pthread.h>
#include <stdatomic.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { BLOCK_MS = 5, BLOCK_SAMPLES = CUCKOO_SAMPLE_RATE * BLOCK_MS / 1000, SONG_SECONDS = 3 };

static atomic_bool is_device_running = true;

static void write_tone(double frequency_hz, int64_t position, float* samples, size_t count) {
  for (size_t i = 0; i < count; ++i) {
    const double seconds = (double)(position + (int64_t)i) / CUCKOO_SAMPLE_RATE;
    samples[i] = (float)(0.2 * sin(2 * M_PI * frequency_hz * seconds));
  }
}

/* An app copies from its decoded track here. */
static void read_backing(void* user_data, int64_t position, float* samples, size_t count) {
  (void)user_data;
  write_tone(110, position, samples, count);
}

/* Stands in for a sound card. An app calls cuckoo_process_audio() from its audio callback. */
static void* run_device(void* client) {
  struct timespec next_block;
  clock_gettime(CLOCK_MONOTONIC, &next_block);
  for (int64_t position = 0; is_device_running; position += BLOCK_SAMPLES) {
    float microphone[BLOCK_SAMPLES];
    float speaker[BLOCK_SAMPLES];
    write_tone(440, position, microphone, BLOCK_SAMPLES);
    cuckoo_process_audio(client, microphone, speaker, BLOCK_SAMPLES);

    next_block.tv_nsec += BLOCK_MS * 1000000L;
    next_block.tv_sec += next_block.tv_nsec / 1000000000;
    next_block.tv_nsec %= 1000000000;
    clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &next_block, NULL);
  }
  return NULL;
}

static CuckooResult sing_take(CuckooClient* client) {
  bool has_sent_stop = false;
  CuckooResult result = CUCKOO_OK;
  while (result == CUCKOO_OK) {
    CuckooEvent event;
    const int64_t position = cuckoo_get_backing_position(client);
    if (cuckoo_wait_for_event(client, &event, 50)) {
      if (event.type == CUCKOO_EVENT_ENDED) return event.result;
      if (event.type == CUCKOO_EVENT_JOINED) {
        result = cuckoo_send_command(client, CUCKOO_COMMAND_PLAY, 0);
      }
    } else if (!has_sent_stop && position >= SONG_SECONDS * CUCKOO_SAMPLE_RATE) {
      result = cuckoo_send_command(client, CUCKOO_COMMAND_STOP, 0);
      has_sent_stop = true;
    } else if (has_sent_stop && position < 0) {
      cuckoo_leave_room(client);
    }
  }
  return result;
}

/* An app calls this from a background task, until it returns anything but CUCKOO_UNAVAILABLE. */
static int upload_spool(const CuckooConfig* config, const char* spool_directory) {
  CuckooUploadStatus status;
  const CuckooResult result = cuckoo_upload_spool(config, spool_directory, 30000, &status);
  if (result != CUCKOO_OK) fprintf(stderr, "%s\n", cuckoo_get_error_message());
  printf("no CUCKOO_TICKET: %" PRIu64 " spooled frames uploaded\n", status.saved_frame_count);
  return result == CUCKOO_OK ? 0 : 1;
}

int main(int argument_count, char** arguments) {
  const CuckooConfig config = {.coordinators = (const char* const*)arguments + 1,
                               .coordinator_count = argument_count - 1,
                               .ticket = getenv("CUCKOO_TICKET"),
                               .read_backing = read_backing};
  const char* spool_directory = getenv("CUCKOO_SPOOL_DIR");
  if (spool_directory == NULL) spool_directory = "sing_tone_spool";
  if (config.ticket == NULL && config.coordinator_count > 0)
    return upload_spool(&config, spool_directory);

  CuckooClient* client;
  if (cuckoo_create_spooled_client(&config, spool_directory, &client) != CUCKOO_OK) {
    fprintf(stderr, "%s\nusage: CUCKOO_TICKET=... sing_tone URL...\n", cuckoo_get_error_message());
    return 2;
  }
  cuckoo_set_device_latency(client, BLOCK_MS, BLOCK_MS);
  pthread_t device;
  if (pthread_create(&device, NULL, run_device, client) != 0) abort();

  const CuckooResult result = sing_take(client);
  if (result != CUCKOO_OK) fprintf(stderr, "%s\n", cuckoo_get_error_message());
  CuckooStatus status;
  cuckoo_get_status(client, &status);
  printf("%" PRIu64 " frames saved, %" PRIu64 " abandoned, round trip %.1f ms\n",
         status.saved_frame_count, status.abandoned_frame_count, status.round_trip_ms);

  is_device_running = false;
  pthread_join(device, NULL);
  cuckoo_destroy_client(client);
  return result == CUCKOO_OK ? 0 : 1;
}
