#include "platform/etcd/membership.h"

#include <fmt/format.h>

#include "base/log.h"

namespace cuckoo::etcd {
namespace {

Future<Result<wire::MemberListResponse>> list_members(Client& client) {
  return client.call<wire::MemberListResponse>("Cluster/MemberList", wire::Empty(),
                                               Client::Idempotency::kIdempotent);
}

Future<Result<wire::Empty>> add_learner(Client& client, const std::string& peer_url) {
  wire::MemberAddRequest request;
  request.add_peer_urls(peer_url);
  request.set_is_learner(true);
  return client.call<wire::Empty>("Cluster/MemberAdd", request, Client::Idempotency::kIdempotent);
}

Future<Result<wire::Empty>> change_member(Client& client, const char* method, uint64_t member_id) {
  wire::MemberIdRequest request;
  request.set_id(member_id);
  return client.call<wire::Empty>(method, request, Client::Idempotency::kIdempotent);
}

std::string format_initial_cluster(const wire::MemberListResponse& list, const std::string& name) {
  std::vector<std::string> entries;
  for (const wire::Member& member : list.members()) {
    for (const std::string& url : member.peer_urls()) {
      entries.push_back((member.name().empty() ? name : member.name()) + "=" + url);
    }
  }
  return fmt::to_string(fmt::join(entries, ","));
}

/// Takes the next step that the member list calls for. Fails until no step is left.
Future<Result<Learner>> advance_replacement(Client& client, std::string name,
                                            std::string peer_url) {
  const auto list = co_await list_members(client);
  if (!list) co_return list.error();
  std::optional<uint64_t> old_member_id;
  for (const wire::Member& member : list->members()) {
    const bool has_url = std::ranges::count(member.peer_urls(), peer_url) != 0;
    if (!member.name().empty() && has_url != (member.name() == name)) {
      co_return Error{ErrorCode::kConflict,
                      fmt::format("the name and peer URL disagree with etcd member {} at {}",
                                  member.name(), fmt::join(member.peer_urls(), ","))};
    }
    if (!has_url) continue;
    if (member.is_learner() && member.name().empty()) {
      co_return Learner{member.id(), format_initial_cluster(*list, name)};
    }
    for (const std::string& url : member.client_urls()) {
      const auto status = co_await client.get_member_status(url);
      // Another member may have been restarted at this URL.
      if (status && status->header().member_id() == member.id()) {
        co_return Error{ErrorCode::kConflict, "the etcd member still runs at " + url};
      }
    }
    old_member_id = member.id();
  }
  auto change = old_member_id ? change_member(client, "Cluster/MemberRemove", *old_member_id)
                              : add_learner(client, peer_url);
  const Result<wire::Empty> result = co_await change;
  if (!result && result.error().message.ends_with("unhealthy cluster")) {
    co_return Error{ErrorCode::kUnavailable,
                    "etcd changes its members only once the others have been connected for 5 s; "
                    "start them, or restart each running one with --strict-reconfig-check=false"};
  }
  if (!result) co_return result.error();
  co_return Error{ErrorCode::kUnavailable, "the membership change is incomplete"};
}

}  // namespace

Future<Result<Learner>> replace_with_learner(Scheduler& scheduler, Client& client, std::string name,
                                             std::string peer_url, Time deadline) {
  constexpr Duration kWarningInterval = 10s;
  for (Time warning_time = scheduler.now() + kWarningInterval;;) {
    Result<Learner> learner = co_await advance_replacement(client, name, peer_url);
    if (learner || learner.has_error(ErrorCode::kConflict) || scheduler.now() > deadline) {
      co_return learner;
    }
    if (scheduler.now() >= warning_time) {
      log_warning("still waiting to replace etcd member {}: {}", name, learner.error().message);
      warning_time = scheduler.now() + kWarningInterval;
    }
    co_await scheduler.sleep_for(100ms);
  }
}

Future<Result<std::vector<std::string>>> list_peer_urls(Client& client) {
  const auto list = co_await list_members(client);
  if (!list) co_return list.error();
  std::vector<std::string> urls;
  for (const wire::Member& member : list->members())
    urls.insert(urls.end(), member.peer_urls().begin(), member.peer_urls().end());
  co_return urls;
}

Future<Status> promote_learner(Client& client, Learner learner) {
  const auto list = co_await list_members(client);
  if (!list) co_return list.error();
  for (const wire::Member& member : list->members()) {
    if (member.id() == learner.id && !member.is_learner()) co_return Status();
  }
  const auto result = co_await change_member(client, "Cluster/MemberPromote", learner.id);
  if (!result) co_return result.error();
  co_return Status();
}

}  // namespace cuckoo::etcd
