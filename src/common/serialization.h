// The binary encoding of message bodies.
//
// Numbers, enumerations and times (nanoseconds) are little-endian with their declared width.
// A bool is one byte. A string or vector is a 32-bit count and the elements, an optional is a bool
// and the value if present, and an array or a struct is its elements in order.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/status.h"
#include "common/time.h"

// Lists the serialized members of a struct in wire order. A type with another encoding defines
// these two methods itself.
#define STRIPECACHE_FIELDS(...)                                                              \
  void WriteTo(::stripecache::ByteWriter& writer) const { writer.WriteFields(__VA_ARGS__); } \
  bool ReadFrom(::stripecache::ByteReader& reader) { return reader.ReadFields(__VA_ARGS__); }

// Like STRIPECACHE_FIELDS, but with a 32-bit size before the fields, so that a struct nested in a
// message can gain fields after kAppended.
#define STRIPECACHE_SIZED_FIELDS(...)                                                             \
  void WriteTo(::stripecache::ByteWriter& writer) const { writer.WriteSizedFields(__VA_ARGS__); } \
  bool ReadFrom(::stripecache::ByteReader& reader) { return reader.ReadSizedFields(__VA_ARGS__); }

namespace stripecache {

// In a field list, precedes the fields that a later release added. It has no encoding. If the input
// ends there, they keep their defaults. Valid only where the struct ends its input: in a message
// body, a struct with sized fields, or the last field of either.
struct AppendedFieldsMarker {};
inline constexpr AppendedFieldsMarker kAppended;

static_assert(std::endian::native == std::endian::little);

template <typename T>
concept FixedWidthValue = std::is_integral_v<T> || std::is_enum_v<T> ||
    std::is_same_v<T, Duration> || std::is_same_v<T, TimePoint> || std::is_floating_point_v<T>;

class ByteWriter {
 public:
  // Most messages fit without a reallocation.
  ByteWriter() { bytes_.reserve(160); }
  // Reuses the capacity of `buffer`, and discards its contents.
  explicit ByteWriter(std::string buffer) : bytes_(std::move(buffer)) { bytes_.clear(); }

  template <typename... Fields>
  void WriteFields(const Fields&... fields) {
    (WriteField(fields), ...);
  }

  template <typename... Fields>
  void WriteSizedFields(const Fields&... fields) {
    const size_t start = bytes_.size();
    WriteFields(uint32_t{0}, fields...);
    const auto size = static_cast<uint32_t>(bytes_.size() - start - sizeof(uint32_t));
    std::memcpy(&bytes_[start], &size, sizeof size);
  }

  std::string TakeBytes() { return std::move(bytes_); }

 private:
  void WriteField(AppendedFieldsMarker) {}
  template <typename T>
  void WriteField(const T& value) {
    if constexpr (FixedWidthValue<T>) {
      bytes_.append(reinterpret_cast<const char*>(&value), sizeof value);
    } else {
      value.WriteTo(*this);
    }
  }
  void WriteField(const std::string& text) {
    WriteField(static_cast<uint32_t>(text.size()));
    bytes_.append(text);
  }
  template <typename T>
  void WriteField(const std::vector<T>& elements) {
    WriteField(static_cast<uint32_t>(elements.size()));
    for (const T& element : elements) WriteField(element);
  }
  template <typename T, size_t kSize>
  void WriteField(const std::array<T, kSize>& elements) {
    for (const T& element : elements) WriteField(element);
  }
  template <typename T>
  void WriteField(const std::optional<T>& value) {
    WriteField(value.has_value());
    if (value) WriteField(*value);
  }

  std::string bytes_;
};

class ByteReader {
 public:
  explicit ByteReader(std::string_view bytes) : remaining_(bytes) {}

  // Returns false if the input is truncated or invalid.
  [[nodiscard]] bool ReadFields() { return true; }
  template <typename Field, typename... Fields>
  [[nodiscard]] bool ReadFields(Field& field, Fields&... fields) {
    if constexpr (std::is_same_v<Field, const AppendedFieldsMarker>) {
      return remaining_.empty() || ReadFields(fields...);
    } else {
      return ReadField(field) && ReadFields(fields...);
    }
  }

  // Skips the fields that a later release appended.
  template <typename... Fields>
  [[nodiscard]] bool ReadSizedFields(Fields&... fields) {
    uint32_t size = 0;
    if (!ReadField(size) || size > remaining_.size()) return false;
    ByteReader reader(remaining_.substr(0, size));
    remaining_.remove_prefix(size);
    return reader.ReadFields(fields...);
  }

  size_t GetRemainingSize() const { return remaining_.size(); }

 private:
  template <typename T>
  bool ReadField(T& value) {
    if constexpr (FixedWidthValue<T>) {
      if (remaining_.size() < sizeof value) return false;
      std::memcpy(static_cast<void*>(&value), remaining_.data(), sizeof value);
      remaining_.remove_prefix(sizeof value);
      return true;
    } else {
      return value.ReadFrom(*this);
    }
  }
  bool ReadField(bool& value) {
    uint8_t byte = 0;
    if (!ReadField(byte) || byte > 1) return false;
    value = byte == 1;
    return true;
  }
  bool ReadField(std::string& text) {
    uint32_t size = 0;
    if (!ReadField(size) || size > remaining_.size()) return false;
    text = remaining_.substr(0, size);
    remaining_.remove_prefix(size);
    return true;
  }
  // The vector grows as elements parse, so a false count allocates nothing.
  template <typename T>
  bool ReadField(std::vector<T>& elements) {
    uint32_t count = 0;
    if (!ReadField(count) || count > remaining_.size()) return false;
    elements.clear();
    while (elements.size() < count) {
      if (!ReadField(elements.emplace_back())) return false;
    }
    return true;
  }
  template <typename T, size_t kSize>
  bool ReadField(std::array<T, kSize>& elements) {
    for (T& element : elements) {
      if (!ReadField(element)) return false;
    }
    return true;
  }
  template <typename T>
  bool ReadField(std::optional<T>& value) {
    bool is_present = false;
    value.reset();
    return ReadField(is_present) && (!is_present || ReadField(value.emplace()));
  }

  std::string_view remaining_;
};

template <typename T>
std::string Serialize(const T& value) {
  ByteWriter writer;
  writer.WriteFields(value);
  return writer.TakeBytes();
}

// Ignores trailing bytes, so that a later release can append fields to a message.
template <typename T>
Result<T> Deserialize(std::string_view bytes) {
  ByteReader reader(bytes);
  T value{};
  if (!reader.ReadFields(value)) {
    return MakeError(StatusCode::kCorrupt, "body of {} bytes is truncated or invalid at offset {}",
                     bytes.size(), bytes.size() - reader.GetRemainingSize());
  }
  return value;
}

}  // namespace stripecache
