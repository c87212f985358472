// A compact ordered set that a memory keeper can read after the process has ended at any
// instruction.
#pragma once

#include <absl/container/btree_set.h>

#include <algorithm>
#include <array>
#include <memory>

#include "storage/undo_log.h"

namespace stripecache {

// The elements are in a list of sorted arrays, which changes only through an UndoLog. The keeper
// ignores the tree above them. `Order` compares an element with another, or with a key. An
// insertion or erasure invalidates every Iterator.
template <typename Element, typename Order>
class CrashSafeSet {
  static constexpr size_t kLeafCapacity = 63;

  struct Leaf {
    const Leaf* next = nullptr;
    size_t size = 0;
    std::array<Element, kLeafCapacity> elements{};

    Element* begin() { return elements.data(); }
    Element* end() { return elements.data() + size; }
  };
  struct Branch {
    mutable Element first;  // A copy, which saves a search one cache miss for each comparison.
    std::unique_ptr<Leaf> leaf;
  };
  struct OrderByFirst {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
    static const auto& GetKey(const auto& key) { return key; }
    static const Element& GetKey(const Branch& branch) { return branch.first; }
    bool operator()(const auto& left, const auto& right) const {
      return Order()(GetKey(left), GetKey(right));
    }
  };
  using BranchIterator = typename absl::btree_set<Branch, OrderByFirst>::const_iterator;

 public:
  struct Iterator {
    BranchIterator branch;
    size_t index = 0;

    const Element& operator*() const { return branch->leaf->elements[index]; }
    const Element* operator->() const { return &**this; }
    Iterator& operator++() {
      if (++index == branch->leaf->size) *this = {++branch};
      return *this;
    }
    Iterator& operator--() {
      if (index == 0) index = (--branch)->leaf->size;
      --index;
      return *this;
    }
    bool operator==(const Iterator&) const = default;
  };

  // `undo_log` must outlive the set.
  explicit CrashSafeSet(UndoLog& undo_log) : undo_log_(undo_log) {}

  size_t size() const { return size_; }
  Iterator begin() const { return {branches_.begin()}; }
  Iterator end() const { return {branches_.end()}; }
  Iterator FindLowerBound(const auto& key) const {
    const BranchIterator next = branches_.upper_bound(key);
    if (next == branches_.begin()) return {next};
    const BranchIterator branch = std::prev(next);
    Leaf& leaf = *branch->leaf;
    const size_t index = std::lower_bound(leaf.begin(), leaf.end(), key, Order()) - leaf.begin();
    return index < leaf.size ? Iterator{branch, index} : Iterator{next};
  }
  // Whether FindLowerBound would return end(). Takes constant time.
  bool IsAboveAllElements(const auto& key) const {
    return size_ == 0 || Order()(branches_.rbegin()->leaf->end()[-1], key);
  }

  // `position` is the lower bound of `element`, which must not be in the set.
  void InsertElement(Iterator position, const Element& element) {
    if (position == end()) {
      if (size_ == 0 || branches_.rbegin()->leaf->size == kLeafCapacity) return AppendLeaf(element);
      position.index = (--position.branch)->leaf->size;
    } else if (position.branch->leaf->size == kLeafCapacity) {
      RedistributeFullLeaf(position.branch);
      position = FindLowerBound(element);
    }
    Leaf& leaf = *position.branch->leaf;
    undo_log_.ApplyUpdate({GetObjectBytes(leaf)}, [&] {
      std::copy_backward(leaf.begin() + position.index, leaf.end(), leaf.end() + 1);
      leaf.elements[position.index] = element;
      ++leaf.size;
    });
    position.branch->first = leaf.elements[0];
    ++size_;
  }

  // `element` must have the same key as the one at `position`.
  void ReplaceElement(Iterator position, const Element& element) {
    Element& stored = position.branch->leaf->elements[position.index];
    undo_log_.ApplyUpdate({GetObjectBytes(stored)}, [&] { stored = element; });
    if (position.index == 0) position.branch->first = element;
  }

  void EraseElement(Iterator position) {
    const BranchIterator branch = position.branch;
    Leaf& leaf = *branch->leaf;
    --size_;
    if (leaf.size == 1) {
      SetIncomingLink(branch, leaf.next);
      branches_.erase(branch);
      return;
    }
    undo_log_.ApplyUpdate({GetObjectBytes(leaf)}, [&] {
      std::copy(leaf.begin() + position.index + 1, leaf.end(), leaf.begin() + position.index);
      --leaf.size;
    });
    branch->first = leaf.elements[0];
    // The margin keeps the next insertion from splitting the result.
    if (const auto left = FindLeafPair(branch, kLeafCapacity - 2); left != branches_.cend())
      DivideElements(left, CountPairElements(left));
  }

  // Visits in order. Only this method works after a crash, and requires UndoLog::UndoUpdate.
  void VisitElements(const auto& visit) const {
    for (const Leaf* leaf = first_leaf_; leaf != nullptr; leaf = leaf->next)
      std::for_each_n(leaf->elements.begin(), leaf->size, visit);
  }

 private:
  // A pair consists of `left` and the branch after it.
  static size_t CountPairElements(BranchIterator left) {
    return left->leaf->size + left->leaf->next->size;
  }
  // Returns a pair that includes `branch` and has at most `max_count` elements, or the end.
  BranchIterator FindLeafPair(BranchIterator branch, size_t max_count) const {
    if (branch != branches_.begin() && CountPairElements(std::prev(branch)) <= max_count)
      return std::prev(branch);
    if (branch->leaf->next != nullptr && CountPairElements(branch) <= max_count) return branch;
    return branches_.end();
  }

  void SetIncomingLink(BranchIterator branch, const Leaf* target) {
    const Leaf*& link = branch == branches_.cbegin() ? first_leaf_ : std::prev(branch)->leaf->next;
    undo_log_.ApplyUpdate({GetObjectBytes(link)}, [&] { link = target; });
  }

  void AppendLeaf(const Element& element) {
    auto leaf = std::make_unique<Leaf>(Leaf{.size = 1, .elements = {element}});
    SetIncomingLink(branches_.cend(), leaf.get());
    branches_.insert(branches_.cend(), Branch{element, std::move(leaf)});
    ++size_;
  }

  // Afterwards, no leaf that has any of its elements is full.
  void RedistributeFullLeaf(BranchIterator branch) {
    if (const auto left = FindLeafPair(branch, 2 * kLeafCapacity - 4); left != branches_.cend())
      return DivideElements(left, CountPairElements(left) / 2);
    auto right = std::make_unique<Leaf>(Leaf{.next = branch->leaf->next});
    MoveElements(*branch->leaf, *right, kLeafCapacity / 2);
    const Element first = right->elements[0];
    branches_.insert(std::next(branch), Branch{first, std::move(right)});
  }

  // Applies MoveElements to a pair, and updates the tree.
  void DivideElements(BranchIterator left, size_t left_count) {
    const BranchIterator right = std::next(left);
    MoveElements(*left->leaf, *right->leaf, left_count);
    right->first = right->leaf->elements[0];
    if (right->leaf->size == 0) branches_.erase(right);
  }

  // Gives `left` the first `left_count` elements of both. `right` follows it, unless it is empty.
  void MoveElements(Leaf& left, Leaf& right, size_t left_count) {
    std::array<Element, 2 * kLeafCapacity> elements{};
    std::copy(right.begin(), right.end(), std::copy(left.begin(), left.end(), elements.data()));
    undo_log_.ApplyUpdate({GetObjectBytes(left), GetObjectBytes(right)}, [&] {
      right.size = left.size + right.size - left_count;
      left.size = left_count;
      std::copy_n(elements.data(), left.size, left.begin());
      std::copy_n(elements.data() + left.size, right.size, right.begin());
      left.next = right.size > 0 ? &right : right.next;
    });
  }

  UndoLog& undo_log_;
  absl::btree_set<Branch, OrderByFirst> branches_;  // No leaf is empty.
  const Leaf* first_leaf_ = nullptr;
  size_t size_ = 0;
};

}  // namespace stripecache
