#include "buffers.h"

#include <fmt/core.h>
#include <sys/mman.h>

#include <string_view>

#include "errors.h"

namespace stripecache {
namespace py = pybind11;
namespace {

// `format` has the syntax of PEP 3118, in which colons enclose field names.
bool HasPointerFields(std::string_view format) {
  bool is_field_name = false;
  for (const char code : format) {
    if (code == ':') is_field_name = !is_field_name;
    if (!is_field_name && std::string_view("OPz&").find(code) != std::string_view::npos) {
      return true;
    }
  }
  return false;
}

size_t GetAlignmentPadding(const void* address, size_t alignment) {
  return -reinterpret_cast<uintptr_t>(address) % alignment;
}

// Page faults in 4 KiB pages cost several times more than the transfer of a large value.
MutableByteSpan PrepareForReceiving(char* data, size_t size_bytes) {
  const size_t padding = GetAlignmentPadding(data, kHugePageBytes);
  if (size_bytes >= padding + kHugePageBytes) {
    madvise(data + padding, (size_bytes - padding) / kHugePageBytes * kHugePageBytes,
            MADV_HUGEPAGE);
  }
  return std::as_writable_bytes(std::span(data, size_bytes));
}

py::object TakeNewObject(PyObject* object) {
  if (object == nullptr) throw py::error_already_set();
  return py::reinterpret_steal<py::object>(object);
}

}  // namespace

BorrowedBuffer::BorrowedBuffer(py::handle exporter) : view_(new Py_buffer{}) {
  if (PyObject_CheckBuffer(exporter.ptr()) == 0) {
    throw py::type_error(fmt::format(
        "expected a buffer such as bytes, not {}; encode text, and use set_object for tables",
        Py_TYPE(exporter.ptr())->tp_name));
  }
  // NumPy has no format string for datetime64 and timedelta64, but its dtype reports pointers.
  const py::object has_objects =
      py::getattr(py::getattr(exporter, "dtype", py::none()), "hasobject", py::none());
  const int flags = has_objects.is_none() ? PyBUF_RECORDS_RO : PyBUF_STRIDED_RO;
  if (PyObject_GetBuffer(exporter.ptr(), view_.get(), flags) != 0) throw py::error_already_set();
  if (py::bool_(has_objects) || (view_->format != nullptr && HasPointerFields(view_->format))) {
    throw py::type_error(
        "the buffer holds pointers (dtype object), which have no meaning in another process; "
        "convert it to a fixed-width dtype");
  }
  if (PyBuffer_IsContiguous(view_.get(), 'C') == 0) {
    throw py::value_error(
        "the buffer is Fortran-ordered or strided, not C-contiguous; use set_object and "
        "get_object, or numpy.ascontiguousarray");
  }
}

ByteSpan BorrowedBuffer::GetBytes() const {
  return {static_cast<const std::byte*>(view_->buf), static_cast<size_t>(view_->len)};
}

MutableByteSpan BorrowedBuffer::GetMutableBytes() const {
  if (view_->readonly != 0) {
    throw py::type_error("the buffer is read-only; pass a bytearray or a writable array");
  }
  return {static_cast<std::byte*>(view_->buf), static_cast<size_t>(view_->len)};
}

void BorrowedBuffer::ViewDeleter::operator()(Py_buffer* view) const {
  PyBuffer_Release(view);
  delete view;
}

BorrowedValue::BorrowedValue(py::handle value) {
  const bool is_sequence = py::isinstance<py::list>(value) || py::isinstance<py::tuple>(value);
  const py::tuple exporters =
      is_sequence ? py::tuple(py::reinterpret_borrow<py::object>(value)) : py::make_tuple(value);
  for (const py::handle exporter : exporters) {
    parts_.push_back(buffers_.emplace_back(exporter).GetBytes());
  }
}

AllocatedBuffer AllocateBytesObject(size_t size_bytes) {
  const py::object bytes =
      TakeNewObject(PyBytes_FromStringAndSize(nullptr, static_cast<Py_ssize_t>(size_bytes)));
  return {bytes, PrepareForReceiving(PyBytes_AsString(bytes.ptr()), size_bytes)};
}

py::object TruncateBytesObject(py::object bytes, size_t size_bytes) {
  PyObject* object = bytes.release().ptr();
  _PyBytes_Resize(&object, static_cast<Py_ssize_t>(size_bytes));
  return TakeNewObject(object);
}

py::object CreateView(Buffer buffer) { return py::memoryview(py::cast(std::move(buffer))); }

void DefineBufferClass(py::module_& module) {
  py::class_<Buffer>(module, "Buffer", py::buffer_protocol()).def_buffer([](Buffer& buffer) {
    return py::buffer_info(reinterpret_cast<uint8_t*>(buffer.bytes.data()),
                           static_cast<py::ssize_t>(buffer.bytes.size()));
  });
}

}  // namespace stripecache
