// The extension module stripecache._native. Its types are declared in _native.pyi.

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <optional>
#include <string>

#include "buffers.h"
#include "common/status.h"
#include "common/time.h"
#include "gil.h"
#include "stripecache/client.h"
#include "stripecache/lease.h"

namespace stripecache {
namespace py = pybind11;
namespace {

py::object GetExceptionType(StatusCode code) {
  const py::module_ errors = py::module_::import("stripecache._errors");
  switch (code) {
    case StatusCode::kInvalidArgument:
      return py::reinterpret_borrow<py::object>(PyExc_ValueError);
    case StatusCode::kRefused:
      return errors.attr("RefusedError");
    case StatusCode::kOutcomeUnknown:
      return errors.attr("OutcomeUnknownError");
    case StatusCode::kUnavailable:
      return errors.attr("UnavailableError");
    case StatusCode::kUnauthenticated:
      return errors.attr("AuthenticationError");
    default:
      return errors.attr("Error");
  }
}

// Messages and content types may contain bytes that are not UTF-8.
py::object DecodeText(const std::string& text) {
  return py::bytes(text).attr("decode")("utf-8", "backslashreplace");
}

// An exception that a signal handler or an allocation left set takes precedence over `status`.
void RaiseIfError(const Status& status) {
  if (PyErr_Occurred() == nullptr) {
    if (status.IsOk()) return;
    PyErr_SetObject(GetExceptionType(status.GetCode()).ptr(),
                    DecodeText(status.GetMessage()).ptr());
  }
  throw py::error_already_set();
}

template <typename T>
T GetValueOrRaise(Result<T> result) {
  RaiseIfError(result.GetStatus());
  return *std::move(result);
}

// Returns nullopt for a miss.
std::optional<ObjectInfo> GetInfoOrRaise(Result<ObjectInfo> result) {
  if (result.GetCode() == StatusCode::kMiss && PyErr_Occurred() == nullptr) return std::nullopt;
  return GetValueOrRaise(std::move(result));
}

// Receives a value directly into a new Python object.
class ValueReader {
 public:
  // If `is_typed`, a value with a content type is received into an aligned view instead of bytes.
  explicit ValueReader(bool is_typed) : is_typed_(is_typed) {}

  // Requires an enclosing RunWithoutGil.
  Result<ObjectInfo> ReadValue(const Client& client, const std::string& key) {
    return client.GetWithAllocator(key, [this](const ObjectInfo& info) {
      return RunWithGil([&] { return AllocateBuffer(info); });
    });
  }

  py::object GetValue() const { return buffer_.object; }
  py::object GetTypedValue() const {
    return py::make_tuple(DecodeText(content_type_), buffer_.object);
  }

 private:
  Result<MutableByteSpan> AllocateBuffer(const ObjectInfo& info) {
    content_type_ = info.content_type;
    try {
      buffer_ = is_typed_ && !content_type_.empty() ? AllocateAlignedView(info.size_bytes)
                                                    : AllocateBytesObject(info.size_bytes);
    } catch (const py::error_already_set&) {
      return MakeError(StatusCode::kSystemError, "cannot allocate {} bytes for the value",
                       info.size_bytes);
    }
    return buffer_.bytes;
  }

  const bool is_typed_;
  std::string content_type_;
  AllocatedBuffer buffer_;
};

Client CreateClient(const std::string& address, int64_t timeout_ns, const std::string& token_file) {
  return GetValueOrRaise(RunWithoutGil([&] {
    return Client::Create({.address = address,
                           .token_file = token_file,
                           .timeout = Duration(timeout_ns),
                           .is_interrupted = RunSignalHandlers});
  }));
}

SetOptions MakeSetOptions(std::optional<int64_t> ttl_ns, int64_t recompute_cost_ns,
                          std::string content_type) {
  return {std::optional<Duration>(ttl_ns), Duration(recompute_cost_ns), std::move(content_type)};
}

void SetValue(const Client& client, const std::string& key, py::handle value,
              const SetOptions& options) {
  const BorrowedValue borrowed(value);
  RaiseIfError(RunWithoutGil([&] { return client.SetParts(key, borrowed.GetParts(), options); }));
}

py::object GetValue(const Client& client, const std::string& key) {
  ValueReader reader(/*is_typed=*/false);
  const auto info = GetInfoOrRaise(RunWithoutGil([&] { return reader.ReadValue(client, key); }));
  return info ? reader.GetValue() : py::none();
}

py::object GetTypedValue(const Client& client, const std::string& key) {
  ValueReader reader(/*is_typed=*/true);
  const auto info = GetInfoOrRaise(RunWithoutGil([&] { return reader.ReadValue(client, key); }));
  return info ? reader.GetTypedValue() : py::none();
}

std::optional<uint64_t> GetValueInto(const Client& client, const std::string& key,
                                     py::handle buffer) {
  const BorrowedBuffer borrowed(buffer);
  const MutableByteSpan bytes = borrowed.GetMutableBytes();
  const auto info = GetInfoOrRaise(RunWithoutGil([&] { return client.GetInto(key, bytes); }));
  return info ? std::optional(info->size_bytes) : std::nullopt;
}

py::object StatKey(const Client& client, const std::string& key) {
  const auto info = GetInfoOrRaise(RunWithoutGil([&] { return client.Stat(key); }));
  if (!info) return py::none();
  return py::make_tuple(
      info->size_bytes, info->version, ToSeconds(info->creation_time.time_since_epoch()),
      info->time_to_live ? std::optional(ToSeconds(*info->time_to_live)) : std::nullopt,
      DecodeText(info->content_type), ToSeconds(info->recompute_cost));
}

void DeleteKey(const Client& client, const std::string& key) {
  RaiseIfError(RunWithoutGil([&] { return client.Delete(key); }));
}

std::vector<py::bytes> ListKeys(const Client& client, const std::string& prefix) {
  const auto keys = GetValueOrRaise(RunWithoutGil([&] { return client.ListKeys(prefix); }));
  return {keys.begin(), keys.end()};
}

uint64_t DeletePrefix(const Client& client, const std::string& prefix) {
  return GetValueOrRaise(RunWithoutGil([&] { return client.DeletePrefix(prefix); }));
}

// Returns None once `accept_value(content_type, data)` has returned true.
py::object ReadOrAcquire(const Client& client, const std::string& key,
                         const py::function& accept_value, std::optional<int64_t> wait_timeout_ns) {
  ValueReader reader(/*is_typed=*/true);
  const auto read = [&]() -> Status {
    RETURN_IF_ERROR(reader.ReadValue(client, key).GetStatus());
    return RunWithGil([&]() -> Status {
      try {
        if (py::bool_(accept_value(*reader.GetTypedValue()))) return {};
        return {StatusCode::kCorrupt, "the value cannot be decoded"};
      } catch (py::error_already_set& error) {
        error.restore();
        return {StatusCode::kInterrupted, "accept_value raised an exception"};
      }
    });
  };
  std::unique_ptr<Lease> lease = GetValueOrRaise(RunWithoutGil([&] {
    return ReadOrAcquireLease(client, key, read, std::optional<Duration>(wait_timeout_ns));
  }));
  return lease ? py::cast(std::move(lease)) : py::none();
}

void StoreResult(Lease& lease, py::handle value, const SetOptions& options) {
  const BorrowedValue borrowed(value);
  RaiseIfError(RunWithoutGil([&] { return lease.StoreResult(borrowed.GetParts(), options); }));
}

void ReportUnstorableResult(Lease& lease) {
  RunWithoutGil([&] { lease.ReportUnstorableResult(); });
}

void ReleaseLease(Lease& lease) {
  RunWithoutGil([&] { lease.Release(); });
}

}  // namespace

PYBIND11_MODULE(_native, module) {
  py::class_<SetOptions>(module, "SetOptions").def(py::init(&MakeSetOptions));
  py::class_<Lease>(module, "Lease")
      .def("store", &StoreResult)
      .def("report_unstorable_result", &ReportUnstorableResult)
      .def("release", &ReleaseLease);
  py::class_<Client>(module, "Client")
      .def(py::init(&CreateClient))
      .def("set", &SetValue)
      .def("get", &GetValue)
      .def("get_typed", &GetTypedValue)
      .def("read_or_acquire_lease", &ReadOrAcquire)
      .def("get_into", &GetValueInto)
      .def("stat", &StatKey)
      .def("delete", &DeleteKey)
      .def("list_keys", &ListKeys)
      .def("delete_prefix", &DeletePrefix);
}

}  // namespace stripecache
