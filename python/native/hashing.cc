#include "hashing.h"

#include <nettle/umac.h>

#include <algorithm>
#include <array>
#include <functional>
#include <random>
#include <span>

#include "buffers.h"
#include "gil.h"

namespace stripecache {
namespace py = pybind11;
namespace {

umac128_ctx CreateUmacContext() {
  std::array<uint8_t, UMAC_KEY_SIZE> key;
  std::random_device device;
  std::ranges::generate(key, std::ref(device));
  umac128_ctx context;
  umac128_set_key(&context, key.data());
  return context;
}

// Every fingerprint has the same nonce, which is safe because none leaves the process.
py::bytes ComputeFingerprint(const py::tuple& buffers) {
  static const umac128_ctx initial_context = CreateUmacContext();
  const BorrowedValue value(buffers);
  std::array<uint8_t, UMAC128_DIGEST_SIZE> digest;
  RunWithoutGil([&] {
    umac128_ctx context = initial_context;
    for (const ByteSpan part : value.GetParts()) {
      umac128_update(&context, part.size(), reinterpret_cast<const uint8_t*>(part.data()));
    }
    umac128_digest(&context, digest.size(), digest.data());
  });
  return {reinterpret_cast<const char*>(digest.data()), digest.size()};
}

bool HasOneType(const py::list& values) {
  const std::span elements(PySequence_Fast_ITEMS(values.ptr()), values.size());
  return std::ranges::all_of(
      elements, [&](PyObject* element) { return Py_TYPE(element) == Py_TYPE(elements[0]); });
}

}  // namespace

void DefineHashingFunctions(py::module_& module) {
  module.def("compute_fingerprint", ComputeFingerprint).def("has_one_type", HasOneType);
}

}  // namespace stripecache
