// One client call from Python, blocking or asynchronous, with the Python objects that it borrows.
#pragma once

#include <pybind11/pybind11.h>

#include <functional>
#include <memory>
#include <vector>

#include "client/runtime/call_waiter.h"
#include "gil.h"

namespace stripecache {

// The client's loop never takes the GIL. Its callbacks therefore hold no Python object, and leave
// all work on such objects to the caller's thread. Methods require the GIL unless they say not.
class PythonCall {
 public:
  // The argument is that of a CallWaiter.
  template <typename Argument>
  explicit PythonCall(Argument argument) : waiter_(std::move(argument)) {}

  // Constructs an object that lives until the call has ended.
  template <typename T, typename... Arguments>
  T& CreateResource(Arguments&&... arguments) {
    auto resource = std::make_shared<T>(std::forward<Arguments>(arguments)...);
    resources_.push_back(resource);
    return *resource;
  }

  // Like CallWaiter::DelegateStep, and `step` runs with the GIL. Does not require the GIL.
  template <typename Step, typename Outcome>
  void DelegateStep(Step step, Callback<Outcome> on_result) {
    waiter_.DelegateStep([step = std::move(step)] { return RunWithGil(step); },
                         std::move(on_result));
  }

  // Returns the callback for the client. GetResult passes its outcome to `convert`.
  template <typename Outcome, typename Convert>
  Callback<Outcome> MakeCallback(Convert convert) {
    return [this, convert](Outcome outcome) {
      convert_outcome_ = [convert, stored = std::make_shared<Outcome>(std::move(outcome))] {
        return convert(std::move(*stored));
      };
      waiter_.MarkDone();
    };
  }

  CallWaiter& GetWaiter() { return waiter_; }
  // Returns the result, or raises. Requires that the call is done. Call once.
  pybind11::object GetResult() const { return convert_outcome_(); }

 private:
  std::vector<std::shared_ptr<void>> resources_;
  std::function<pybind11::object()> convert_outcome_;
  CallWaiter waiter_;
};

// Starts the C++ call of a PythonCall. Neither needs the GIL nor raises.
using CallStarter = std::function<Call()>;

}  // namespace stripecache
