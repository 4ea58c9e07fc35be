#pragma once

#include <fmt/core.h>

#include "harness/load/fault_injector.h"
#include "protocol/capture.h"
#include "protocol/packet_type.h"
#include "tests/upload/upload_fixture.h"

namespace cuckoo::test {

/// A member who joins, and from then on reaches the cluster only with uploads.
struct UploadingMember {
  uint64_t instance_id = 0;
  std::string ticket;
  std::string upload_token;
  /// Of the take that was recording at the last join.
  std::string capture_proof;
};

class UploadPermissionTest : public UploadFixture {
 protected:
  UploadPermissionTest() : ana(join_room("ana")), segment(start_take()) {}

  template <typename Body>
  Future<Result<Body>> post_request(const std::string& token, http::Request request) {
    return api_client::CoordinatorPool(app, http_client, {access.coordinator_addresses[0]}, token,
                                       0)
        .call_api<Body>(std::move(request));
  }

  UploadingMember join_room(const std::string& user_id, pb::Role role = pb::ROLE_SINGER) {
    return send_join({world.get_random()(), create_ticket(user_id, 100s, role)}, false);
  }

  UploadingMember send_join(UploadingMember member, bool is_resumption) {
    pb::JoinRequest join;
    join.set_is_resumption(is_resumption);
    join.set_instance_id(member.instance_id);
    join.set_protocol_version(protocol::kProtocolVersion);
    const pb::JoinGrant grant = *world.wait_for(post_request<pb::JoinGrant>(
        member.ticket, api_client::make_post_request("/v1/member/join", join)));
    member.upload_token = grant.upload_token();
    if (!grant.capture_proofs().empty()) member.capture_proof = *grant.capture_proofs().rbegin();
    return member;
  }

  static http::Request make_upload_request(const pb::UploadRequest& upload) {
    return {"POST",
            std::string(protocol::kUploadPath),
            {{"content-type", std::string(protocol::kUploadContentType)}},
            upload.SerializeAsString()};
  }

  /// Frames of the first segment.
  pb::UploadRequest make_upload(uint32_t first_index, uint32_t end_index,
                                const std::string& payload = "voice") const {
    pb::UploadRequest upload;
    upload.set_take_number(take_id.number);
    pb::UploadRequest::Run& run = *upload.add_runs();
    run.set_segment(segment.sequence());
    run.set_first_frame_index(first_index);
    for (uint32_t index = first_index; index < end_index; ++index) run.add_payloads(payload);
    return upload;
  }

  pb::UploadRequest make_declaration(const UploadingMember& member, uint32_t frame_count) const {
    pb::UploadRequest upload;
    upload.set_take_number(take_id.number);
    pb::CaptureDeclaration& declaration = *upload.mutable_declaration();
    declaration.set_instance_id(member.instance_id);
    declaration.set_version(1);
    for (uint32_t index = 0; index < frame_count; ++index) {
      protocol::add_declared_frame(declaration, {segment.sequence(), index},
                                   as_byte_span(std::string_view("voice")));
    }
    return upload;
  }

  /// Returns the refused frame indexes as "FIRST-END ...", or the error.
  std::string send_upload(const UploadingMember& member, pb::UploadRequest upload) {
    upload.set_capture_proof(member.capture_proof);
    world.run_for(100ms);
    const auto response = world.wait_for(
        post_request<pb::UploadResponse>(member.upload_token, make_upload_request(upload)));
    if (!response) {
      return fmt::format("{}: {}", api::make_error_response(response.error()).status,
                         response.error().message);
    }
    std::string text;
    for (const pb::FrameRange& range : response->refused_ranges()) {
      text += fmt::format("{}{}-{}", text.empty() ? "" : " ", range.first_frame_index(),
                          range.first_frame_index() + range.frame_count());
    }
    return text;
  }

  pb::UploadResponse list_undeclared_takes(const UploadingMember& member, uint32_t after_number) {
    pb::UploadRequest request;
    request.set_take_number(after_number);
    request.set_lists_undeclared_takes(true);
    return *world.wait_for(
        post_request<pb::UploadResponse>(member.upload_token, make_upload_request(request)));
  }

  /// For positions of the first segment in ana's stem. Returns nothing if the request fails.
  std::optional<uint32_t> count_missing_frames(uint32_t first_index, uint32_t end_index) {
    pb::UploadRequest request;
    request.set_take_number(take_id.number);
    for (uint32_t index = first_index; index < end_index; ++index)
      protocol::append_position(*request.mutable_counted_ranges(), segment.sequence(), index);
    const auto response = world.wait_for(
        post_request<pb::UploadResponse>(ana.upload_token, make_upload_request(request)));
    return response ? std::optional(response->missing_frame_count()) : std::nullopt;
  }

  void jump_wall_clocks(Duration step) {
    for (const load::NodeRef& node : load::list_nodes({})) {
      if (node.role != load::Role::kMixer && node.role != load::Role::kCoordinator) continue;
      ASSERT_TRUE(cluster.apply_fault(
          {.action = workload::FaultAction::kJumpClock, .jump_s = to_seconds(step)}, {node}));
    }
  }

  uint32_t get_frame_index(Tick tick) const { return tick - segment.start_tick(); }

  /// Cuts the mixers off from the stores between the mute's fence and its commit. Returns its tick.
  Tick mute_without_saving_windows() {
    simulation.etcd.set_commit_delay(300ms);
    app.schedule_after(250ms, [this] {
      simulation.network.add_partition({"mixer-0", "mixer-1", "mixer-2"},
                                       {"store-0", "store-1", "store-2"});
    });
    const Tick tick = apply_command(pb::COMMAND_SET_MUTED, "ana", true).tick();
    simulation.etcd.set_commit_delay(0ms);
    return tick;
  }

  api::Take finish_take_after(Duration duration) {
    world.run_for(duration);
    apply_command(pb::COMMAND_STOP);
    return read_finished_take();
  }

  /// How far the frame that a client is capturing can be from the room clock.
  static constexpr uint32_t kSkewFrames = 15;

  const UploadingMember ana;
  const pb::Segment segment;
};

}  // namespace cuckoo::test
