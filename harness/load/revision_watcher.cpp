#include "harness/load/revision_watcher.h"

#include "harness/history/recorder.h"
#include "harness/load/take_reader.h"

namespace cuckoo::load {
namespace {

constexpr Duration kTakePollInterval = 1s;
/// Lets a poll show that the limit of 30 s was missed.
constexpr Duration kTakePollPeriod = 32s;
constexpr Duration kReadRetryInterval = 500ms;

}  // namespace

const history::TakeHistory* RevisionWatcher::find_take(uint32_t take_number) const {
  const auto take = std::ranges::find(room_.takes, take_number, &history::TakeHistory::number);
  return take == room_.takes.end() ? nullptr : &*take;
}

void RevisionWatcher::find_late_acknowledgements() {
  const auto add_acknowledgement = [this](history::Timestamp time, uint32_t take_number) {
    const history::TakeHistory* take = find_take(take_number);
    if (time < scan_time_) return false;
    if (take != nullptr && time > take->finish_time)
      poll_end_times_[take_number] = get_run_time() + kTakePollPeriod;
    return true;
  };
  for (const history::ClientHistory& client : room_.clients) {
    for (auto save = client.saves.rbegin();
         save != client.saves.rend() && add_acknowledgement(save->time, save->stamp.take_number);) {
      ++save;
    }
    for (const history::DeclarationRecord& declaration : client.declarations) {
      add_acknowledgement(declaration.time, declaration.take_number);
    }
  }
  scan_time_ = history::to_timestamp(get_run_time());
}

Future<bool> RevisionWatcher::poll_take(uint32_t take_number) {
  const Duration send_time = get_run_time();
  api_client::ApiClient api = create_api_client_();
  const TakeId take_id{room_.room_id, take_number};
  const Result<api::Take> take = co_await api.get_take(take_id);
  if (!take) co_return false;
  history::record_newest_revision(room_, take_number, send_time, get_run_time(), take->revision());
  if (take->revision() > find_take(take_number)->content.revision) {
    // Compared with the reads at the end of the run, which also report any failure.
    Result<history::TakeContent> content = co_await read_take(api, take_id, take->revision());
    if (content) history::record_take_read(room_, take_number, std::move(content));
  }
  co_return take->is_complete();
}

Future<> RevisionWatcher::watch_takes() {
  for (;;) {
    find_late_acknowledgements();
    if (is_stopping_ && poll_end_times_.empty()) co_return Unit();
    for (auto entry = poll_end_times_.begin(); entry != poll_end_times_.end();) {
      const bool is_complete = co_await poll_take(entry->first);
      entry = is_complete || get_run_time() > entry->second ? poll_end_times_.erase(entry)
                                                            : std::next(entry);
    }
    co_await scheduler_.sleep_for(kTakePollInterval);
  }
}

Future<> RevisionWatcher::read_revision(uint32_t take_number, uint32_t revision,
                                        Time retry_deadline) {
  const TakeId take_id{room_.room_id, take_number};
  for (;;) {
    const Duration send_time = get_run_time();
    const api_client::ApiClient api = create_api_client_();
    Result<history::TakeContent> content = co_await read_take(api, take_id, revision);
    const bool may_pass =
        content.has_error(ErrorCode::kUnavailable) || content.has_error(ErrorCode::kUnknownOutcome);
    if (!may_pass || scheduler_.now() >= retry_deadline) {
      if (content && revision == 0)
        history::record_newest_revision(room_, take_number, send_time, get_run_time(),
                                        content->revision);
      history::record_take_read(room_, take_number, std::move(content));
      co_return Unit();
    }
    co_await scheduler_.sleep_for(kReadRetryInterval);
  }
}

Future<> RevisionWatcher::read_revisions(uint32_t take_number, Time retry_deadline) {
  for (int read_count = 0; read_count < 2; ++read_count) {
    co_await read_revision(take_number, 0, retry_deadline);
  }
  for (uint32_t revision = 1; revision < find_take(take_number)->content.revision; ++revision) {
    co_await read_revision(take_number, revision, retry_deadline);
  }
  co_return Unit();
}

}  // namespace cuckoo::load
