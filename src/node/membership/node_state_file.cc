#include "node/membership/node_state_file.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <mutex>

#include "common/file.h"
#include "common/text.h"
#include "net/blocking_executor.h"
#include "node/membership/durable_state.h"

namespace stripecache {
namespace {

constexpr Duration kExitWriteTimeout = 1s;

// Whether `contents` start with the signature, apart from what a power failure or a few flipped
// bits can leave of it.
bool HasSignature(std::string_view contents) {
  constexpr size_t kMaxChangedByteCount = 2;
  const std::string_view start = contents.substr(0, kNodeStateSignature.size());
  size_t changed_count = 0;
  for (size_t index = 0; index < start.size(); ++index) {
    changed_count += start[index] != kNodeStateSignature[index] && start[index] != '\0';
  }
  return changed_count <= (start.size() == kNodeStateSignature.size() ? kMaxChangedByteCount : 0);
}

// Damage does not turn a signature into text, so such a file is that of another program.
bool StartsWithText(std::string_view contents) {
  constexpr size_t kTextByteCount = 16;
  return std::ranges::all_of(contents.substr(0, kTextByteCount), [](char byte) {
    return absl::ascii_isprint(byte) || absl::ascii_isspace(byte);
  });
}

Status MakeForeignFileError(const std::filesystem::path& path) {
  return MakeError(StatusCode::kInvalidArgument,
                   "{} is not the state file of a node; move it away, or set --state-file",
                   QuoteText(path.native()));
}

struct WriteOutcome {
  bool is_unrecognized = false;
  Status write_status;
  Status save_status;  // OK if the file has the state, or can no longer speak for the node.
};

WriteOutcome WriteOrRemove(const std::filesystem::path& path, const std::string& state,
                           bool was_unrecognized) {
  // Such a file may be somebody's data, and can speak for no incarnation, so it stays.
  if (was_unrecognized && access(path.c_str(), F_OK) == 0)
    return {true, MakeForeignFileError(path)};
  const Status status = WriteFileAtomically(path, state, 0600);
  return {false, status, status.IsOk() ? status : RemoveFileDurably(path)};
}

class NodeStateFile final : public NodeStateStore {
 public:
  NodeStateFile(EventLoop& loop, std::filesystem::path path, std::string contents)
      : path_(std::move(path)),
        initial_contents_(std::move(contents)),
        last_outcome_{.is_unrecognized = !HasSignature(initial_contents_)} {
    receiver_->loop = &loop;
  }

  // Abandons a write that a stalled disk blocks, so that the process can exit.
  ~NodeStateFile() override {
    executor_.WaitUntilIdle(kExitWriteTimeout);
    const std::scoped_lock lock(receiver_->mutex);
    receiver_->loop = nullptr;
  }

  std::string LoadState() override { return std::move(initial_contents_); }

  void SaveState(std::string state, std::function<void(Status)> callback) override {
    const auto on_done = [this, callback = std::move(callback)](const WriteOutcome& outcome) {
      RecordOutcome(outcome);
      callback(outcome.save_status);
    };
    executor_.PostTask([path = path_, state = std::move(state), receiver = receiver_,
                        was_unrecognized = last_outcome_.is_unrecognized, on_done] {
      const WriteOutcome outcome = WriteOrRemove(path, state, was_unrecognized);
      const std::scoped_lock lock(receiver->mutex);
      if (receiver->loop != nullptr) receiver->loop->Post(std::bind_front(on_done, outcome));
    });
  }

  Status GetWriteStatus() const override { return last_outcome_.write_status; }

 private:
  struct Receiver {
    std::mutex mutex;
    EventLoop* loop = nullptr;  // Null once the write is abandoned.
  };

  void RecordOutcome(const WriteOutcome& outcome) {
    const bool had_failed = !std::exchange(last_outcome_, outcome).write_status.IsOk();
    if (!had_failed && !outcome.write_status.IsOk()) {
      spdlog::error("{}{}", outcome.write_status.GetMessage(),
                    outcome.is_unrecognized ? "" : "; set --state-file to a writable path");
    } else if (had_failed && outcome.write_status.IsOk()) {
      spdlog::info("restored the state file {}", QuoteText(path_.native()));
    }
  }

  const std::filesystem::path path_;
  std::string initial_contents_;
  WriteOutcome last_outcome_;
  const std::shared_ptr<Receiver> receiver_ = std::make_shared<Receiver>();
  BlockingExecutor executor_{"state-file"};
};

}  // namespace

Result<std::unique_ptr<NodeStateStore>> OpenNodeStateFile(EventLoop& loop,
                                                          const std::filesystem::path& path) {
  std::string contents;
  if (access(path.c_str(), F_OK) == 0) {
    ASSIGN_OR_RETURN(contents, ReadFile(path, 64 * kMiB));
    if (!std::filesystem::is_regular_file(path) ||
        (!HasSignature(contents) && StartsWithText(contents))) {
      return MakeForeignFileError(path);
    }
  }
  return std::unique_ptr<NodeStateStore>(new NodeStateFile(loop, path, std::move(contents)));
}

}  // namespace stripecache
