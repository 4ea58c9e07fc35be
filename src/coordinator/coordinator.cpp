#include "coordinator/coordinator.h"

#include <list>

#include "archive/archive.h"
#include "cluster/commit_relay.h"
#include "cluster/etcd_attestation.h"
#include "cluster/keys.h"
#include "cluster/relay.h"
#include "coordinator/downloads/download_api.h"
#include "coordinator/downloads/removal_api.h"
#include "coordinator/downloads/rendition_api.h"
#include "coordinator/downloads/take_api.h"
#include "coordinator/http/cluster_api.h"
#include "coordinator/http/link_target.h"
#include "coordinator/http/request_forwarder.h"
#include "coordinator/index/period_witnesses.h"
#include "coordinator/rooms/invitation_api.h"
#include "coordinator/rooms/room_api.h"
#include "coordinator/sharing/link_api.h"
#include "coordinator/sharing/saved_mix_api.h"
#include "coordinator/sharing/share_page.h"
#include "coordinator/songs/song_api.h"
#include "coordinator/uploads/upload_api.h"
#include "coordinator/webhooks/webhook_sender.h"
#include "web/assets.h"

namespace cuckoo::coordinator {
namespace {

using cluster::WorkClass;

/// Otherwise thousands of ready clients starve the few sockets that lead to etcd and the mixers. A
/// relayed commit waits for about six iterations.
constexpr size_t kMaxRequestsPerLoopIteration = 6;

WorkClass get_work_class(const http::Request& request) {
  if (request.method != "POST") return WorkClass::kSinging;
  if (request.target == "/v1/rooms") return WorkClass::kNewRoom;
  return request.target == "/v1/member/join" || request.target.ends_with("/tickets")
             ? WorkClass::kJoining
             : WorkClass::kSinging;
}

class CoordinatorService final : public Coordinator {
 public:
  CoordinatorService(Environment environment, cluster::NodeDirectory& directory,
                     CoordinatorOptions options)
      : scheduler_(environment.scheduler),
        directory_(directory),
        replicas_(store::create_store_client(environment)),
        bucket_guard_(environment, replicas_->get_catalog(), options.object_store,
                      options.archive.has_value()),
        archive_(options.archive
                     ? archive::create_archiving_client(environment, directory, *replicas_,
                                                        bucket_guard_, *options.archive)
                     : nullptr),
        store_(archive_ ? archive_.get() : replicas_.get()),
        confirmation_(environment, [this] { return witnesses_.ask_witnesses(); }),
        authenticator_(environment.scheduler, options),
        feed_(environment, directory, {.object_store = bucket_guard_.get_store()}),
        barrier_(environment, cluster::kRoomBarrierKey),
        index_(environment, barrier_),
        roster_(environment, directory, index_),
        indexers_(environment, directory, index_, feed_),
        witnesses_(environment, directory, indexers_, *store_, confirmation_),
        locator_(environment.scheduler, index_, indexers_),
        monitor_(environment, directory, index_, indexers_),
        creation_keys_(environment),
        placer_(environment, directory, monitor_, creation_keys_),
        admission_(environment, directory, creation_keys_, placer_),
        recovery_(environment, directory, monitor_, index_, placer_, *store_, confirmation_),
        room_router_(environment, directory, monitor_, locator_, recovery_),
        room_eraser_(environment, index_, feed_, room_router_),
        take_reader_(environment.scheduler, confirmation_, *store_),
        frame_reader_(*store_, take_reader_),
        cluster_api_(environment, directory, monitor_, index_, *store_, roster_,
                     [this] { return is_overloaded(); }),
        room_api_(confirmation_.get_environment(), authenticator_, admission_, room_router_, index_,
                  monitor_, feed_),
        member_reader_(confirmation_.get_environment()),
        invitation_api_(confirmation_.get_environment(), authenticator_, room_api_, member_reader_),
        kept_file_cleaner_(environment.scheduler, directory, take_reader_,
                           bucket_guard_.get_store()),
        take_api_(environment.scheduler, *store_, take_reader_, frame_reader_),
        removal_api_(confirmation_, room_eraser_, *store_, take_reader_, kept_file_cleaner_,
                     bucket_guard_,
                     CdnExpiry(environment, options.cluster_secret, options.cdn_max_age)),
        link_access_(environment.scheduler, take_reader_, options.cdn_max_age),
        link_api_(environment, directory, authenticator_, *store_, take_reader_, member_reader_,
                  annotation_queue_),
        saved_mix_api_(environment.scheduler, directory, *store_, take_reader_, annotation_queue_),
        share_page_(environment.scheduler, authenticator_, link_access_, take_reader_, options),
        render_queue_(environment.scheduler, frame_reader_, std::move(options.render_workers)),
        file_server_(render_queue_),
        download_api_(take_reader_, render_queue_, file_server_),
        rendition_api_(take_reader_, render_queue_, file_server_,
                       bucket_guard_.get_erasable_store(), kept_file_cleaner_),
        song_api_(environment.random, directory, bucket_guard_.get_store(), download_api_,
                  member_reader_),
        upload_api_(environment.scheduler, confirmation_, take_reader_, *store_, room_router_,
                    authenticator_, options.max_overrun),
        api_router_(environment.scheduler, authenticator_, environment.etcd_guard, confirmation_) {
    cluster_api_.add_routes(api_router_);
    room_api_.add_routes(api_router_);
    invitation_api_.add_routes(api_router_);
    take_api_.add_routes(api_router_);
    removal_api_.add_routes(api_router_);
    link_api_.add_routes(api_router_);
    saved_mix_api_.add_routes(api_router_);
    share_page_.add_routes(api_router_);
    api_router_.set_link_server(std::bind_front(&LinkAccess::serve_request, &link_access_));
    download_api_.add_routes(api_router_);
    rendition_api_.add_routes(api_router_);
    song_api_.add_routes(api_router_);
    upload_api_.add_routes(api_router_);
    for (WebhookEndpoint& endpoint : options.webhooks)
      webhook_senders_.emplace_back(confirmation_, directory, feed_, std::move(endpoint));
    cluster::serve_relay_requests(environment, directory);
    api_router_.set_forwarder([this](const http::Request& request) -> std::optional<ApiReply> {
      if (!indexers_.is_delegating()) return std::nullopt;
      return forward_request(indexers_, request);
    });
    serve_forwarded_requests(indexers_, std::bind_front(&CoordinatorService::handle_request, this));
    cluster::serve_relayed_commits(confirmation_.get_environment(), directory,
                                   [this] { return confirmation_.confirm_etcd().is_ready(); });
    cluster::renew_attestation(confirmation_, directory.get_self().rpc_address(),
                               [this] { return !indexers_.is_delegating(); });
  }

  Future<http::Response> handle_request(http::Request request) override {
    const WorkClass work_class = get_work_class(request);
    // A request of the first class can be a leave, for whose answer a closing page does not wait.
    Future<Status> permit = limiter_.start_request(
        work_class, work_class == WorkClass::kSinging ? nullptr : request.is_abandoned);
    const Status status = co_await permit;
    if (status) scheduler_.schedule_after(0s, [this] { limiter_.finish_request(); });
    Future<http::Response> reply =
        status ? dispatch_request(std::move(request))
               : make_ready_future(api::make_error_response(status.error()));
    http::Response response = co_await reply;
    response.headers.try_emplace("cache-control", "no-store");
    response.headers["x-content-type-options"] = "nosniff";
    co_return std::move(response);
  }

  [[nodiscard]] bool is_ready() const override {
    if (!directory_.is_connected()) return false;
    if (indexers_.is_delegating()) return indexers_.have_indexers_started() && monitor_.is_loaded();
    return index_.is_loaded() && feed_.is_loaded() && !barrier_.is_behind() && !feed_.is_behind();
  }

  Future<> drain() override {
    if (indexers_.is_delegating()) return make_ready_future(Unit());
    directory_.mark_draining();
    return indexers_.await_successors();
  }

  void collect_metrics(Metrics& metrics) const override {
    api_router_.collect_metrics(metrics);
    file_server_.collect_metrics(metrics);
    for (const WebhookSender& sender : webhook_senders_) sender.collect_metrics(metrics);
    archive::collect_metrics(
        archive_ ? archive_->get_archive_status()
                 : archive::ArchiveStatus{.is_unavailable = !bucket_guard_.is_usable()},
        metrics);
    const auto unreachable_count = std::ranges::count_if(
        monitor_.get_mixers(), [](const auto& entry) { return !entry.second->load; });
    metrics.push_back({"cuckoo_coordinator_indexer", "1 if this coordinator keeps the room index",
                       static_cast<double>(index_.is_loaded())});
    metrics.push_back({"cuckoo_coordinator_rooms", "Room records in etcd; 0 except on an indexer",
                       static_cast<double>(index_.get_rooms().size())});
    metrics.push_back({"cuckoo_coordinator_unreachable_mixers",
                       "Registered mixers that did not answer the last poll",
                       static_cast<double>(unreachable_count)});
    metrics.push_back({"cuckoo_coordinator_overloaded", "1 while requests are being shed",
                       static_cast<double>(is_overloaded())});
    metrics.push_back({"cuckoo_coordinator_recovered_rooms_total",
                       "Rooms placed again after losing all their mixers",
                       static_cast<double>(recovery_.get_recovered_count())});
  }

 private:
  [[nodiscard]] bool is_overloaded() const {
    return limiter_.is_overloaded() || room_router_.is_overloaded();
  }

  Future<http::Response> serve_asset(web::Asset asset, std::string target) {
    // Apart from the share page's preview tags, the pages hold no data: they send the API key or a
    // link's token with each API request.
    http::Response response{.headers = {{"content-type", std::string(asset.content_type)},
                                        {"content-security-policy", "frame-ancestors 'none'"},
                                        {"referrer-policy", "no-referrer"}},
                            .body = std::string(asset.body)};
    if (target.starts_with("/share?")) response.body = co_await share_page_.render_page(target);
    co_return response;
  }

  Future<http::Response> dispatch_request(http::Request request) {
    const std::string path = request.target.substr(0, request.target.find('?'));
    const auto asset = web::find_asset(path);
    if (has_link_token(request.target)) {
      request.target =
          remove_tracking_parameters(request.target, asset ? std::vector<std::string>{"take"}
                                                           : api_router_.list_query_names(path));
    }
    if (asset && (request.method == "GET" || request.method == "HEAD"))
      return serve_asset(*asset, request.target);
    Result<api::Target> target = api::parse_target(request.target);
    if (!target) return make_ready_future(api::make_error_response(target.error()));
    return api_router_.handle_request(std::move(request), std::move(*target));
  }

  Scheduler& scheduler_;
  cluster::RequestLimiter limiter_{scheduler_, kMaxRequestsPerLoopIteration};
  cluster::NodeDirectory& directory_;
  std::unique_ptr<store::StoreClient> replicas_;
  archive::ArchiveGuard bucket_guard_;
  std::unique_ptr<archive::ArchivingClient> archive_;
  store::StoreClient* store_;
  cluster::EtcdConfirmation confirmation_;
  Authenticator authenticator_;
  EventFeed feed_;
  IndexBarrier barrier_;
  RoomIndex index_;
  NodeRoster roster_;
  IndexerClient indexers_;
  PeriodWitnesses witnesses_;
  RoomLocator locator_;
  MixerMonitor monitor_;
  CreationKeys creation_keys_;
  RoomPlacer placer_;
  RoomAdmission admission_;
  RoomRecovery recovery_;
  RoomRouter room_router_;
  RoomEraser room_eraser_;
  TakeReader take_reader_;
  FrameReader frame_reader_;
  ClusterApi cluster_api_;
  RoomApi room_api_;
  MemberReader member_reader_;
  InvitationApi invitation_api_;
  KeptFileCleaner kept_file_cleaner_;
  TakeApi take_api_;
  RemovalApi removal_api_;
  AnnotationQueue annotation_queue_;
  LinkAccess link_access_;
  LinkApi link_api_;
  SavedMixApi saved_mix_api_;
  SharePage share_page_;
  RenderQueue render_queue_;
  FileServer file_server_;
  DownloadApi download_api_;
  RenditionApi rendition_api_;
  SongApi song_api_;
  UploadApi upload_api_;
  ApiRouter api_router_;
  std::list<WebhookSender> webhook_senders_;
};

}  // namespace

std::unique_ptr<Coordinator> create_coordinator(Environment environment,
                                                cluster::NodeDirectory& directory,
                                                CoordinatorOptions options) {
  return std::make_unique<CoordinatorService>(environment, directory, std::move(options));
}

}  // namespace cuckoo::coordinator
