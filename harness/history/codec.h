#pragma once

#include <array>
#include <bit>
#include <string>
#include <type_traits>

#include "harness/history/records.h"

// The binary encoding of anything built from numbers, strings, containers and CUCKOO_FIELDS
// structs. See docs/history-format.md.

namespace cuckoo::history {

template <typename T, template <typename...> class Template>
inline constexpr bool kIsInstanceOf = false;
template <template <typename...> class Template, typename... Arguments>
inline constexpr bool kIsInstanceOf<Template<Arguments...>, Template> = true;

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Timestamp>;

template <typename T>
concept ByteString = std::is_same_v<T, std::string> || std::is_same_v<T, std::vector<uint8_t>>;

template <typename T>
concept RecordTable =
    kIsInstanceOf<T, std::deque> && std::is_trivially_copyable_v<typename T::value_type>;

template <Scalar T>
uint64_t convert_to_bits(T value) {
  if constexpr (std::is_same_v<T, Timestamp>) {
    return static_cast<uint64_t>(value.count());
  } else if constexpr (std::is_same_v<T, double>) {
    return std::bit_cast<uint64_t>(value);
  } else {
    return static_cast<uint64_t>(value);
  }
}

template <Scalar T>
void assign_bits(T& value, uint64_t bits) {
  if constexpr (std::is_same_v<T, double>) {
    value = std::bit_cast<double>(bits);
  } else {
    value = static_cast<T>(bits);
  }
}

/// Calls `visit(scalar)` for each column of a table's row.
template <typename Row, typename Visitor>
void for_each_column(Row& row, Visitor visit) {
  for_each_field(row, [&]<typename Field>(Field& field) {
    if constexpr (std::is_same_v<std::remove_const_t<Field>, Stamp>) {
      visit(field.segment);
      visit(field.frame_index);
      visit(field.take_number);
    } else {
      visit(field);
    }
  });
}

/// Predicts that a column changes by as much as it did in the previous row.
struct ColumnPredictor {
  static constexpr size_t kMaxColumns = 20;

  uint64_t value = 0;
  uint64_t step = 0;

  uint64_t encode_residual(uint64_t next) {
    const auto residual = static_cast<int64_t>(next - value - step);
    step = next - value;
    value = next;
    return (static_cast<uint64_t>(residual) << 1) ^ static_cast<uint64_t>(residual >> 63);
  }
  uint64_t decode_residual(uint64_t zigzag) {
    step += (zigzag >> 1) ^ (0 - (zigzag & 1));
    return value += step;
  }
};

class Encoder {
 public:
  template <typename T>
  void write_value(const T& value) {
    if constexpr (Scalar<T>) {
      write_varint(convert_to_bits(value));
    } else if constexpr (std::is_same_v<T, Stamp>) {
      write_value(std::tie(value.segment, value.frame_index, value.take_number));
    } else if constexpr (HasFields<T>) {
      write_value(value.get_fields());
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      std::apply([&](const auto&... parts) { (write_value(parts), ...); }, value);
    } else {
      write_varint(value.size());
      if constexpr (ByteString<T>) {
        bytes_.append(value.begin(), value.end());
      } else if constexpr (RecordTable<T>) {
        write_rows(value);
      } else {
        for (const auto& element : value) write_value(element);
      }
    }
  }

  std::string take_bytes() { return std::move(bytes_); }

 private:
  void write_varint(uint64_t bits) {
    for (; bits >= 0x80; bits >>= 7) bytes_.push_back(static_cast<char>(bits | 0x80));
    bytes_.push_back(static_cast<char>(bits));
  }

  template <typename Row>
  void write_rows(const Table<Row>& rows) {
    std::array<ColumnPredictor, ColumnPredictor::kMaxColumns> predictors;
    std::array<uint64_t, ColumnPredictor::kMaxColumns> residuals{};
    for (const Row& row : rows) {
      uint32_t mask = 0;
      size_t column = 0;
      for_each_column(row, [&](auto scalar) {
        residuals[column] = predictors.at(column).encode_residual(convert_to_bits(scalar));
        mask |= (residuals[column] != 0 ? 1U : 0U) << column;
        ++column;
      });
      write_varint(mask);
      for (; mask != 0; mask &= mask - 1) write_varint(residuals[std::countr_zero(mask)]);
    }
  }

  std::string bytes_;
};

class Decoder {
 public:
  explicit Decoder(std::string_view bytes) : bytes_(bytes) {}

  /// `value`'s containers must be empty.
  template <typename T>
  void read_value(T& value) {
    if constexpr (Scalar<T>) {
      assign_bits(value, read_varint());
    } else if constexpr (std::is_same_v<T, Stamp>) {
      auto parts = std::tie(value.segment, value.frame_index, value.take_number);
      read_value(parts);
    } else if constexpr (HasFields<T>) {
      auto parts = value.get_fields();
      read_value(parts);
    } else if constexpr (requires { std::tuple_size<T>::value; }) {
      std::apply([&](auto&... parts) { (read_value(parts), ...); }, value);
    } else {
      read_container(value);
    }
  }

  [[nodiscard]] bool is_complete() const { return !has_failed_ && bytes_.empty(); }

 private:
  uint64_t read_varint() {
    uint64_t bits = 0;
    for (int shift = 0; shift < 64 && !bytes_.empty(); shift += 7) {
      const auto byte = static_cast<uint8_t>(bytes_.front());
      bytes_.remove_prefix(1);
      bits |= uint64_t{byte & 0x7FU} << shift;
      if (byte < 0x80) return bits;
    }
    has_failed_ = true;
    return 0;
  }

  template <typename T>
  void read_container(T& container) {
    // Every element takes at least one byte, which bounds the memory that bad input can claim.
    uint64_t count = read_varint();
    has_failed_ = has_failed_ || count > bytes_.size();
    if (has_failed_) return;
    if constexpr (ByteString<T>) {
      container.assign(bytes_.begin(), bytes_.begin() + count);
      bytes_.remove_prefix(count);
    } else if constexpr (RecordTable<T>) {
      read_rows(container, count);
    } else if constexpr (kIsInstanceOf<T, std::map>) {
      for (; count > 0 && !has_failed_; --count) {
        typename T::key_type key{};
        read_value(key);
        read_value(container[key]);
      }
    } else {
      for (; count > 0 && !has_failed_; --count) read_value(container.emplace_back());
    }
  }

  template <typename Row>
  void read_rows(Table<Row>& rows, uint64_t row_count) {
    std::array<ColumnPredictor, ColumnPredictor::kMaxColumns> predictors;
    for (; row_count > 0 && !has_failed_; --row_count) {
      const uint64_t mask = read_varint();
      size_t column = 0;
      for_each_column(rows.emplace_back(), [&](auto& scalar) {
        const uint64_t residual = (mask >> column & 1) != 0 ? read_varint() : 0;
        assign_bits(scalar, predictors.at(column++).decode_residual(residual));
      });
    }
  }

  std::string_view bytes_;
  bool has_failed_ = false;
};

template <typename T>
std::string encode_value(const T& value) {
  Encoder encoder;
  encoder.write_value(value);
  return encoder.take_bytes();
}

/// Returns false unless `bytes` is exactly one encoded T.
template <typename T>
[[nodiscard]] bool decode_value(std::string_view bytes, T& value) {
  Decoder decoder(bytes);
  decoder.read_value(value);
  return decoder.is_complete();
}

}  // namespace cuckoo::history
