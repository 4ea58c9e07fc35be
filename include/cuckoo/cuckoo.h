/* libcuckoo: one member of a Cuckoo Stage room. docs/libcuckoo.md is the guide.
 *
 * A client runs its own network thread. Any thread may call any function at any time, except that
 * no two calls that process one object's audio may run concurrently, nor any function with the
 * object's destruction. Audio is 48 kHz mono float, and pointers must not be NULL, unless stated.
 * Song positions count samples at 48 kHz. */
#ifndef CUCKOO_CUCKOO_H
#define CUCKOO_CUCKOO_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* NOLINTBEGIN(modernize-use-using) */

#define CUCKOO_SAMPLE_RATE 48000
#define CUCKOO_MAX_BLOCK_SAMPLES 4096
#define CUCKOO_MAX_TEXT_BYTES 128

typedef struct CuckooClient CuckooClient;

typedef enum CuckooResult {
  CUCKOO_OK = 0,
  CUCKOO_INVALID_ARGUMENT,
  CUCKOO_UNAUTHENTICATED, /* The ticket is forged, expired or revoked. */
  CUCKOO_PERMISSION_DENIED,
  CUCKOO_NOT_FOUND,
  CUCKOO_CONFLICT, /* The call does not apply to the room's state. */
  CUCKOO_RATE_LIMITED,
  CUCKOO_NO_CAPACITY,
  CUCKOO_UNAVAILABLE,     /* The call had no effect, and can be retried. */
  CUCKOO_UNKNOWN_OUTCOME, /* The command may still take effect, or frames may be lost. */
  CUCKOO_DATA_LOSS,
  CUCKOO_INTERNAL
} CuckooResult;

/* Describes the calling thread's last failure. Valid until that thread's next failure. */
const char* cuckoo_get_error_message(void);

/* Copies the backing track from `position` on into `samples`, which is zeroed. Runs inside
 * cuckoo_process_audio(), so it must not block. `position` can be past the track's end. */
typedef void (*CuckooBackingReader)(void* user_data, int64_t position, float* samples,
                                    size_t sample_count);

typedef struct CuckooConfig {
  const char* const* coordinators; /* URLs, such as "https://example.com/karaoke". */
  size_t coordinator_count;
  const char* ticket;  /* From the app's backend. It names the room, the user and the role. */
  const char* ca_file; /* PEM certificates for https. NULL: the system's. */
  CuckooBackingReader read_backing; /* NULL: no backing track. */
  void* user_data;
  bool prefers_ipv6;
} CuckooConfig;

/* Starts joining. CUCKOO_EVENT_JOINED or CUCKOO_EVENT_ENDED follows. Unsaved frames are kept in
 * `spool_directory`, up to 128 MiB, so that a kill loses only the last second. The client also
 * uploads what earlier ones left there. The directory is created if needed. Clients and processes
 * may share it if they use the same cluster. */
CuckooResult cuckoo_create_spooled_client(const CuckooConfig* config, const char* spool_directory,
                                          CuckooClient** client);
/* The same for a device without storage: unsaved frames are kept only in memory. */
CuckooResult cuckoo_create_client(const CuckooConfig* config, CuckooClient** client);
/* Stops capturing, waits in the background until every frame is saved, and frees the seat.
 * CUCKOO_EVENT_ENDED follows, with an error if the seat could not be freed. */
void cuckoo_leave_room(CuckooClient* client);
/* Unless the session has ended, first leaves the room, and waits up to 3 s for that. Frames that
 * are still unsaved then stay in the spool directory; without one they are lost. `client` may be
 * NULL. */
void cuckoo_destroy_client(CuckooClient* client);

typedef struct CuckooUploadStatus {
  uint64_t saved_frame_count; /* By this call. */
  uint64_t unsaved_frame_count;
  uint64_t abandoned_frame_count; /* By this call. */
} CuckooUploadStatus;

/* Uploads what destroyed or killed clients left in `spool_directory`, which is possible for 7 days.
 * Of `config` it reads only the coordinators and `ca_file`. Blocks for up to `timeout_ms`. Returns
 * CUCKOO_DATA_LOSS if it gave up a frame, else CUCKOO_UNKNOWN_OUTCOME if the spool does not show
 * whether it had every frame, else CUCKOO_UNAVAILABLE if a later call has to continue.
 * It allows the disk at least 100 ms, and `status` counts only what it has read. `status` may be
 * NULL. */
CuckooResult cuckoo_upload_spool(const CuckooConfig* config, const char* spool_directory,
                                 int timeout_ms, CuckooUploadStatus* status);

/* The next six functions are safe in an audio callback: they do not allocate, lock or block, and
 * so set no error message either. */

/* Captures `input` and plays the backing track and the room's mix into `output`. Call it from each
 * callback of a full-duplex device, with at most CUCKOO_MAX_BLOCK_SAMPLES samples. `input` may be
 * NULL for silence, or equal to `output`. */
CuckooResult cuckoo_process_audio(CuckooClient* client, const float* input, float* output,
                                  size_t sample_count);
/* The same for a device at 44100 or 48000 Hz with 1 or 2 output channels. `input` is mono. `output`
 * takes `sample_count` samples per channel, interleaved. The format may change between calls. */
CuckooResult cuckoo_process_device_audio(CuckooClient* client, int sample_rate_hz,
                                         int output_channel_count, const float* input,
                                         float* output, size_t sample_count);
/* Replaces `config.read_backing` by a reader that writes `sample_count` interleaved pairs (left,
 * right) at 48 kHz. It gets `config.user_data`, and may be asked for a range twice. NULL undoes it.
 */
void cuckoo_set_stereo_backing(CuckooClient* client, CuckooBackingReader read_backing);
/* Call before the first block and whenever the audio route changes. `input_ms` runs from a block's
 * first sample at the microphone to its callback, and `output_ms` from the callback to its first
 * sample at the speaker. Each is in [0, 500]. An error in their sum shifts this singer's voice. */
CuckooResult cuckoo_set_device_latency(CuckooClient* client, double input_ms, double output_ms);
/* A muted microphone sends and saves nothing. Sending resumes with the sound that reaches it after
 * the unmute, so `input_ms` later. */
void cuckoo_set_muted(CuckooClient* client, bool is_muted);
/* The backing track's position in the first sample of the newest output block, which sounds
 * `output_ms` after its callback. A dropout holds the position. -1 while no song plays. */
int64_t cuckoo_get_backing_position(const CuckooClient* client);

typedef enum CuckooCommand {
  CUCKOO_COMMAND_PLAY = 1,
  CUCKOO_COMMAND_PAUSE = 2,
  CUCKOO_COMMAND_SEEK = 3, /* `argument` is the position, which is rounded down to 20 ms. */
  CUCKOO_COMMAND_STOP = 4,
  CUCKOO_COMMAND_SET_READY = 10, /* `argument` is 1 if this member has the song's track, else 0. */
  /* cuckoo_send_command() refuses these. */
  CUCKOO_COMMAND_NONE = 0,
  CUCKOO_COMMAND_JOIN = 5,
  CUCKOO_COMMAND_LEAVE = 6,
  CUCKOO_COMMAND_REMOVE = 7,
  CUCKOO_COMMAND_CLOSE = 8,
  CUCKOO_COMMAND_SET_SONG = 9,
  CUCKOO_COMMAND_SET_MUTED = 11,
  CUCKOO_COMMAND_SET_GAIN = 12
} CuckooCommand;

/* Blocks until the room has applied or rejected the command, or for several seconds. */
CuckooResult cuckoo_send_command(CuckooClient* client, CuckooCommand command, int64_t argument);
/* The next four functions send a command in the same way. */

/* Only while the room is stopped. The take ends after `sample_count` samples, rounded up to 20 ms;
 * with 0 it ends only by CUCKOO_COMMAND_STOP. */
CuckooResult cuckoo_set_song(CuckooClient* client, const char* song_id, const char* track_hash,
                             int64_t sample_count);
/* `user_id` is NULL for this member; naming another requires a host. `gain_db` is in [-40, 12]. */
CuckooResult cuckoo_set_member_gain(CuckooClient* client, const char* user_id, float gain_db);
/* Unlike cuckoo_set_muted(), every member sees it. `user_id` is as above. */
CuckooResult cuckoo_set_member_muted(CuckooClient* client, const char* user_id, bool is_muted);
/* Requires a host. Frees the user's seat and revokes the user's tickets. */
CuckooResult cuckoo_remove_member(CuckooClient* client, const char* user_id);

typedef enum CuckooEventType {
  /* The room's state was replaced: at the first join, and after events were missed. */
  CUCKOO_EVENT_JOINED,
  /* Every member receives these in the same order. */
  CUCKOO_EVENT_COMMAND,
  /* The last event, once every frame of this client is saved or given up. `result` is CUCKOO_OK
   * only if none was given up. Any other also sets the error message. */
  CUCKOO_EVENT_ENDED,
  /* With the result CUCKOO_DATA_LOSS, a take lacks this singer's voice and stays incomplete: no
   * audio was processed for 1 s while unmuted, or the library had to drop frames. Otherwise the
   * device's real sample rate cannot be followed, so the voice has gaps or is off the beat. It sets
   * the error message. The session goes on, and ends with such an error in place of CUCKOO_OK. */
  CUCKOO_EVENT_DEVICE_ERROR,
  /* Follows the CUCKOO_EVENT_COMMAND with this `sequence` if that play, pause, seek, stop or close
   * had taken effect before this member heard of it. After a play or seek, `position_entered` is
   * the room's position by then, at which this member joins in; otherwise it is 0. */
  CUCKOO_EVENT_LATE_COMMAND,
  /* The spool cannot write the current take, so a kill would lose its unsaved frames. It comes at
   * most once per take, at its start or when writes begin to fail, and sets the error message. The
   * session goes on. With the result CUCKOO_NOT_FOUND, the servers do not find a take instead: its
   * frames are kept and their upload is repeated, so CUCKOO_EVENT_ENDED may not follow. */
  CUCKOO_EVENT_SPOOL_ERROR,
  /* Follows the CUCKOO_EVENT_COMMAND with this `sequence` if the room has lost its clock. That
   * mute, unmute, removal or leave does not apply to what `user_id` may still be singing offline,
   * so those frames can reach the take. */
  CUCKOO_EVENT_CAPTURE_POSITION_UNKNOWN
} CuckooEventType;

typedef struct CuckooEvent {
  CuckooEventType type;
  CuckooResult result;
  uint32_t sequence;
  CuckooCommand command;
  /* Play, pause, seek and stop are announced up to 1 s before they take effect here. */
  int64_t position_left;
  int64_t position_entered;
  char user_id[CUCKOO_MAX_TEXT_BYTES + 1]; /* The member whom the command concerns. */
} CuckooEvent;

/* Returns false if no event arrives within `timeout_ms`, which may be 0. A backlog of 1,024 events
 * is replaced by one CUCKOO_EVENT_JOINED. */
bool cuckoo_wait_for_event(CuckooClient* client, CuckooEvent* event, int timeout_ms);

typedef struct CuckooMember {
  char user_id[CUCKOO_MAX_TEXT_BYTES + 1];
  char name[CUCKOO_MAX_TEXT_BYTES + 1];
  bool is_singer;
  bool is_muted; /* By the room, not by cuckoo_set_muted(). */
  bool is_ready;
  float gain_db;
} CuckooMember;

typedef struct CuckooStatus {
  /* The room, once its announced commands have taken effect. */
  bool is_playing;
  char take_id[32]; /* Empty while stopped. */
  char song_id[CUCKOO_MAX_TEXT_BYTES + 1];
  char track_hash[CUCKOO_MAX_TEXT_BYTES + 1];
  size_t member_count;
  CuckooMember members[8];

  /* The link. */
  bool is_connected; /* The mixer answered within the last second. */
  double round_trip_ms;
  double lead_ms;          /* The time allowed for the uplink. */
  double playout_delay_ms; /* The room's deadline plus the time allowed for the downlink. */
  int drift_ppm;           /* Of a singer's device against the room clock. */
  uint64_t concealed_frame_count;

  /* This singer's 20 ms frames, over all takes, and those that earlier clients left in the spool.
   */
  uint64_t saved_frame_count;
  uint64_t unsaved_frame_count;
  uint64_t abandoned_frame_count; /* Refused by the servers, or lost from the spool. */
} CuckooStatus;

void cuckoo_get_status(CuckooClient* client, CuckooStatus* status);

typedef struct CuckooLevel {
  char user_id[CUCKOO_MAX_TEXT_BYTES + 1];
  float level_db; /* Of the voice as the mixer receives it, from -127 (silent) to 0 (full scale). */
} CuckooLevel;

/* Writes each member's level, for meters, and returns their count. The first call asks the mixer
 * for levels, 25 times a second and 1.6 kbit/s. Returns 0 while none arrives. */
size_t cuckoo_get_levels(CuckooClient* client, CuckooLevel levels[8]);

typedef struct CuckooDeviceStatus {
  /* The duration of all processed samples, minus the time since the first callback. It is exact to
   * one block. A fast device raises it; a slow one, missed callbacks and stops lower it. */
  double slip_ms;
  /* 20 ms frames after a play or seek that this singer could not sing, because the device's latency
   * exceeded the command's notice. Each makes its take incomplete. */
  uint64_t unplayed_frame_count;
} CuckooDeviceStatus;

void cuckoo_get_device_status(CuckooClient* client, CuckooDeviceStatus* status);
/* Returns "udp", or "tls" while UDP does not reach the mixer. The string is static. */
const char* cuckoo_get_transport(const CuckooClient* client);
/* For metered links: sends and receives each frame once, at about 100 kbit/s each way. On a lossy
 * link that saves a third of the traffic, and about doubles the concealment. Off by default. */
void cuckoo_set_data_saver(CuckooClient* client, bool is_enabled);

/* Measures the sum of a device's two latencies, by playing three chirps within 3.3 s and finding
 * them in the input. It needs no client. */
typedef struct CuckooCalibration CuckooCalibration;

/* The format is that of cuckoo_process_device_audio(). */
CuckooResult cuckoo_create_calibration(int sample_rate_hz, int output_channel_count,
                                       CuckooCalibration** calibration);
/* Call it from each callback, with blocks of any size. It does not allocate, lock or block. `input`
 * may equal `output`. Returns true once the recording is complete, and plays silence from then on.
 */
bool cuckoo_process_calibration_audio(CuckooCalibration* calibration, const float* input,
                                      float* output, size_t sample_count);
/* Analyzes the recording, so not for the audio callback. Returns CUCKOO_UNAVAILABLE until that is
 * complete, CUCKOO_NOT_FOUND if a chirp is not in it within 1000 ms, and CUCKOO_CONFLICT if the
 * chirps' latencies differ by more than 1 ms. */
CuckooResult cuckoo_get_calibrated_latency(const CuckooCalibration* calibration,
                                           double* round_trip_ms);
/* `calibration` may be NULL. */
void cuckoo_destroy_calibration(CuckooCalibration* calibration);

/* NOLINTEND(modernize-use-using) */

#ifdef __cplusplus
}
#endif

#endif
