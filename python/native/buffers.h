// Access to the memory of Python objects. Every function requires the GIL.
#pragma once

#include <pybind11/pybind11.h>

#include <memory>
#include <vector>

#include "client/runtime/buffer_pool.h"
#include "common/bytes.h"

namespace stripecache {

// The bytes of a C-contiguous buffer. The exporter cannot be resized or freed while this exists.
class BorrowedBuffer {
 public:
  // Raises TypeError or ValueError if the bytes of `exporter` do not represent its contents.
  explicit BorrowedBuffer(pybind11::handle exporter);

  ByteSpan GetBytes() const;
  // Raises TypeError if the buffer is read-only.
  MutableByteSpan GetMutableBytes() const;

 private:
  struct ViewDeleter {
    void operator()(Py_buffer* view) const;
  };

  std::unique_ptr<Py_buffer, ViewDeleter> view_;
};

// A value to store: one buffer, or a list or tuple of them.
class BorrowedValue {
 public:
  explicit BorrowedValue(pybind11::handle value);

  std::span<const ByteSpan> GetParts() const { return parts_; }

 private:
  std::vector<BorrowedBuffer> buffers_;
  std::vector<ByteSpan> parts_;
};

// A new Python object and its uninitialized contents.
struct AllocatedBuffer {
  pybind11::object object;
  MutableByteSpan bytes;
};

AllocatedBuffer AllocateBytesObject(size_t size_bytes);

// Requires that `bytes` is the only reference to its object.
pybind11::object TruncateBytesObject(pybind11::object bytes, size_t size_bytes);
// Returns a writable memoryview that keeps `buffer`.
pybind11::object CreateView(Buffer buffer);
// Defines the class that owns the memory of those views.
void DefineBufferClass(pybind11::module_& module);

}  // namespace stripecache
