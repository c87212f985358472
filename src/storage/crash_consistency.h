// Lets a memory keeper tell whether the end of the process has interrupted an update. The keeper
// reads only after the updating thread has ended, so compiler barriers order the stores.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <exception>
#include <utility>

#include "common/serialization.h"

namespace stripecache {

// Is set while a structure is inconsistent.
class UpdateMark {
 public:
  // Scopes may nest. An exception leaves the mark set.
  class Scope {
   public:
    explicit Scope(UpdateMark& mark) : mark_(mark) { mark_.AdjustDepth(1); }
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
    ~Scope() {
      if (std::uncaught_exceptions() == 0) mark_.AdjustDepth(-1);
    }

   private:
    UpdateMark& mark_;
  };

  bool IsSet() const { return depth_ > 0; }

 private:
  void AdjustDepth(int change) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    depth_ += change;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

  int depth_ = 0;
};

// A crash during SetValue leaves either the previous value or the next one.
template <typename Value>
class CrashSafeValue {
 public:
  const Value& GetValue() const { return values_[index_]; }
  void SetValue(Value value) {
    values_[1 - index_] = std::move(value);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    index_ = 1 - index_;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    std::exchange(values_[1 - index_], Value());  // An assignment may keep the allocation.
  }

 private:
  std::array<Value, 2> values_{};
  size_t index_ = 0;
};

// Unlike an UpdateMark, also detects corruption, and rejects an interrupted update only if that has
// left the structure in neither its previous state nor its next one.
class StateChecksum {
 public:
  explicit StateChecksum(uint64_t value = 0) : value_(value), next_value_(value) {}

  uint64_t GetValue() const { return value_; }
  bool Matches(const StateChecksum& copy) const {
    return copy.value_ == value_ || copy.value_ == next_value_;
  }
  // Calls `update`, after which the structure has the checksum `next_value`.
  void ApplyUpdate(uint64_t next_value, const auto& update) {
    next_value_ = next_value;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    update();
    std::atomic_signal_fence(std::memory_order_seq_cst);
    value_ = next_value;
  }

  STRIPECACHE_FIELDS(value_, next_value_)

 private:
  uint64_t value_;
  uint64_t next_value_;
};

}  // namespace stripecache
