#include "harness/simulator/bucket.h"

namespace cuckoo::simulator {

Bucket::Bucket(Network& network)
    : network_(network),
      process_(network.get_world().create_process("bucket", {})),
      random_(network.get_world().create_random_stream("bucket")) {}

Result<Bucket::Response> Bucket::apply_request(const Request& request) {
  Response response;
  auto object = objects.find(request.key);
  switch (request.kind) {
    case Request::Kind::kPutIfAbsent:
      if (object != objects.end()) return objects::make_existing_object_error(request.key);
      [[fallthrough]];
    case Request::Kind::kPut:
      objects[request.key] = request.content;
      break;
    case Request::Kind::kGet:
      if (object == objects.end()) return objects::make_missing_object_error(request.key);
      if (request.range && request.range->offset >= object->second.size())
        return objects::make_range_error(request.key);
      response.content = request.range
                             ? object->second.substr(request.range->offset, request.range->length)
                             : object->second;
      break;
    case Request::Kind::kList:
      object = objects.lower_bound(std::max(request.key, request.after_key + '\0'));
      for (; object != objects.end() && object->first.starts_with(request.key); ++object) {
        response.page.has_more = response.page.keys.size() == request.limit;
        if (response.page.has_more) break;
        response.page.keys.push_back(object->first);
      }
      break;
    case Request::Kind::kDelete:
      objects.erase(request.key);
      break;
    case Request::Kind::kCheckSettings:
      if (faults.keeps_versions) return Error{ErrorCode::kConflict, "the bucket has versioning"};
      break;
  }
  return response;
}

Future<Result<Bucket::Response>> Bucket::serve_request(Request request) {
  const auto draw = [this](double probability) { return random_.draw_fraction() < probability; };
  ++request_counts[request.kind];
  if (faults.is_down) co_return Error{ErrorCode::kUnavailable, "the bucket is down"};
  if (const Status status = request_hook ? request_hook(request) : Status(); !status)
    co_return status.error();
  if (draw(faults.failure_probability))
    co_return Error{ErrorCode::kUnknownOutcome, "the connection was reset"};
  if (draw(faults.delay_probability))
    co_await process_.sleep_for(Duration(random_.draw_index(faults.max_delay.count())));
  Result<Response> response = apply_request(request);
  if (draw(faults.lost_reply_probability))
    co_return Error{ErrorCode::kUnknownOutcome, "the connection was reset"};
  if (response && !response->content.empty() && draw(faults.corruption_probability))
    response->content[random_.draw_index(response->content.size())] ^= 1;
  co_return response;
}

Future<Result<Bucket::Response>> BucketClient::send_request(Request request) {
  return bucket_.network_.call<Response>(
      process_, &bucket_.process_, Bucket::kTimeout,
      [&bucket = bucket_, request = std::move(request)] { return bucket.serve_request(request); });
}

}  // namespace cuckoo::simulator
