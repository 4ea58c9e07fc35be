#include "etcd/membership.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace cuckoo::etcd {
namespace {

using nlohmann::json;

struct Member {
  std::string id;
  /// Empty until the member has started.
  std::string name;
  std::vector<std::string> peer_urls;
  std::vector<std::string> client_urls;
  bool is_learner = false;
};

Future<Result<std::vector<Member>>> call_member_api(Gateway& gateway, std::string action,
                                                    json body) {
  const Result<json> reply = co_await gateway.call("/v3/cluster/member/" + action, std::move(body),
                                                   Gateway::Idempotency::kIdempotent);
  if (!reply) co_return reply.error();
  std::vector<Member> members;
  for (const json& member : reply->value("members", json::array())) {
    members.push_back({member.value("ID", ""), member.value("name", ""),
                       member.value("peerURLs", std::vector<std::string>()),
                       member.value("clientURLs", std::vector<std::string>()),
                       member.value("isLearner", false)});
  }
  co_return members;
}

std::string format_initial_cluster(const std::vector<Member>& members, const std::string& name) {
  std::vector<std::string> entries;
  for (const Member& member : members) {
    for (const std::string& url : member.peer_urls) {
      entries.push_back((member.name.empty() ? name : member.name) + "=" + url);
    }
  }
  return fmt::to_string(fmt::join(entries, ","));
}

/// Takes the next step that the member list calls for. Fails until no step is left.
Future<Result<Learner>> advance_replacement(Gateway& gateway, http::Client& client,
                                            std::string name, std::string peer_url) {
  json body = json::object();
  const auto members = co_await call_member_api(gateway, "list", body);
  if (!members) co_return members.error();
  for (const Member& member : *members) {
    const bool has_url = std::ranges::count(member.peer_urls, peer_url) != 0;
    if (!member.name.empty() && has_url != (member.name == name)) {
      co_return Error{ErrorCode::kConflict,
                      fmt::format("the name and peer URL disagree with etcd member {} at {}",
                                  member.name, fmt::join(member.peer_urls, ","))};
    }
    if (!has_url) continue;
    if (member.is_learner && member.name.empty()) {
      co_return Learner{member.id, format_initial_cluster(*members, name)};
    }
    for (const std::string& url : member.client_urls) {
      const http::Request request{.target = "/version"};
      const Result<http::Response> response = co_await client.send_request(url, request, 1s);
      if (response) co_return Error{ErrorCode::kConflict, "the etcd member still runs at " + url};
    }
    body["ID"] = member.id;
  }
  const std::string action = body.empty() ? "add" : "remove";
  if (body.empty()) body = {{"peerURLs", json::array({peer_url})}, {"isLearner", true}};
  const auto result = co_await call_member_api(gateway, action, body);
  co_return result ? Error{ErrorCode::kUnavailable, "the membership change is incomplete"}
                   : result.error();
}

}  // namespace

Future<Result<Learner>> replace_with_learner(Scheduler& scheduler, Gateway& gateway,
                                             http::Client& client, std::string name,
                                             std::string peer_url, Time deadline) {
  while (true) {
    Result<Learner> learner = co_await advance_replacement(gateway, client, name, peer_url);
    if (learner || learner.has_error(ErrorCode::kConflict) || scheduler.now() > deadline) {
      co_return learner;
    }
    co_await scheduler.sleep_for(100ms);
  }
}

Future<Status> promote_learner(Gateway& gateway, Learner learner) {
  json body = json::object();
  auto members = co_await call_member_api(gateway, "list", body);
  const auto is_promoted = [&](const Member& member) {
    return member.id == learner.id && !member.is_learner;
  };
  body["ID"] = learner.id;
  if (members && std::ranges::none_of(*members, is_promoted)) {
    members = co_await call_member_api(gateway, "promote", body);
  }
  co_return members ? Status() : members.error();
}

}  // namespace cuckoo::etcd
