#include "audio/song_clock/position_map.h"

#include "audio/signal.h"

namespace cuckoo::song_clock {

float Gap::get_gain(double position) const {
  const double distance = std::max(begin - position, position - end);
  return distance >= kFadeSamples ? 1 : audio::get_fade_gain(distance / kFadeSamples);
}

PositionMap::PositionMap(double index, double position) {
  pieces_.fill({index, position});
  gaps_.back().end = position;
}

void PositionMap::set_rate(double index, double rate) {
  append_piece({index, get_position(index), rate});
}

void PositionMap::add_jump(double position, double distance) {
  const double index = get_index(position);
  const double resume_position = position + std::max(distance, 0.0);
  if (distance < 0) append_piece({index, position, 0});
  append_piece({index + std::max(-distance, 0.0), resume_position});
  std::shift_left(gaps_.begin(), gaps_.end(), 1);
  gaps_.back() = {position, resume_position};
}

double PositionMap::get_position(double index) const {
  size_t age = 0;
  while (age + 1 < pieces_.size() && get_piece(age).index > index) ++age;
  const Piece& piece = get_piece(age);
  return piece.position + (index - piece.index) * piece.rate;
}

double PositionMap::get_index(double position) const {
  double end_index = std::numeric_limits<double>::max();
  for (size_t age = 0; age < pieces_.size(); ++age) {
    // A pause is never selected, as the piece after it starts at the same position.
    const Piece& piece = get_piece(age);
    if (piece.position <= position) {
      return std::min(end_index, piece.index + (position - piece.position) / piece.rate);
    }
    end_index = piece.index;
  }
  return end_index;
}

float PositionMap::get_gain(double position) const {
  if (position >= gaps_.back().end + kFadeSamples) return 1;
  float gain = 1;
  for (const Gap& gap : gaps_) gain *= gap.get_gain(position);
  return gain;
}

}  // namespace cuckoo::song_clock
