#pragma once

#include "coordinator/test_cluster.h"

namespace cuckoo::coordinator {

class EventFeedTest : public ClusterTest {
 protected:
  EventFeedTest() { start_mixers({800}); }

  Result<api::EventPage> read_events(const std::string& origin, const std::string& cursor) {
    return world.wait_for(
        api_client::ApiClient(app, world.get_random(), *this, {origin}, kTestApiKey)
            .list_events(cursor, 0));
  }
  std::string get_cursor() { return read_events(origins[0], "")->cursor(); }

  void compact_etcd() {
    simulator::KeySpace& key_space = simulation.etcd.get_key_space();
    key_space.compact_history(key_space.get_revision());
  }

  void expect_event_count(const std::string& cursor, int expected_count) {
    for (const std::string& origin : origins) {
      const Result<api::EventPage> page = read_events(origin, cursor);
      ASSERT_TRUE(page) << origin << ": " << page.error().message;
      EXPECT_EQ(page->events_size(), expected_count) << origin;
    }
  }
};

}  // namespace cuckoo::coordinator
