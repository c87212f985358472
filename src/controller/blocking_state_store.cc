#include "controller/blocking_state_store.h"

#include "net/blocking_executor.h"

namespace stripecache {
namespace {

class AsynchronousStore final : public StateStore {
 public:
  AsynchronousStore(EventLoop& loop, std::unique_ptr<BlockingStateStore> store)
      : loop_(loop), store_(std::move(store)) {}
  ~AsynchronousStore() override { executor_.WaitUntilIdle(); }

  void AcquireLeadership(std::function<void(Result<bool>)> callback) override {
    StartOperation([this] { return store_->AcquireLeadership(); }, std::move(callback));
  }
  bool HasElection() const override { return store_->HasElection(); }
  void LoadState(std::function<void(Result<std::string>)> callback) override {
    StartOperation([this] { return store_->LoadState(); }, std::move(callback));
  }
  void SaveState(std::string state, std::function<void(Status)> callback) override {
    StartOperation([this, state = std::move(state)] { return store_->SaveState(state); },
                   std::move(callback));
  }

 private:
  template <typename Operation, typename Callback>
  void StartOperation(Operation operation, Callback callback) {
    executor_.PostTask([this, operation = std::move(operation), callback = std::move(callback)] {
      loop_.Post(std::bind_front(callback, operation()));
    });
  }

  EventLoop& loop_;
  const std::unique_ptr<BlockingStateStore> store_;
  BlockingExecutor executor_{"state-store"};
};

}  // namespace

std::unique_ptr<StateStore> MakeAsynchronousStore(EventLoop& loop,
                                                  std::unique_ptr<BlockingStateStore> store) {
  return std::make_unique<AsynchronousStore>(loop, std::move(store));
}

}  // namespace stripecache
