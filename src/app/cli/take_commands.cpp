#include <CLI/CLI.hpp>

#include "app/cli/api_connection.h"
#include "base/frame.h"
#include "base/text.h"
#include "coordinator/export/export.h"

namespace cuckoo::cli {
namespace {

void print_take_list(const std::vector<api::TakeSummary>& takes) {
  Table rows = {{"TAKE", "STATE", "STARTED"}};
  for (const api::TakeSummary& take : takes) {
    rows.push_back(
        {take.take_id(), api::format_enum(take.state()), format_unix_ms(take.started_unix_ms())});
  }
  print_table(rows);
}

/// Prints nothing for a take without a seek or a pause.
void print_passes(const api::Take& take) {
  const std::vector<exporting::Pass> passes = exporting::list_passes(take);
  if (std::ranges::adjacent_find(passes, {}, &exporting::Pass::member_id) == passes.end()) return;
  Table rows = {{}, {"MEMBER", "SEGMENT", "PASS"}};
  for (const exporting::Pass& pass : passes) {
    rows.push_back(
        {std::to_string(pass.member_id), std::to_string(pass.segment),
         fmt::format("{:.2f}-{:.2f} s", to_seconds(kFrameDuration * pass.first_frame_index),
                     to_seconds(kFrameDuration * pass.end_frame_index))});
  }
  print_table(rows);
}

void print_listeners(const pb::TakeDescription& description) {
  if (description.listeners().empty()) return;
  Table rows = {{}, {"LISTENER", "FRAMES", "ROUND TRIP", "PLAYOUT", "CONCEALED MIXES"}};
  for (const pb::ListenerLink& listener : description.listeners()) {
    const pb::LinkReport& link = listener.link();
    rows.push_back({std::to_string(listener.member_id()), std::to_string(listener.frame_count()),
                    fmt::format("{} ms", link.round_trip_us() / 1000),
                    fmt::format("{} ms", link.playout_delay_us() / 1000),
                    std::to_string(link.playout_concealed_frames())});
  }
  print_table(rows);
}

void print_take(const api::Take& take) {
  const pb::TakeDescription& description = take.description();
  Table rows = {{"take", take.take_id()},
                {"state", api::format_enum(take.state())},
                {"started", format_unix_ms(description.started_unix_ms())}};
  if (!description.song().id().empty())
    rows.push_back({"song", quote_text(description.song().id())});
  if (take.state() == api::TAKE_STATE_FINISHED) {
    rows.push_back(
        {"length", fmt::format("{:.2f} s", to_seconds(kFrameDuration * take.frame_count()))});
    rows.push_back({"revision", std::to_string(take.revision())});
    rows.push_back({"complete", take.is_complete() ? "yes" : "no"});
  }
  print_table(rows);
  rows = {{},
          {"MEMBER", "FRAMES", "HOLES", "COMPLETE", "ROUND TRIP", "PLAYOUT", "DRIFT", "CONCEALED",
           "LONGEST GAP", "NAME"}};
  for (const pb::Participant& participant : description.participants()) {
    const auto stem =
        std::ranges::find(take.stems(), participant.member_id(), &api::Stem::member_id);
    const bool has_stem = stem != take.stems().end();
    const pb::LinkReport& link = participant.link();
    const auto format_reported = [&](int64_t value, std::string_view unit) {
      return participant.has_link() ? fmt::format("{} {}", value, unit) : "-";
    };
    rows.push_back({std::to_string(participant.member_id()),
                    has_stem ? std::to_string(stem->frame_count()) : "-",
                    has_stem ? std::to_string(stem->holes_size()) : "-",
                    has_stem ? (participant.is_complete() ? "yes" : "no") : "-",
                    format_reported(link.round_trip_us() / 1000, "ms"),
                    format_reported(link.playout_delay_us() / 1000, "ms"),
                    format_reported(link.drift_ppm(), "ppm"),
                    format_reported(link.concealed_frames(), "frames"),
                    format_reported(link.longest_gap_ms(), "ms"), quote_text(participant.name())});
  }
  print_table(rows);
  print_listeners(description);
  for (const api::Stem& stem : take.stems()) {
    if (!stem.has_unverified_timing_from()) continue;
    const api::FramePosition& position = stem.unverified_timing_from();
    uint32_t unverified_count = 0;
    for (const api::FrameRun& run : stem.unverified_timing_ranges())
      unverified_count += run.frame_count();
    fmt::print(
        "member {} may be off the beat from {:.2f} s of segment {}: its latency is unknown in {} "
        "of {} frames\n",
        stem.member_id(), to_seconds(kFrameDuration * position.frame_index()), position.segment(),
        unverified_count, stem.frame_count());
  }
  print_passes(take);
}

void register_link_command(CLI::App& take, Context& context) {
  const auto body = std::make_shared<api::NewLink>();
  const auto create_link = [body](const ApiConnection& connection, TakeId take_id) {
    return connection.print_reply(
        connection.client.create_link(take_id, *body), [&](const auto& link) {
          std::string_view origin = connection.config.coordinators.front();
          if (origin.ends_with('/')) origin.remove_suffix(1);
          fmt::print("{}{}\n", origin, link.share_path());
          if (link.has_edit_path()) fmt::print("{}{}\n", origin, link.edit_path());
        });
  };
  CLI::App& command = add_take_id_command(
      take, context, "link", "Print a link that plays the take in a browser", create_link);
  CLI::Option* expiry = command.add_option_function<uint32_t>(
      "--expires-in-s", [body](uint32_t seconds) { body->set_expires_in_s(seconds); },
      "How long the link is valid (default: 24 hours; at most 30 days)");
  command
      .add_flag_callback(
          "--permanent", [body] { body->set_is_permanent(true); },
          "The link is valid until it is revoked")
      ->excludes(expiry);
  command.add_flag_callback(
      "--mix-only", [body] { body->set_is_limited_to_mix(true); },
      "The link opens the rendition, and no stem");
  command.add_option_function<std::string>(
      "--editor", [body](const std::string& user_id) { body->set_user_id(user_id); },
      "Also print a link with which the singer with this user id can save the mix");
}

/// `link` is a URL with the parameter `token`, or that token.
std::string extract_link_token(std::string_view link) {
  constexpr std::string_view kParameter = "token=";
  if (const size_t offset = link.find(kParameter); offset != std::string_view::npos)
    link.remove_prefix(offset + kParameter.size());
  return std::string(link.substr(0, link.find_first_of("?&#")));
}

void register_link_revocation_command(CLI::App& take, Context& context) {
  const auto body = std::make_shared<api::Revocation>();
  const auto revoke_links = [body](const ApiConnection& connection, TakeId take_id) {
    return connection.print_reply(
        connection.client.revoke_links(take_id, *body), [&](const pb::Empty&) {
          fmt::print("revoked {} of take {}\n", body->revokes_all() ? "all links" : "the link",
                     format_take_id(take_id));
        });
  };
  CLI::App& links =
      *add_take_id_command(take, context, "revoke", "Revoke a take's links", revoke_links)
           .add_option_group("Links")
           ->require_option(1);
  links.add_option_function<std::string>(
      "--link", [body](const std::string& link) { body->set_token(extract_link_token(link)); },
      "The URL or token of the link to revoke");
  links.add_flag_callback(
      "--all", [body] { body->set_revokes_all(true); }, "Revoke every link that exists now");
}

Status erase_user_data(const ApiConnection& connection, const std::string& user_id) {
  const auto erasure = connection.loop.run_until_ready(connection.client.erase_user(user_id));
  if (erasure && !erasure->is_complete()) {
    std::string message = fmt::format(
        "erased the user from {} takes, but the erasure is incomplete. Run this again until none "
        "of "
        "these remains:",
        erasure->erased_take_count());
    for (const api::RemainingCopy& copy : erasure->remaining_copies())
      message += "\n  " + copy.message();
    return Error{ErrorCode::kConflict, message};
  }
  return connection.print_reply(make_ready_future(erasure), [](const api::Erasure& result) {
    fmt::print("erased the user from {} takes\n", result.erased_take_count());
  });
}

void register_user_commands(CLI::App& app, Context& context) {
  CLI::App& user =
      *app.add_subcommand("user", "List or erase a user's takes")->require_subcommand(1);
  const auto user_id = std::make_shared<std::string>();
  CLI::App& takes = *user.add_subcommand("takes", "List the user's finished takes, newest first");
  CLI::App& erase = *user.add_subcommand(
      "erase", "Remove the user's audio and name from every take; other singers' stems stay");
  for (CLI::App* command : {&takes, &erase}) {
    command->add_option("user", *user_id, "The app's user id")->required();
  }
  set_api_action(takes, context, [user_id](const ApiConnection& connection) {
    return connection.print_reply(connection.client.list_user_takes(*user_id), print_take_list);
  });
  set_api_action(erase, context, [user_id](const ApiConnection& connection) {
    return erase_user_data(connection, *user_id);
  });
}

}  // namespace

void register_take_commands(CLI::App& app, Context& context) {
  CLI::App& take =
      *app.add_subcommand("take", "List, export, share and delete takes")->require_subcommand(1);
  const auto list_takes = [](const ApiConnection& connection, RoomId room_id) {
    return connection.print_reply(connection.client.list_room_takes(room_id), print_take_list);
  };
  const auto show_take = [](const ApiConnection& connection, TakeId take_id) {
    return connection.print_reply(connection.client.get_take(take_id), print_take);
  };
  const auto delete_take = [](const ApiConnection& connection, TakeId take_id) {
    return connection.print_reply(connection.client.delete_take(take_id), [&](const pb::Empty&) {
      fmt::print("deleted take {}\n", format_take_id(take_id));
    });
  };
  add_room_id_command(take, context, "list", "List a room's takes, oldest first", list_takes);
  add_take_id_command(take, context, "show", "Show a take's state and singers", show_take);
  register_take_export_command(take, context);
  register_take_render_command(take, context);
  register_link_command(take, context);
  register_link_revocation_command(take, context);
  add_take_id_command(take, context, "delete", "Delete a finished take permanently", delete_take);
  register_user_commands(app, context);
}

}  // namespace cuckoo::cli
