#include "node/membership/node_state_file.h"

#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <future>

#include "common/file.h"
#include "common/signal_blocker.h"
#include "common/text.h"
#include "node/membership/durable_state.h"

namespace stripecache {
namespace {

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

class NodeStateFile final : public NodeStateStore {
 public:
  NodeStateFile(EventLoop& loop, std::filesystem::path path, std::string contents)
      : loop_(loop),
        path_(std::move(path)),
        initial_contents_(std::move(contents)),
        is_unrecognized_(!HasSignature(initial_contents_)) {}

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
    // Such a file may be somebody's data, and can speak for no incarnation, so it stays.
    is_unrecognized_ = is_unrecognized_ && access(path_.c_str(), F_OK) == 0;
    if (is_unrecognized_) {
      if (write_status_.IsOk()) spdlog::error("{}", MakeForeignFileError(path_).GetMessage());
      write_status_ = MakeForeignFileError(path_);
      return {};
    }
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
  bool is_unrecognized_;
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
        (!HasSignature(contents) && StartsWithText(contents))) {
      return MakeForeignFileError(path);
    }
  }
  return std::unique_ptr<NodeStateStore>(new NodeStateFile(loop, path, std::move(contents)));
}

}  // namespace stripecache
