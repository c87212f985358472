// The extension module stripecache._native. Its types are declared in _native.pyi.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <optional>
#include <string>

#include "buffers.h"
#include "call_stack.h"
#include "client/lease/create_operation.h"
#include "client/read/private_read_call.h"
#include "client/runtime/call_runner.h"
#include "client/token_description.h"
#include "client/write/remove_version_operation.h"
#include "client/write/write_call.h"
#include "completion_queue.h"
#include "datasets.h"
#include "diagnosis.h"
#include "errors.h"
#include "file_functions.h"
#include "hashing.h"
#include "listing.h"
#include "stripecache/client.h"
#include "stripecache/lease.h"
#include "value_parts.h"

namespace stripecache {
namespace py = pybind11;
namespace {

// Destruction does not wait for the release, because it may hold the GIL.
struct PythonLease {
  PythonLease(Client client, std::unique_ptr<Lease> lease)
      : client(std::move(client)), lease(std::move(lease)) {}
  ~PythonLease() { ReleaseInBackground(); }
  void ReleaseInBackground() const { lease->ReleaseAsync(/*is_result_unstorable=*/false, nullptr); }
  CallRunner& GetCallRunner() const { return client.GetCallRunner(); }

  const Client client;
  const std::unique_ptr<Lease> lease;
};

struct CallHandle {
  void Cancel() const { queue->CancelCall(id); }

  std::shared_ptr<CompletionQueue> queue;
  uint64_t id = 0;
};

py::object ConvertStatus(const Status& status) {
  RaiseIfError(status);
  return py::none();
}

// Returns false for a miss.
template <typename T>
bool CheckHit(const Result<T>& outcome) {
  if (outcome.GetCode() == StatusCode::kMiss) return false;
  RaiseIfError(outcome.GetStatus());
  return true;
}

// Receives a value directly into a new Python object.
class ValueReader {
 public:
  // If `is_typed`, the result has the content type, and a value with one is an aligned view.
  ValueReader(PythonCall& call, bool is_typed) : call_(call), is_typed_(is_typed) {}

  PrivateBuffer GetBuffer() {
    return {[is_typed = is_typed_](const ObjectInfo& info) {
              return !is_typed || info.content_type.empty();
            },
            [this](const ObjectInfo& info, BufferCallback provide_buffer) {
              call_.DelegateStep([this, info] { return AllocateBuffer(info); },
                                 std::move(provide_buffer));
            }};
  }

  py::object ConvertOutcome(const Result<Value>& value) const {
    if (!CheckHit(value)) return py::none();
    if (!is_typed_) return buffer_.object;
    return py::make_tuple(DecodeText(value->info.content_type),
                          value->owner ? CreateView({value->bytes, value->owner}) : buffer_.object);
  }

 private:
  Result<MutableByteSpan> AllocateBuffer(const ObjectInfo& info) {
    try {
      const py::error_scope signal_exception;
      buffer_ = AllocateBytesObject(info.size_bytes);
    } catch (const py::error_already_set&) {
      return MakeError(StatusCode::kSystemError, "cannot allocate {} bytes for the value",
                       info.size_bytes);
    }
    return buffer_.bytes;
  }

  PythonCall& call_;
  const bool is_typed_;
  AllocatedBuffer buffer_;
};

Client CreateClient(const std::string& address, int64_t timeout_ns, const std::string& token_file,
                    const std::string& tls_mode, const std::string& tls_ca_file,
                    const std::string& tls_server_name, std::optional<int64_t> deadline_ns) {
  const TlsOptions tls{GetValueOrRaise(ParseTlsMode(tls_mode)), tls_ca_file, tls_server_name};
  return GetValueOrRaise(RunWithoutGil([&] {
    return Client::Create({.address = address,
                           .token_file = token_file,
                           .timeout = Duration(timeout_ns),
                           .is_interrupted = RunSignalHandlers,
                           .tls = tls,
                           .deadline = std::optional<Duration>(deadline_ns)});
  }));
}

SetOptions MakeSetOptions(std::optional<int64_t> ttl_ns, std::optional<int64_t> recompute_cost_ns,
                          std::string content_type, const std::string& compression) {
  return {std::optional<Duration>(ttl_ns), std::optional<Duration>(recompute_cost_ns),
          std::move(content_type), GetValueOrRaise(ParseCompression(compression))};
}

CallStarter PrepareSet(PythonCall& call, const Client& client, const std::string& key,
                       const py::handle& value, const SetOptions& options) {
  return [&, parts = call.CreateResource<BorrowedValue>(value).GetParts()] {
    return client.SetPartsAsync(key, parts, options, call.MakeCallback<Status>(ConvertStatus));
  };
}

CallStarter PrepareCreate(PythonCall& call, const Client& client, const std::string& key,
                          const py::handle& value, const SetOptions& options) {
  const auto convert = [](const Result<bool>& is_created) {
    return py::bool_(GetValueOrRaise(is_created));
  };
  return [&, convert, parts = call.CreateResource<BorrowedValue>(value).GetParts()] {
    return StartWriteOperation<CreateOperation>(
        client.GetCallRunner(), {key, Segments(parts.begin(), parts.end()), options},
        call.MakeCallback<Result<bool>>(convert));
  };
}

CallStarter PrepareSetMany(
    PythonCall& call, const Client& client,
    const std::vector<std::tuple<std::string, py::object, SetOptions>>& items) {
  auto& entries = call.CreateResource<std::vector<SetEntry>>();
  for (const auto& [key, value, options] : items) {
    const auto parts = call.CreateResource<BorrowedValue>(value).GetParts();
    entries.push_back({key, {parts.begin(), parts.end()}, options});
  }
  const auto convert = [](const std::vector<Status>& statuses) {
    py::list results;
    for (const Status& status : statuses) {
      results.append(GetResultOrException([&] { return ConvertStatus(status); }));
    }
    return results;
  };
  return [&, convert] {
    return client.SetManyAsync(entries, call.MakeCallback<std::vector<Status>>(convert));
  };
}

template <bool kIsTyped>
CallStarter PrepareGet(PythonCall& call, const Client& client, const std::string& key) {
  auto& reader = call.CreateResource<ValueReader>(call, kIsTyped);
  return [&] {
    const auto convert = std::bind_front(&ValueReader::ConvertOutcome, &reader);
    return StartPrivateRead(client.GetCallRunner(), key, reader.GetBuffer(),
                            call.MakeCallback<Result<Value>>(convert));
  };
}

CallStarter PrepareGetMany(PythonCall& call, const Client& client,
                           const std::vector<std::string>& keys, const bool& is_typed) {
  auto& readers =
      call.CreateResource<std::vector<ValueReader>>(keys.size(), ValueReader(call, is_typed));
  const auto convert = [&readers](const std::vector<Result<Value>>& values) {
    py::list results;
    for (size_t index = 0; index < values.size(); ++index) {
      results.append(
          GetResultOrException([&] { return readers[index].ConvertOutcome(values[index]); }));
    }
    return results;
  };
  return [&, convert] {
    std::vector<PrivateBuffer> buffers(keys.size());
    std::ranges::transform(readers, buffers.begin(), &ValueReader::GetBuffer);
    return StartPrivateReads(client.GetCallRunner(), keys, buffers,
                             call.MakeCallback<std::vector<Result<Value>>>(convert));
  };
}

CallStarter PrepareGetInto(PythonCall& call, const Client& client, const std::string& key,
                           const py::handle& buffer) {
  const auto convert = [](const Result<ObjectInfo>& info) {
    return CheckHit(info) ? py::cast(info->size_bytes) : py::none();
  };
  return [&, convert, bytes = call.CreateResource<BorrowedBuffer>(buffer).GetMutableBytes()] {
    return client.GetIntoAsync(key, bytes, call.MakeCallback<Result<ObjectInfo>>(convert));
  };
}

py::object ConvertObjectInfo(const Result<ObjectInfo>& info) {
  if (!CheckHit(info)) return py::none();
  return py::make_tuple(
      info->size_bytes, info->version, ToSeconds(info->creation_time.time_since_epoch()),
      info->time_to_live ? std::optional(ToSeconds(*info->time_to_live)) : std::nullopt,
      DecodeText(info->content_type),
      info->recompute_cost ? std::optional(ToSeconds(*info->recompute_cost)) : std::nullopt,
      info->stored_size_bytes);
}

CallStarter PrepareGetRanges(PythonCall& call, const Client& client, const std::string& key,
                             const std::vector<std::pair<uint64_t, py::object>>& buffers,
                             const std::string& version) {
  auto& ranges = call.CreateResource<std::vector<ValueRange>>();
  for (const auto& [offset, buffer] : buffers) {
    ranges.push_back({offset, call.CreateResource<BorrowedBuffer>(buffer).GetMutableBytes()});
  }
  return [&] {
    return client.GetRangesAsync(key, ranges, version,
                                 call.MakeCallback<Result<ObjectInfo>>(ConvertObjectInfo));
  };
}

// The pages after the end of the value are never touched, so a large `length` costs no memory.
CallStarter PrepareGetRange(PythonCall& call, const Client& client, const std::string& key,
                            const uint64_t& offset, const uint64_t& length,
                            const std::string& version) {
  auto& buffer = call.CreateResource<AllocatedBuffer>(AllocateBytesObject(length));
  const auto convert = [&buffer, offset, length](const Result<ObjectInfo>& info) -> py::object {
    if (!CheckHit(info)) return py::none();
    const uint64_t remaining_bytes = info->size_bytes - std::min(offset, info->size_bytes);
    return TruncateBytesObject(std::move(buffer.object), std::min(length, remaining_bytes));
  };
  return [&, convert] {
    const ValueRange range{offset, buffer.bytes};
    return client.GetRangesAsync(key, {&range, 1}, version,
                                 call.MakeCallback<Result<ObjectInfo>>(convert));
  };
}

CallStarter PrepareStat(PythonCall& call, const Client& client, const std::string& key) {
  return [&] {
    return client.StatAsync(key, call.MakeCallback<Result<ObjectInfo>>(ConvertObjectInfo));
  };
}

CallStarter PrepareDescribeToken(PythonCall& call, const Client& client) {
  using Reply = Result<DescribeTokensReply>;
  const auto convert = [](Reply outcome) -> py::object {
    TokenGrant grant = GetValueOrRaise(std::move(outcome)).own_grant;
    if (grant.is_admin) grant.write_prefixes = {""};
    const auto convert_prefixes = [](const std::vector<std::string>& prefixes) {
      return std::vector<py::bytes>(prefixes.begin(), prefixes.end());
    };
    return py::make_tuple(convert_prefixes(grant.read_prefixes),
                          convert_prefixes(grant.write_prefixes));
  };
  return
      [&, convert] { return DescribeTokensAsync(client, {}, call.MakeCallback<Reply>(convert)); };
}

CallStarter PrepareDelete(PythonCall& call, const Client& client, const std::string& key) {
  return [&] { return client.DeleteAsync(key, call.MakeCallback<Status>(ConvertStatus)); };
}

template <RecordKind kKind>
CallStarter PrepareRemoveVersion(PythonCall& call, const Client& client, const std::string& key,
                                 const std::string& version) {
  return [&] {
    return RemoveVersionAsync(client, key, version, kKind,
                              call.MakeCallback<Status>(ConvertStatus));
  };
}

CallStarter PrepareDeletePrefix(PythonCall& call, const Client& client, const std::string& prefix) {
  const auto convert = [](const Result<uint64_t>& count) {
    return py::cast(GetValueOrRaise(count));
  };
  return [&, convert] {
    return client.DeletePrefixAsync(prefix, call.MakeCallback<Result<uint64_t>>(convert));
  };
}

// The reads of read_or_acquire_lease. Each passes its value to `accept_value(content_type, data)`.
// If that is None, the first value is the result, which saves a switch to the caller's thread.
class AcceptingReader {
 public:
  AcceptingReader(PythonCall& call, Client client, std::string key, py::object accept_value)
      : call_(call),
        client_(std::move(client)),
        key_(std::move(key)),
        accept_value_(std::move(accept_value)) {}

  Call StartRead(Callback<Status> on_read) {
    return StartPrivateRead(client_.GetCallRunner(), key_, reader_.GetBuffer(),
                            [this, on_read = std::move(on_read)](const Result<Value>& value) {
                              if (!value.IsOk()) return on_read(value.GetStatus());
                              if (accept_value_.is_none()) {
                                unchecked_value_ = *value;
                                return on_read(Status());
                              }
                              call_.DelegateStep([this, value] { return AcceptValue(value); },
                                                 on_read);
                            });
  }

  // Returns None once accept_value has returned true.
  py::object ConvertOutcome(LeaseOutcome outcome) const {
    if (exception_) std::rethrow_exception(exception_);
    std::unique_ptr<Lease> lease = GetValueOrRaise(std::move(outcome));
    if (unchecked_value_) return reader_.ConvertOutcome(*unchecked_value_);
    return lease ? py::cast(std::make_unique<PythonLease>(client_, std::move(lease))) : py::none();
  }

 private:
  Status AcceptValue(const Result<Value>& value) {
    try {
      RaiseIfError({});
      if (py::bool_(accept_value_(*reader_.ConvertOutcome(value)))) return {};
      return {StatusCode::kCorrupt, "the value cannot be decoded"};
    } catch (const py::error_already_set&) {
      exception_ = std::current_exception();
      return {StatusCode::kInterrupted, "accept_value raised an exception"};
    }
  }

  PythonCall& call_;
  const Client client_;
  const std::string key_;
  const py::object accept_value_;
  ValueReader reader_{call_, /*is_typed=*/true};
  std::optional<Value> unchecked_value_;
  std::exception_ptr exception_;
};

CallStarter PrepareReadOrAcquire(PythonCall& call, const Client& client, const std::string& key,
                                 const py::object& accept_value,
                                 const std::optional<int64_t>& wait_timeout_ns) {
  auto& reader = call.CreateResource<AcceptingReader>(call, client, key, accept_value);
  return [&] {
    const auto convert = std::bind_front(&AcceptingReader::ConvertOutcome, &reader);
    return ReadOrAcquireLeaseAsync(
        client, key, std::bind_front(&AcceptingReader::StartRead, &reader),
        std::optional<Duration>(wait_timeout_ns), call.MakeCallback<LeaseOutcome>(convert));
  };
}

CallStarter PrepareStore(PythonCall& call, const PythonLease& self, const py::handle& value,
                         const SetOptions& options) {
  return [&, parts = call.CreateResource<BorrowedValue>(value).GetParts()] {
    return self.lease->StoreResultAsync(parts, options, call.MakeCallback<Status>(ConvertStatus));
  };
}

template <bool kIsResultUnstorable>
CallStarter PrepareRelease(PythonCall& call, const PythonLease& self) {
  return [&] {
    self.lease->ReleaseAsync(kIsResultUnstorable,
                             std::bind_front(call.MakeCallback<Status>(ConvertStatus), Status()));
    return Call();
  };
}

// The context variable _native.call_start_time_ns. A Python method that makes several calls sets it
// to time.monotonic_ns(), so that they share one deadline.
PyObject* GetStartTimeVariable() {
  static PyObject* const kVariable = PyContextVar_New("call_start_time_ns", nullptr);
  return kVariable;
}

CallStarter ApplyStartTime(CallStarter start) {
  PyObject* value = nullptr;
  if (PyContextVar_Get(GetStartTimeVariable(), nullptr, &value) != 0) throw py::error_already_set();
  if (value == nullptr) return start;
  const TimePoint start_time{Duration(py::reinterpret_steal<py::object>(value).cast<int64_t>())};
  return [start_time, start = std::move(start)] {
    return CallRunner::ContinueCall(start_time, start);
  };
}

// Defines the blocking method `name`, and the asynchronous method start_`name`.
template <typename Self, typename... Arguments>
void DefineCall(py::class_<Self>& type, const std::string& name,
                CallStarter (*prepare)(PythonCall&, const Self&, const Arguments&...),
                LoopChoice choice = LoopChoice::kMainLoop) {
  type.def(name.c_str(), [prepare, choice](const Self& self, const Arguments&... arguments) {
    const auto loop = GetValueOrRaise(self.GetCallRunner().ChooseLoopForWaiting(choice));
    PythonCall call(loop->runtime);
    const CallStarter start = ApplyStartTime(prepare(call, self, arguments...));
    RunWithoutGil([&] {
      call.GetWaiter().RunCall([&] { return CallRunner::StartOnLoop(*loop, start); },
                               RunSignalHandlers);
    });
    RaiseIfError({});
    return call.GetResult();
  });
  type.def(("start_" + name).c_str(),
           [prepare](const Self& self, const std::shared_ptr<CompletionQueue>& queue,
                     const py::function& on_done, const Arguments&... arguments) {
             const auto start = [&](PythonCall& call) {
               return ApplyStartTime(prepare(call, self, arguments...))();
             };
             return CallHandle{queue, queue->StartCall(start, on_done)};
           });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  DefineBufferClass(module);
  DefineFileFunctions(module);
  DefineHashingFunctions(module);
  DefineValuePartsClass(module);
  module.attr("call_start_time_ns") = py::handle(GetStartTimeVariable());
  module.def("is_library_on_stack", IsLibraryOnStack);
  py::class_<SetOptions>(module, "SetOptions").def(py::init(&MakeSetOptions));
  py::class_<CallHandle>(module, "Call").def("cancel", &CallHandle::Cancel);
  py::class_<CompletionQueue, std::shared_ptr<CompletionQueue>>(module, "CompletionQueue")
      .def(py::init())
      .def("fileno", &CompletionQueue::GetDescriptor)
      .def("run_callbacks", &CompletionQueue::RunCallbacks)
      .def("cancel_all_calls", &CompletionQueue::CancelAllCalls);

  py::class_<PythonLease> lease(module, "Lease");
  lease.def("release_in_background", &PythonLease::ReleaseInBackground);
  DefineCall(lease, "store", PrepareStore);
  DefineCall(lease, "report_unstorable_result", PrepareRelease<true>);
  DefineCall(lease, "release", PrepareRelease<false>);

  py::class_<Client> client(module, "Client");
  client.def(py::init(&CreateClient)).def("get_counters", &Client::GetCounters);
  client.def("get_statistics", GetStatistics);
  DefineDatasetClasses(module, client);
  DefineCall(client, "set", PrepareSet, LoopChoice::kAnyLoop);
  DefineCall(client, "create", PrepareCreate);
  DefineCall(client, "set_many", PrepareSetMany);
  DefineCall(client, "get", PrepareGet<false>, LoopChoice::kAnyLoop);
  DefineCall(client, "get_typed", PrepareGet<true>, LoopChoice::kAnyLoop);
  DefineCall(client, "get_many", PrepareGetMany);
  DefineCall(client, "get_into", PrepareGetInto, LoopChoice::kAnyLoop);
  DefineCall(client, "read_or_acquire_lease", PrepareReadOrAcquire);
  DefineCall(client, "get_range", PrepareGetRange, LoopChoice::kAnyLoop);
  DefineCall(client, "get_ranges", PrepareGetRanges, LoopChoice::kAnyLoop);
  DefineCall(client, "stat", PrepareStat);
  DefineCall(client, "explain_miss", PrepareExplainMiss);
  DefineCall(client, "describe_token", PrepareDescribeToken);
  DefineCall(client, "delete", PrepareDelete);
  DefineCall(client, "delete_version", PrepareRemoveVersion<RecordKind::kDeleted>);
  DefineCall(client, "expire_version", PrepareRemoveVersion<RecordKind::kExpired>);
  DefineCall(client, "list_keys", PrepareListKeys);
  DefineCall(client, "list_page", PrepareListPage);
  DefineCall(client, "list_entries", PrepareListEntries<EntrySelection::kAll>);
  DefineCall(client, "list_first_entries", PrepareListEntries<EntrySelection::kAny>);
  DefineCall(client, "delete_prefix", PrepareDeletePrefix);
}

}  // namespace stripecache
