#pragma once

#include <cstdint>
#include <limits>

namespace cuckoo {

/// A source of random bits, usable with <random> distributions.
class Random {
 public:
  using result_type = uint64_t;

  virtual ~Random() = default;
  virtual uint64_t operator()() = 0;
  static constexpr uint64_t min() { return 0; }
  static constexpr uint64_t max() { return std::numeric_limits<uint64_t>::max(); }

  /// Returns a value in [0, count).
  uint64_t draw_index(uint64_t count) { return (*this)() % count; }
  /// Returns a value in [0, 1).
  double draw_fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
};

/// SplitMix64: reproducible, with eight bytes of state. Not for secrets.
class SeededRandom final : public Random {
 public:
  explicit SeededRandom(uint64_t seed) : state_(seed) {}
  uint64_t operator()() override {
    uint64_t bits = state_ += 0x9e3779b97f4a7c15;
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

 private:
  uint64_t state_;
};

/// The operating system's cryptographic generator.
class SecureRandom final : public Random {
 public:
  uint64_t operator()() override;
};

}  // namespace cuckoo
