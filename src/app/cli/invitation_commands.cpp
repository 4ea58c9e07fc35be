#include <unistd.h>

#include "app/cli/api_connection.h"
#include "app/cli/enum_option.h"
#include "app/cli/qr_code.h"
#include "base/log.h"

namespace cuckoo::cli {
namespace {

constexpr uint32_t kMaxInvitationSeconds = 7 * 24h / 1s;

struct InviteOptions {
  std::optional<std::string> room_id;
  std::string origin;
  pb::NewInvitation invitation;
};

Result<std::string> choose_link_origin(const ApiConnection& connection, const std::string& origin) {
  if (origin.empty()) return connection.config.coordinators.front();
  if (const Result<http::Origin> parsed = http::parse_base_url(origin); !parsed)
    return Error{ErrorCode::kInvalidArgument, "--origin: " + parsed.error().message};
  return http::remove_trailing_slashes(origin);
}

Result<RoomId> choose_room(const ApiConnection& connection, const InviteOptions& options) {
  if (options.room_id) return parse_room_id(*options.room_id);
  api::NewRoom settings;
  settings.set_only_hosts_command(true);
  const auto room = connection.loop.run_until_ready(connection.client.create_room(settings));
  if (!room) return room.error();
  return room->room_id();
}

void print_invitation_links(const api::InvitationLinks& result) {
  fmt::print("room {}\n", format_room_id(result.room_id()));
  for (const api::InvitationLinks::Link& link : result.links()) {
    const api::Invitation& invitation = link.invitation();
    const auto code = format_qr_code(link.url(), isatty(STDOUT_FILENO) != 0);
    if (!code) log_warning("{}", code.error().message);
    fmt::print("\nLink for {}s (invitation {}, until {}):\n{}\n{}",
               api::format_enum(invitation.role()), invitation.invitation_id(),
               format_unix_ms(invitation.expires_unix_ms()), link.url(), code ? *code : "");
  }
}

Status invite_to_room(const ApiConnection& connection, const InviteOptions& options) {
  const Result<std::string> origin = choose_link_origin(connection, options.origin);
  if (!origin) return origin.error();
  const Result<RoomId> room_id = choose_room(connection, options);
  if (!room_id) return room_id.error();
  std::vector<pb::Role> roles = {pb::ROLE_HOST, pb::ROLE_SINGER};
  if (options.invitation.has_role()) roles = {options.invitation.role()};
  api::InvitationLinks result;
  result.set_room_id(*room_id);
  for (const pb::Role role : roles) {
    pb::NewInvitation request = options.invitation;
    request.set_role(role);
    const Result<api::Invitation> invitation =
        connection.loop.run_until_ready(connection.client.create_invitation(*room_id, request));
    if (!invitation) return invitation.error();
    api::InvitationLinks::Link& link = *result.add_links();
    *link.mutable_invitation() = *invitation;
    link.set_url(*origin + invitation->page_path());
  }
  const Status status =
      connection.print_reply(make_ready_future(Result(result)), print_invitation_links);
  std::fflush(stdout);
  if (connection.loop.run_until_ready(connection.client.check_room_page())
          .has_error(ErrorCode::kNotFound))
    log_warning("the links do not work until scripts/build-browser has built the browser client");
  if (*origin == connection.config.coordinators.front() && !connection.config.ca_file.empty()) {
    log_info("a browser that does not trust {} warns about the certificate once; continue there",
             connection.config.ca_file.string());
  }
  if (origin->starts_with("http://")) {
    log_warning(
        "browsers give a microphone to an http link only on localhost. For phones, start the "
        "cluster with `cuckoo up --lan`, or pass its https address as --origin");
  }
  return status;
}

void print_invitation_list(const api::InvitationList& list) {
  Table rows = {{"INVITATION", "ROLE", "EXPIRES", "PATH"}};
  for (const api::Invitation& invitation : list.invitations()) {
    rows.push_back({std::to_string(invitation.invitation_id()), api::format_enum(invitation.role()),
                    format_unix_ms(invitation.expires_unix_ms()), invitation.page_path()});
  }
  print_table(rows);
}

void register_invite_command(CLI::App& room, Context& context) {
  CLI::App& command = *room.add_subcommand(
      "invite", "Print links and QR codes with which a host and guests sing from a browser");
  const auto options = std::make_shared<InviteOptions>();
  command.add_option("room", options->room_id,
                     "The room's id (default: a new room, in which only hosts control the song)");
  add_enum_option<pb::Role>(command, "--role", "Default: one link for hosts and one for singers",
                            [options](pb::Role role) { options->invitation.set_role(role); });
  command
      .add_option_function<uint32_t>(
          "--expires-in-s",
          [options](uint32_t seconds) { options->invitation.set_expires_in_s(seconds); },
          "The links' lifetime (default 24 hours)")
      ->check(CLI::Range(1U, kMaxInvitationSeconds));
  command.add_option("--origin", options->origin,
                     "By which guests reach a coordinator (default: the first in client.toml)");
  set_api_action(command, context, [options](const ApiConnection& connection) {
    return invite_to_room(connection, *options);
  });
}

void register_revoke_command(CLI::App& room, Context& context) {
  const auto invitation_id = std::make_shared<uint32_t>();
  const auto revoke_invitation = [invitation_id](const ApiConnection& connection, RoomId room_id) {
    pb::Command command;
    command.set_kind(pb::COMMAND_REVOKE_INVITATION);
    command.set_invitation_id(*invitation_id);
    return connection.print_reply(connection.client.send_command(room_id, command),
                                  [](const auto& /*event*/) { fmt::print("revoked\n"); });
  };
  add_room_id_command(room, context, "revoke",
                      "Revoke an invitation; its guests keep the seats that they have",
                      revoke_invitation)
      .add_option("invitation", *invitation_id, "The invitation's id")
      ->required();
}

}  // namespace

void register_invitation_commands(CLI::App& room_command, Context& context) {
  register_invite_command(room_command, context);
  add_room_id_command(room_command, context, "invitations", "List a room's valid invitations",
                      [](const ApiConnection& connection, RoomId room_id) {
                        return connection.print_reply(connection.client.list_invitations(room_id),
                                                      print_invitation_list);
                      });
  register_revoke_command(room_command, context);
}

}  // namespace cuckoo::cli
