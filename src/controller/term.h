// A controller's term, and the evidence that another controller has a higher one.
#pragma once

#include <algorithm>
#include <cstdint>

namespace stripecache {

class Term {
 public:
  // The upper half exceeds that of `highest_known`. The lower half is from `random`, which makes
  // the terms of controllers distinct even if they start from the same state.
  Term(uint64_t highest_known, uint64_t random)
      : number_(((highest_known >> 32) + 1) << 32 | static_cast<uint32_t>(random)),
        highest_known_(number_) {}

  uint64_t GetNumber() const { return number_; }
  uint64_t GetHighestKnown() const { return highest_known_; }
  bool IsPreempted() const { return highest_known_ > number_; }
  void ObserveTerm(uint64_t number) { highest_known_ = std::max(highest_known_, number); }

 private:
  const uint64_t number_;
  uint64_t highest_known_;
};

}  // namespace stripecache
