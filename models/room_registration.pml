// When a read may skip the archive, as in src/store/replica/room_registry.h and
// src/archive/state_checker.cpp. scripts/check-models runs the cases below.
//
// One room on four stores, of which three are replicas. Two replicas acknowledge a write, and the
// bucket then gets it. Any store can, any number of times, restart on a disk without the write,
// expire the write, or leave and join the group without copying it. The mixer's registrations
// arrive at any time, or never.
//
//   is_read   Replicas that let a reader skip the bucket have the write.
//
// pass: -E
//
// Planted faults:
// fail "is_read": -E -DNEEDS_ONE_REGISTRATION
// fail "is_read": -E -DIGNORES_TOKEN
// fail "is_read": -E -DSURVIVES_RESTART
// fail "is_read": -E -DSURVIVES_EXPIRY
// fail "is_read": -E -DSURVIVES_MOVE
// fail "is_read": -E -DCOUNTS_FORMER_REPLICA

// Sets of stores are bit masks.
#define BIT(index) (1 << (index))
#define COUNT(mask) (((mask) & 1) + ((mask) >> 1 & 1) + ((mask) >> 2 & 1) + ((mask) >> 3 & 1))
#define REPLICAS (15 - BIT(other_store))

#ifdef NEEDS_ONE_REGISTRATION
#define REQUIRED_COUNT 1
#else
#define REQUIRED_COUNT 2
#endif
#ifdef COUNTS_FORMER_REPLICA
#define COUNTED_STORES registered_stores
#else
#define COUNTED_STORES (registered_stores & REPLICAS)
#endif

byte other_store = 3;
byte valid_tokens = 7;  // Those that the mixer had before the room existed.
byte registered_stores;
byte stores_with_write;
bool is_written;

inline forget_room(index) {
  registered_stores = registered_stores & ~BIT(index);
#ifndef IGNORES_TOKEN
  valid_tokens = valid_tokens & ~BIT(index)
#endif
}

active [4] proctype Store() {
  do
  :: atomic { valid_tokens & BIT(_pid) -> registered_stores = registered_stores | BIT(_pid) }
  :: atomic {  // A restart.
#ifndef SURVIVES_RESTART
       forget_room(_pid);
#endif
       stores_with_write = stores_with_write & ~BIT(_pid)
     }
  :: atomic {  // An expiry.
       stores_with_write & BIT(_pid) ->
#ifndef SURVIVES_EXPIRY
       forget_room(_pid);
#endif
       stores_with_write = stores_with_write & ~BIT(_pid)
     }
  :: atomic {  // A move, which the store that leaves need not notice.
       _pid != other_store ->
#ifndef SURVIVES_MOVE
       forget_room(other_store);
#endif
       other_store = _pid
     }
  :: atomic {  // The write, which this replica misses.
       !is_written && _pid != other_store -> stores_with_write = REPLICAS - BIT(_pid);
       is_written = true
     }
  od
}

active proctype Reader() {
  byte answers;
  bool is_read;
  do
  :: atomic {
       select(answers: 1 .. 15);
       is_read = !is_written || COUNT(answers) < 2 ||
                 COUNT(answers & COUNTED_STORES) < REQUIRED_COUNT || (answers & stores_with_write);
       assert(is_read);
       answers = 0
     }
  od
}
