#include "errors.h"

#include "client/datasets/file_listing.h"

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
    case StatusCode::kConflict:
      return errors.attr("VersionChangedError");
    case kDataLostCode:
      return errors.attr("DataLostError");
    default:
      return errors.attr("Error");
  }
}

}  // namespace

py::object DecodeText(const std::string& text) {
  return py::bytes(text).attr("decode")("utf-8", "backslashreplace");
}

void RaiseIfError(const Status& status) {
  if (PyErr_Occurred() == nullptr) {
    if (status.IsOk()) return;
    PyErr_SetObject(GetExceptionType(status.GetCode()).ptr(),
                    DecodeText(status.GetMessage()).ptr());
  }
  throw py::error_already_set();
}

py::object GetResultOrException(const std::function<py::object()>& function) {
  try {
    return function();
  } catch (const py::error_already_set& error) {
    if (error.trace()) PyException_SetTraceback(error.value().ptr(), error.trace().ptr());
    return error.value();
  }
}

}  // namespace stripecache
