#pragma once

#include <pthread.h>

#include <cstddef>

namespace cuckoo {

/// While it lives, no thread can be created, because the default stack exceeds the address space.
class ThreadRefusal {
 public:
  ThreadRefusal() {
    pthread_getattr_default_np(&attributes_);
    pthread_attr_getstacksize(&attributes_, &initial_stack_bytes_);
    set_stack_size(size_t{1} << 60);
  }
  ~ThreadRefusal() {
    set_stack_size(initial_stack_bytes_);
    pthread_attr_destroy(&attributes_);
  }

 private:
  void set_stack_size(size_t byte_count) {
    pthread_attr_setstacksize(&attributes_, byte_count);
    pthread_setattr_default_np(&attributes_);
  }

  pthread_attr_t attributes_{};
  size_t initial_stack_bytes_ = 0;
};

}  // namespace cuckoo
