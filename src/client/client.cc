// The blocking methods of Client. Each waits for its counterpart in client_async.cc.
#include "stripecache/client.h"

#include "client/runtime/call_runner.h"

namespace stripecache {
namespace {

template <typename Outcome, LoopChoice kChoice = LoopChoice::kMainLoop, typename Method,
          typename... Arguments>
Outcome RunBlocking(const Client& client, Method method, const Arguments&... arguments) {
  return client.GetCallRunner().RunCall<Outcome>(
      [&](const auto& on_done, CallWaiter&) { return (client.*method)(arguments..., on_done); },
      kChoice);
}

template <typename Outcome, typename Method, typename Entries>
std::vector<Outcome> RunBatch(const Client& client, Method method, Entries entries) {
  auto outcomes = RunBlocking<Result<std::vector<Outcome>>>(client, method, entries);
  if (outcomes.IsOk()) return *std::move(outcomes);
  return std::vector<Outcome>(entries.size(), outcomes.GetStatus());
}

}  // namespace

Result<Client> Client::Create(ClientOptions options) {
  ASSIGN_OR_RETURN(auto runner, CallRunner::Create(std::move(options)));
  return Client(std::move(runner));
}

Status Client::Set(std::string_view key, ByteSpan value, const SetOptions& options) const {
  return SetParts(key, {&value, 1}, options);
}

Status Client::SetParts(std::string_view key, std::span<const ByteSpan> parts,
                        const SetOptions& options) const {
  return RunBlocking<Status, LoopChoice::kAnyLoop>(*this, &Client::SetPartsAsync, key, parts,
                                                   options);
}

std::vector<Status> Client::SetMany(std::span<const SetEntry> entries) const {
  return RunBatch<Status>(*this, &Client::SetManyAsync, entries);
}

Status Client::Delete(std::string_view key) const {
  return RunBlocking<Status>(*this, &Client::DeleteAsync, key);
}

Result<Value> Client::Get(std::string_view key) const {
  return RunBlocking<Result<Value>, LoopChoice::kAnyLoop>(*this, &Client::GetAsync, key);
}

Result<ObjectInfo> Client::GetInto(std::string_view key, MutableByteSpan buffer) const {
  return RunBlocking<Result<ObjectInfo>, LoopChoice::kAnyLoop>(*this, &Client::GetIntoAsync, key,
                                                               buffer);
}

Result<ObjectInfo> Client::GetWithAllocator(std::string_view key,
                                            const BufferAllocator& allocator) const {
  return runner_->RunCall<Result<ObjectInfo>>(
      [&](const auto& on_done, CallWaiter& waiter) {
        const auto delegate = [&](const ObjectInfo& info, BufferCallback provide_buffer) {
          waiter.DelegateStep([&allocator, info] { return allocator(info); },
                              std::move(provide_buffer));
        };
        return GetWithAllocatorAsync(key, delegate, on_done);
      },
      LoopChoice::kAnyLoop);
}

std::vector<Result<Value>> Client::GetMany(std::span<const std::string> keys) const {
  return RunBatch<Result<Value>>(*this, &Client::GetManyAsync, keys);
}

Result<ObjectInfo> Client::GetRanges(std::string_view key, std::span<const ValueRange> ranges,
                                     std::string_view version) const {
  return RunBlocking<Result<ObjectInfo>, LoopChoice::kAnyLoop>(*this, &Client::GetRangesAsync, key,
                                                               ranges, version);
}

Result<ObjectInfo> Client::Stat(std::string_view key) const {
  return RunBlocking<Result<ObjectInfo>>(*this, &Client::StatAsync, key);
}

Result<Inspection> Client::Inspect(std::string_view key) const {
  return RunBlocking<Result<Inspection>>(*this, &Client::InspectAsync, key);
}

Result<KeyPage> Client::ScanKeys(std::string_view prefix, uint32_t cursor,
                                 uint32_t group_count) const {
  return RunBlocking<Result<KeyPage>>(*this, &Client::ScanKeysAsync, prefix, cursor, group_count);
}

Result<std::vector<std::string>> Client::ListKeys(std::string_view prefix) const {
  return RunBlocking<Result<std::vector<std::string>>>(*this, &Client::ListKeysAsync, prefix);
}

Result<ListPage> Client::List(const ListQuery& query) const {
  return RunBlocking<Result<ListPage>>(*this, &Client::ListAsync, query);
}

Result<uint64_t> Client::DeletePrefix(std::string_view prefix) const {
  return RunBlocking<Result<uint64_t>>(*this, &Client::DeletePrefixAsync, prefix);
}

ClientStatistics Client::GetStatistics() const { return runner_->GetStatistics(); }

std::map<std::string, uint64_t> Client::GetCounters() const { return runner_->GetCounters(); }

}  // namespace stripecache
