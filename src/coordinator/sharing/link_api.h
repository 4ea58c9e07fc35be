#pragma once

#include "cluster/node_directory.h"
#include "coordinator/downloads/take_reader.h"
#include "coordinator/http/api_router.h"
#include "coordinator/rooms/member_reader.h"
#include "coordinator/sharing/annotation_queue.h"

namespace cuckoo::coordinator {

/// The routes that create, describe and revoke a take's links.
class LinkApi {
 public:
  LinkApi(Environment environment, const cluster::NodeDirectory& directory,
          const Authenticator& authenticator, store::StoreClient& store, TakeReader& reader,
          MemberReader& member_reader, AnnotationQueue& queue)
      : environment_(environment),
        directory_(directory),
        authenticator_(authenticator),
        store_(store),
        reader_(reader),
        member_reader_(member_reader),
        queue_(queue) {}

  void add_routes(ApiRouter& router);

 private:
  ApiReply create_link(ApiRequest request);
  ApiReply describe_link(ApiRequest request);
  ApiReply revoke_links(ApiRequest request);

  Environment environment_;
  const cluster::NodeDirectory& directory_;
  const Authenticator& authenticator_;
  store::StoreClient& store_;
  TakeReader& reader_;
  MemberReader& member_reader_;
  AnnotationQueue& queue_;
};

}  // namespace cuckoo::coordinator
