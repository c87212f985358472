#include "controller/file_state_store.h"

#include "common/file.h"
#include "common/text.h"
#include "controller/blocking_state_store.h"
#include "controller/stored_state.h"

namespace stripecache {
namespace {

class FileStateStore final : public BlockingStateStore {
 public:
  explicit FileStateStore(std::filesystem::path path) : path_(std::move(path)) {}

  Result<bool> AcquireLeadership() override { return true; }
  // A replacement of this controller may lead with another file.
  bool HasElection() const override { return false; }

  Result<std::string> LoadState() override {
    std::error_code error;
    if (!std::filesystem::exists(path_, error) && !error) return std::string();
    return ReadFile(path_);
  }

  Status SaveState(const std::string& state) override {
    // The state has the keys with which servers prove their identity, and a file keeps its mode.
    std::error_code error;
    std::filesystem::permissions(path_, std::filesystem::perms::others_all,
                                 std::filesystem::perm_options::remove, error);
    return WriteFileAtomically(path_, state, 0600);
  }

 private:
  const std::filesystem::path path_;
};

}  // namespace

Result<std::unique_ptr<StateStore>> OpenFileStateStore(EventLoop& loop,
                                                       const std::filesystem::path& path) {
  auto store = std::make_unique<FileStateStore>(path);
  ASSIGN_OR_RETURN(const std::string contents, store->LoadState());
  const Result<StoredState> state = DecodeStoredState(contents);
  if (!state.IsOk()) {
    return MakeError(StatusCode::kInvalidArgument,
                     "cannot use state file {}: {}; move the file away, and the controller "
                     "recovers the map from the running nodes",
                     QuoteText(path.string()), state.GetStatus().GetMessage());
  }
  // The first write checks the path. With a state, the controller can lead while writes fail.
  if (contents.empty()) RETURN_IF_ERROR(store->SaveState(EncodeStoredState(*state)));
  return MakeAsynchronousStore(loop, std::move(store));
}

}  // namespace stripecache
