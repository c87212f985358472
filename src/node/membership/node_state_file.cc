#include "node/membership/node_state_file.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <future>

#include "common/file.h"
#include "common/signal_blocker.h"
#include "common/text.h"
#include "node/membership/durable_state.h"

namespace stripecache {
namespace {

class NodeStateFile final : public NodeStateStore {
 public:
  NodeStateFile(EventLoop& loop, std::filesystem::path path, std::string contents)
      : loop_(loop), path_(std::move(path)), initial_contents_(std::move(contents)) {}

  std::string LoadState() override { return std::move(initial_contents_); }

  void SaveState(std::string state, std::function<void(Status)> callback) override {
    const SignalBlocker signal_blocker;
    write_ = std::async(std::launch::async,
                        [this, state = std::move(state), callback = std::move(callback)] {
                          loop_.Post(std::bind_front(callback, WriteOrRemove(state)));
                        });
  }

  Status GetWriteStatus() const override { return write_status_; }

 private:
  Status WriteOrRemove(const std::string& state) {
    const Status status = WriteFileAtomically(path_, state);
    const bool had_failed = !std::exchange(write_status_, status).IsOk();
    if (!had_failed && !status.IsOk()) {
      spdlog::error("{}; set --state-file to a writable path", status.GetMessage());
    } else if (had_failed && status.IsOk()) {
      spdlog::info("restored the state file {}", QuoteText(path_.native()));
    }
    return status.IsOk() ? status : RemoveFileDurably(path_);
  }

  EventLoop& loop_;
  const std::filesystem::path path_;
  std::string initial_contents_;
  Status write_status_;
  std::future<void> write_;  // Its destructor joins the thread, so it is declared last.
};

}  // namespace

Result<std::unique_ptr<NodeStateStore>> OpenNodeStateFile(EventLoop& loop,
                                                          const std::filesystem::path& path) {
  std::string contents;
  if (access(path.c_str(), F_OK) == 0) {
    ASSIGN_OR_RETURN(contents, ReadFile(path, 64 * kMiB));
    if (!std::filesystem::is_regular_file(path) ||
        !kNodeStateSignature.starts_with(contents.substr(0, kNodeStateSignature.size()))) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} is not the state file of a node; move it away, or set --state-file",
                       QuoteText(path.native()));
    }
  }
  return std::unique_ptr<NodeStateStore>(new NodeStateFile(loop, path, std::move(contents)));
}

}  // namespace stripecache
