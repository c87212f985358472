#include "value_parts.h"

#include <fmt/core.h>

#include <cerrno>
#include <string>
#include <utility>

#include "buffers.h"
#include "common/units.h"

namespace stripecache {
namespace py = pybind11;
namespace {

// The threads of PyArrow and DuckDB take the GIL for each write, so a write runs no Python code and
// copies no large bytes object. See journal/dataset-losses.md.
class ValueParts {
 public:
  ValueParts(py::str path, uint64_t max_size_bytes)
      : path_(std::move(path)), max_size_bytes_(max_size_bytes) {}

  uint64_t GetSizeBytes() const { return size_bytes_; }
  bool IsDiscarded() const { return parts_.is_none() || has_rejected_string_; }
  void Close() { is_closed_ = true; }

  size_t Write(const py::handle& data) {
    if (is_closed_) throw py::value_error("write to closed file");
    // numpy.savetxt tries a str first, and repeats the write with bytes.
    has_rejected_string_ = PyUnicode_Check(data.ptr());
    if (has_rejected_string_) throw py::type_error("a bytes-like object is required, not 'str'");
    // A failure discards the value, because native code can catch it and then close the file.
    try {
      return AppendBuffer(data);
    } catch (...) {
      parts_ = py::none();
      throw;
    }
  }

  // Returns None after a failed write, and after the first call.
  py::object TakeParts() {
    if (has_rejected_string_) parts_ = py::none();
    py::object parts = std::exchange(parts_, py::none());
    if (!parts.is_none()) AppendTail(parts);
    return parts;
  }

 private:
  static constexpr size_t kMinPartBytes = 16 * kKiB;

  size_t AppendBuffer(const py::handle& data) {
    if (PyBytes_CheckExact(data.ptr())) {
      return AppendBytes(py::reinterpret_borrow<py::bytes>(data));
    }
    const BorrowedBuffer buffer(data);
    const ByteSpan bytes = buffer.GetBytes();
    CheckSize(bytes.size());
    return AppendBytes({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
  }

  size_t AppendBytes(const py::bytes& data) {
    const std::string_view bytes = data;
    CheckSize(bytes.size());
    size_bytes_ += bytes.size();
    if (IsDiscarded()) return bytes.size();
    if (bytes.size() < kMinPartBytes) {
      tail_.append(bytes);
      if (tail_.size() >= kMinPartBytes) AppendTail(parts_);
    } else {
      AppendTail(parts_);
      py::list(parts_).append(data);
    }
    return bytes.size();
  }

  void CheckSize(size_t added_bytes) const {
    if (size_bytes_ + added_bytes <= max_size_bytes_) return;
    const std::string message = fmt::format("a value has at most {} bytes", max_size_bytes_);
    PyErr_SetObject(PyExc_OSError, py::make_tuple(EFBIG, message, path_).ptr());
    throw py::error_already_set();
  }

  void AppendTail(py::list parts) {
    if (!tail_.empty()) parts.append(py::bytes(std::exchange(tail_, {})));
  }

  const py::str path_;
  const uint64_t max_size_bytes_;
  py::object parts_ = py::list();
  std::string tail_;  // The small writes that follow parts_.
  uint64_t size_bytes_ = 0;
  bool is_closed_ = false;
  bool has_rejected_string_ = false;  // In the latest write.
};

}  // namespace

void DefineValuePartsClass(py::module_& module) {
  py::class_<ValueParts>(module, "ValueParts")
      .def(py::init<py::str, uint64_t>())
      .def("write", &ValueParts::Write)
      .def("tell", &ValueParts::GetSizeBytes)
      .def("close", &ValueParts::Close)
      .def("is_discarded", &ValueParts::IsDiscarded)
      .def("take_parts", &ValueParts::TakeParts);
}

}  // namespace stripecache
