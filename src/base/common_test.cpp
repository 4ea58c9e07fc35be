#include <gtest/gtest.h>

#include <thread>

#include "base/datagram.h"
#include "base/future.h"
#include "base/ids.h"
#include "base/spsc_queue.h"
#include "base/text.h"
#include "base/timeline.h"
#include "base/token_bucket.h"

namespace cuckoo {
namespace {

Future<int> add_when_ready(Future<int> future, std::shared_ptr<int> addend) {
  const int value = co_await future;
  co_return value + *addend;
}

TEST(Future, PassesValuesThroughCoroutines) {
  const Promise<int> promise;
  Future<int> sum = add_when_ready(promise.get_future(), std::make_shared<int>(2));
  EXPECT_FALSE(sum.is_ready());
  promise.resolve(1);
  promise.resolve(10);
  EXPECT_EQ(sum.take_value(), 3);
}

TEST(Future, DestroysWaitingCoroutinesWithThePromise) {
  const auto addend = std::make_shared<int>(2);
  {
    const Promise<int> promise;
    add_when_ready(add_when_ready(promise.get_future(), addend), addend);
    EXPECT_EQ(addend.use_count(), 3);
  }
  EXPECT_EQ(addend.use_count(), 1);
}

TEST(Ids, RoundTripAndRejectMalformedText) {
  const TakeId take_id{0xabc, 7};
  EXPECT_EQ(format_take_id(take_id), "0000000000000abc-7");
  EXPECT_EQ(*parse_take_id("0000000000000abc-7"), take_id);
  for (const char* text :
       {"", "abc-7", "0000000000000abc", "0000000000000abc-", "0000000000000abc--1", "\xEA\x0A"}) {
    EXPECT_TRUE(parse_take_id(text).has_error(ErrorCode::kInvalidArgument)) << text;
  }
}

TEST(SocketAddress, RoundTripsBothFamilies) {
  for (const char* text : {"127.0.0.1:7400", "[::1]:1"}) {
    EXPECT_EQ(format_socket_address(*parse_socket_address(text)), text);
  }
  for (const char* text : {"", "80", "127.0.0.1", "127.0.0.1:65536", "::1:80", "localhost:80"}) {
    EXPECT_FALSE(parse_socket_address(text)) << text;
  }
}

TEST(Text, QuotesControlCharactersAndInvalidUtf8) {
  EXPECT_EQ(quote_text("a\n\"\xEA"), "\"a\\n\\\"\xEF\xBF\xBD\"");
  EXPECT_TRUE(is_valid_utf8("歌"));
  EXPECT_FALSE(is_valid_utf8("\xEA\x0A"));
  EXPECT_FALSE(is_valid_utf8("\xED\xA0\x80"));
}

TEST(Timeline, MapsTicksAcrossABackwardSeek) {
  Timeline timeline;
  timeline.append_segment({100, {2, 500, 2}});
  timeline.append_segment({150, {3, 10, 2}});
  EXPECT_EQ(timeline.get_stamp(99), Stamp());
  EXPECT_EQ(timeline.get_stamp(149), (Stamp{2, 549, 2}));
  EXPECT_EQ(timeline.get_stamp(150), (Stamp{3, 10, 2}));
  EXPECT_LT(timeline.get_stamp(149), timeline.get_stamp(150));
}

TEST(TokenBucket, AllowsTheBurstAndThenTheRate) {
  TokenBucket bucket(10, 3);
  EXPECT_TRUE(bucket.try_consume(Time(), 3));
  EXPECT_FALSE(bucket.try_consume(Time(99ms)));
  EXPECT_TRUE(bucket.try_consume(Time(100ms)));
  EXPECT_FALSE(bucket.try_consume(Time(1h), 4));
}

TEST(SpscQueueThreaded, DeliversInOrder) {
  constexpr int kValueCount = 20000;
  SpscQueue<int> queue(64);
  const std::jthread producer([&] {
    for (int value = 0; value < kValueCount; ++value) {
      while (!queue.try_push(value)) std::this_thread::yield();
    }
  });
  for (int expected = 0; expected < kValueCount; ++expected, queue.pop()) {
    while (queue.get_front() == nullptr) std::this_thread::yield();
    EXPECT_EQ(*queue.get_front(), expected);
  }
}

}  // namespace
}  // namespace cuckoo
