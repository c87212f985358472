// An ordered map that a memory keeper can read after the process has ended at any instruction.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <utility>

namespace stripecache {

// The keeper ignores the tree. It follows a list of the entries, which one store changes. An update
// of a value is as safe as its caller makes it. The lowercase methods are those of std::map.
template <typename Key, typename Value>
class CrashSafeMap {
 public:
  class LinkedValue;
  using Entry = std::pair<const Key, LinkedValue>;
  class LinkedValue : public Value {
   public:
    explicit LinkedValue(std::in_place_t /*tag*/, auto&&... arguments)
        : Value(std::forward<decltype(arguments)>(arguments)...) {}
    LinkedValue(const LinkedValue&) = delete;
    LinkedValue& operator=(const LinkedValue&) = delete;

   private:
    friend CrashSafeMap;
    const Entry* next_ = nullptr;
  };
  using Iterator = typename std::map<Key, LinkedValue, std::less<>>::iterator;

  CrashSafeMap() = default;
  CrashSafeMap(const CrashSafeMap&) = delete;
  CrashSafeMap& operator=(const CrashSafeMap&) = delete;

  // NOLINTBEGIN(readability-identifier-naming)
  size_t size() const { return entries_.size(); }
  bool empty() const { return entries_.empty(); }
  auto begin() { return entries_.begin(); }
  auto begin() const { return entries_.begin(); }
  auto end() { return entries_.end(); }
  auto end() const { return entries_.end(); }
  bool contains(const Key& key) const { return entries_.contains(key); }
  template <typename Query = Key>
  auto find(const Query& key) {
    return entries_.find(key);
  }
  auto find(const auto& key) const { return entries_.find(key); }
  template <typename Query = Key>
  auto lower_bound(const Query& key) {
    return entries_.lower_bound(key);
  }
  template <typename Query = Key>
  auto lower_bound(const Query& key) const {
    return entries_.lower_bound(key);
  }
  template <typename Query = Key>
  auto upper_bound(const Query& key) {
    return entries_.upper_bound(key);
  }
  template <typename Query = Key>
  auto upper_bound(const Query& key) const {
    return entries_.upper_bound(key);
  }

  std::pair<Iterator, bool> try_emplace(Key key, auto... arguments) {
    const auto [position, is_new] =
        entries_.try_emplace(std::move(key), std::in_place, std::move(arguments)...);
    if (is_new) {
      const Entry*& link = GetIncomingLink(position);
      position->second.next_ = link;
      StoreLink(link, &*position);
    }
    return {position, is_new};
  }
  Iterator erase(Iterator position) {
    UnlinkEntry(position);
    return entries_.erase(position);
  }
  auto extract(Iterator position) {
    UnlinkEntry(position);
    return entries_.extract(position);
  }
  // NOLINTEND(readability-identifier-naming)

  // Calls visit(key, value) in order. Only this method works after a crash.
  void VisitEntries(const auto& visit) const {
    for (const Entry* entry = first_; entry != nullptr; entry = entry->second.next_)
      visit(entry->first, static_cast<const Value&>(entry->second));
  }

 private:
  static void StoreLink(const Entry*& link, const Entry* target) {
    std::atomic_signal_fence(std::memory_order_seq_cst);
    link = target;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
  const Entry*& GetIncomingLink(Iterator position) {
    return position == entries_.begin() ? first_ : std::prev(position)->second.next_;
  }
  void UnlinkEntry(Iterator position) {
    StoreLink(GetIncomingLink(position), position->second.next_);
  }

  std::map<Key, LinkedValue, std::less<>> entries_;
  const Entry* first_ = nullptr;
};

}  // namespace stripecache
