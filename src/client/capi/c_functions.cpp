#include <fmt/core.h>
#include <openssl/crypto.h>

#include "base/http/http.h"
#include "base/log_handler.h"
#include "base/text.h"
#include "client/capi/library_log.h"
#include "client/capi/threaded_client.h"
#include "client/loopback_calibration.h"
#include "client/spool_directory/spool_upload.h"
#include "protocol/room_state.h"

struct CuckooClient final : cuckoo::capi::ThreadedClient {
  using ThreadedClient::ThreadedClient;
};

struct CuckooCalibration final : cuckoo::client::LoopbackCalibration {
  using LoopbackCalibration::LoopbackCalibration;
};

namespace {

using namespace cuckoo;

static_assert(CUCKOO_SAMPLE_RATE == kSampleRate);
static_assert(CUCKOO_MAX_BLOCK_SAMPLES == client::kMaxBlockSamples);

thread_local std::string error_message;

// spdlog's default logger belongs to the app, and can block.
[[gnu::constructor]] void install_log_handler() { set_log_handler(capi::queue_log_message); }

// Clients and uploads go on using OpenSSL during exit(). Only its first initialization takes this.
[[gnu::constructor]] void disable_openssl_cleanup() {
  OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
}

CuckooResult report_status(const Status& status) {
  if (!status) error_message = status.error().message;
  return capi::get_result_code(status);
}

Error make_argument_error(std::string message) {
  return {ErrorCode::kInvalidArgument, std::move(message)};
}

Status validate_ticket(const CuckooConfig& config) {
  const std::string_view ticket = config.ticket != nullptr ? config.ticket : "";
  if (ticket.empty() ||
      !std::ranges::all_of(ticket, [](unsigned char c) { return std::isgraph(c); })) {
    return make_argument_error(
        "config.ticket is empty or contains whitespace or control characters");
  }
  return {};
}

Status validate_coordinators(const CuckooConfig& config) {
  if (config.coordinators == nullptr || config.coordinator_count == 0) {
    return make_argument_error("config.coordinators is empty");
  }
  for (size_t index = 0; index < config.coordinator_count; ++index) {
    const std::string_view origin =
        config.coordinators[index] != nullptr ? config.coordinators[index] : "";
    if (!http::parse_base_url(origin)) {
      return make_argument_error(fmt::format(
          "config.coordinators[{}] is not of the form http[s]://HOST[:PORT][/PATH]", index));
    }
  }
  return {};
}

Status validate_spool_directory(const char* spool_directory) {
  if (spool_directory != nullptr && *spool_directory != '\0') return {};
  return make_argument_error("spool_directory is empty");
}

Status create_client(const CuckooConfig& config, const char* spool_directory,
                     CuckooClient** client) try {
  if (Status status = validate_ticket(config); !status) return status;
  if (Status status = validate_coordinators(config); !status) return status;
  auto created = std::make_unique<CuckooClient>(config);
  Status status = created->start_joining(config, spool_directory);
  if (status) *client = created.release();
  return status;
} catch (const std::exception& error) {
  return Error{ErrorCode::kInternal, error.what()};
}

bool is_valid_latency(double milliseconds) {
  return milliseconds >= 0 && milliseconds <= to_milliseconds(client::kMaxDeviceLatency);
}

CuckooResult send_member_command(CuckooClient* client, pb::CommandKind kind, const char* user_id,
                                 pb::Command request) {
  // The room reads an empty user_id as the sender's.
  if (user_id != nullptr ? *user_id == '\0' : kind == pb::COMMAND_REMOVE)
    return report_status(make_argument_error("user_id is empty"));
  if (user_id != nullptr && !is_valid_utf8(user_id))
    return report_status(make_argument_error("user_id is not valid UTF-8"));
  request.set_kind(kind);
  if (user_id != nullptr) request.set_user_id(user_id);
  return report_status(client->send_command(request));
}

}  // namespace

const char* cuckoo_get_error_message() { return error_message.c_str(); }

CuckooResult cuckoo_create_client(const CuckooConfig* config, CuckooClient** client) {
  *client = nullptr;
  return report_status(create_client(*config, nullptr, client));
}

CuckooResult cuckoo_create_spooled_client(const CuckooConfig* config, const char* spool_directory,
                                          CuckooClient** client) {
  *client = nullptr;
  const Status status = validate_spool_directory(spool_directory);
  return report_status(status ? create_client(*config, spool_directory, client) : status);
}

CuckooResult cuckoo_upload_spool(const CuckooConfig* config, const char* spool_directory,
                                 int timeout_ms, CuckooUploadStatus* status) try {
  if (status != nullptr) *status = {};
  for (const Status& validity :
       {validate_coordinators(*config), validate_spool_directory(spool_directory)}) {
    if (!validity) return report_status(validity);
  }
  const Result<spool::SpoolStatus> result = spool::upload_spool_directory(
      {.coordinators = {config->coordinators, config->coordinators + config->coordinator_count},
       .ca_file = config->ca_file != nullptr ? config->ca_file : "",
       .directory = spool_directory,
       .timeout = timeout_ms * 1ms});
  if (!result) return report_status(result.error());
  if (status != nullptr)
    *status = {result->totals.saved_count, result->unsaved_count, result->totals.abandoned_count};
  return report_status(spool::get_upload_outcome(*result));
} catch (const std::exception& error) {
  return report_status(Error{ErrorCode::kInternal, error.what()});
}

void cuckoo_leave_room(CuckooClient* client) { client->leave_room(); }

void cuckoo_destroy_client(CuckooClient* client) { delete client; }

CuckooResult cuckoo_process_audio(CuckooClient* client, const float* input, float* output,
                                  size_t sample_count) {
  return cuckoo_process_device_audio(client, kSampleRate, 1, input, output, sample_count);
}

CuckooResult cuckoo_process_device_audio(CuckooClient* client, int sample_rate_hz,
                                         int output_channel_count, const float* input,
                                         float* output, size_t sample_count) {
  static constexpr std::array<float, CUCKOO_MAX_BLOCK_SAMPLES> kSilence{};
  if (!client::is_supported_format(sample_rate_hz, output_channel_count))
    return CUCKOO_INVALID_ARGUMENT;
  if (sample_count > kSilence.size() || output == nullptr) return CUCKOO_INVALID_ARGUMENT;
  if (sample_count == 0) return CUCKOO_OK;
  client->process_audio(sample_rate_hz, {input != nullptr ? input : kSilence.data(), sample_count},
                        {output, sample_count * output_channel_count});
  return CUCKOO_OK;
}

void cuckoo_set_stereo_backing(CuckooClient* client, CuckooBackingReader read_backing) {
  client->set_stereo_backing(read_backing);
}

CuckooResult cuckoo_set_device_latency(CuckooClient* client, double input_ms, double output_ms) {
  if (!is_valid_latency(input_ms) || !is_valid_latency(output_ms)) return CUCKOO_INVALID_ARGUMENT;
  client->set_device_latency(static_cast<float>(input_ms), static_cast<float>(output_ms));
  return CUCKOO_OK;
}

void cuckoo_set_muted(CuckooClient* client, bool is_muted) { client->set_muted(is_muted); }

int64_t cuckoo_get_backing_position(const CuckooClient* client) {
  return client->get_backing_position();
}

CuckooResult cuckoo_send_command(CuckooClient* client, CuckooCommand command, int64_t argument) {
  pb::Command request;
  if (command == CUCKOO_COMMAND_SEEK) {
    if (argument < 0 || argument / kFrameSamples > protocol::kMaxFrameIndex) {
      return report_status(
          make_argument_error(fmt::format("position {} is not within 0 to 4 hours", argument)));
    }
    request.set_frame_index(argument / kFrameSamples);
  } else if (command == CUCKOO_COMMAND_SET_READY) {
    request.set_flag(argument != 0);
  } else if (command < CUCKOO_COMMAND_PLAY || command > CUCKOO_COMMAND_STOP) {
    return report_status(make_argument_error(fmt::format(
        "command {} cannot be sent by cuckoo_send_command", static_cast<int>(command))));
  }
  request.set_kind(static_cast<pb::CommandKind>(command));
  return report_status(client->send_command(request));
}

CuckooResult cuckoo_set_song(CuckooClient* client, const char* song_id, const char* track_hash,
                             int64_t sample_count) {
  if (sample_count < 0 || sample_count > int64_t{protocol::kMaxFrameIndex} * kFrameSamples) {
    return report_status(make_argument_error(
        fmt::format("sample_count {} is not within 0 to 4 hours", sample_count)));
  }
  if (!is_valid_utf8(song_id) || !is_valid_utf8(track_hash))
    return report_status(make_argument_error("song_id or track_hash is not valid UTF-8"));
  pb::Command request;
  request.set_kind(pb::COMMAND_SET_SONG);
  request.mutable_song()->set_id(song_id);
  request.mutable_song()->set_track_hash(track_hash);
  request.mutable_song()->set_frame_count((sample_count + kFrameSamples - 1) / kFrameSamples);
  return report_status(client->send_command(request));
}

CuckooResult cuckoo_set_member_gain(CuckooClient* client, const char* user_id, float gain_db) {
  // The room checks the range, but JSON has no representation of NaN or infinity.
  if (!std::isfinite(gain_db))
    return report_status(make_argument_error(fmt::format("gain_db is {}", gain_db)));
  pb::Command request;
  request.set_gain_db(gain_db);
  return send_member_command(client, pb::COMMAND_SET_GAIN, user_id, request);
}

CuckooResult cuckoo_set_member_muted(CuckooClient* client, const char* user_id, bool is_muted) {
  pb::Command request;
  request.set_flag(is_muted);
  return send_member_command(client, pb::COMMAND_SET_MUTED, user_id, request);
}

CuckooResult cuckoo_remove_member(CuckooClient* client, const char* user_id) {
  return send_member_command(client, pb::COMMAND_REMOVE, user_id, {});
}

bool cuckoo_wait_for_event(CuckooClient* client, CuckooEvent* event, int timeout_ms) {
  const auto received = client->get_events().wait_for_event(timeout_ms * 1ms);
  if (!received) return false;
  *event = *received;
  if (event->type == CUCKOO_EVENT_ENDED) report_status(*client->get_events().wait_for_end(0s));
  if (event->type == CUCKOO_EVENT_ENDED && event->result != CUCKOO_OK) client->acknowledge_losses();
  if (event->type == CUCKOO_EVENT_DEVICE_ERROR)
    report_status(client->get_events().get_device_status());
  if (event->type == CUCKOO_EVENT_SPOOL_ERROR)
    report_status(client->get_events().get_spool_status());
  return true;
}

const char* cuckoo_get_transport(const CuckooClient* client) {
  return client->get_transport_name();
}

void cuckoo_set_data_saver(CuckooClient* client, bool is_enabled) {
  client->set_data_saver(is_enabled);
}

void cuckoo_get_status(CuckooClient* client, CuckooStatus* status) {
  *status = client->get_status();
}

size_t cuckoo_get_levels(CuckooClient* client, CuckooLevel* levels) {
  const std::vector<CuckooLevel> member_levels = client->get_levels();
  std::ranges::copy(member_levels, levels);
  return member_levels.size();
}

void cuckoo_get_device_status(CuckooClient* client, CuckooDeviceStatus* status) {
  *status = client->get_device_status();
}

CuckooResult cuckoo_create_calibration(int sample_rate_hz, int output_channel_count,
                                       CuckooCalibration** calibration) try {
  *calibration = nullptr;
  if (!client::is_supported_format(sample_rate_hz, output_channel_count)) {
    return report_status(make_argument_error(fmt::format(
        "sample_rate_hz ({}) must be 44100 or 48000, and output_channel_count ({}) 1 or 2",
        sample_rate_hz, output_channel_count)));
  }
  *calibration = new CuckooCalibration(sample_rate_hz, output_channel_count);
  return CUCKOO_OK;
} catch (const std::exception& error) {
  return report_status(Error{ErrorCode::kInternal, error.what()});
}

bool cuckoo_process_calibration_audio(CuckooCalibration* calibration, const float* input,
                                      float* output, size_t sample_count) {
  return calibration->process_block({input, sample_count}, output);
}

CuckooResult cuckoo_get_calibrated_latency(const CuckooCalibration* calibration,
                                           double* round_trip_ms) {
  const Result<Duration> latency = calibration->measure_latency();
  if (!latency) return report_status(latency.error());
  *round_trip_ms = to_milliseconds(*latency);
  return CUCKOO_OK;
}

void cuckoo_destroy_calibration(CuckooCalibration* calibration) { delete calibration; }
