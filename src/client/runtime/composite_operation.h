// The base of state machines that sequence other operations, and so need no timeout or map.
#pragma once

#include <memory>
#include <utility>

#include "client/runtime/client_context.h"
#include "client/runtime/client_runtime.h"
#include "stripecache/call.h"

namespace stripecache {

// Has the interface of Operation.
template <typename OutcomeType>
class CompositeOperation {
 public:
  using Outcome = OutcomeType;

  explicit CompositeOperation(ClientContext context) : context_(context) {}
  CompositeOperation(const CompositeOperation&) = delete;
  CompositeOperation& operator=(const CompositeOperation&) = delete;
  virtual ~CompositeOperation() = default;

  void Start(Callback<Outcome> on_done) {
    on_done_ = std::move(on_done);
    StartSteps();
  }
  virtual void Abort(const Status& cause) = 0;
  virtual bool IsClusterReplaced() const { return false; }

 protected:
  virtual void StartSteps() = 0;
  // May destroy the operation.
  void Finish(Outcome outcome) { std::exchange(on_done_, nullptr)(std::move(outcome)); }

  // Returns a function for any thread, which runs `callback` on the loop if the operation still
  // exists by then. Requires a ClientRuntime.
  template <typename Argument>
  Callback<Argument> BindToLoop(Callback<Argument> callback) {
    return [callback = std::move(callback), weak_runtime = context_.state.runtime,
            lifetime = std::weak_ptr(lifetime_)](Argument argument) {
      if (const auto runtime = weak_runtime.lock()) {
        runtime->Post([callback, lifetime, argument = std::move(argument)] {
          if (!lifetime.expired()) callback(argument);
        });
      }
    };
  }

  const ClientContext context_;

 private:
  Callback<Outcome> on_done_;
  const std::shared_ptr<bool> lifetime_ = std::make_shared<bool>();
};

}  // namespace stripecache
