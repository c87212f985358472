#include "file_functions.h"

#include <pybind11/stl.h>

#include <map>

#include "file_access.h"
#include "gil.h"
#include "library_file_hooks.h"

namespace stripecache {
namespace py = pybind11;
namespace {

struct BuiltinHook {
  PyMethodDef definition;
  vectorcallfunc original_call;
  py::object callback;
};

// Guarded by the GIL, and never destroyed, like the hooked functions.
std::map<PyObject*, BuiltinHook>& GetBuiltinHooks() {
  static auto& hooks = *new std::map<PyObject*, BuiltinHook>();
  return hooks;
}

PyObject* CallHookedBuiltin(PyObject* function, PyObject* const* arguments, size_t argument_count,
                            PyObject* keyword_names) {
  const BuiltinHook& hook = GetBuiltinHooks().at(function);
  if (IsFileRecordingEnabled()) {
    PyObject* result =
        PyObject_Vectorcall(hook.callback.ptr(), arguments, argument_count, keyword_names);
    if (!result) return nullptr;
    Py_DECREF(result);
  }
  return hook.original_call(function, arguments, argument_count, keyword_names);
}

// A wrapper would miss the aliases of `function`, and fail tests such as `in os.supports_dir_fd`.
void HookBuiltin(const py::handle& function, const py::function& callback) {
  auto* object = reinterpret_cast<PyCFunctionObject*>(function.ptr());
  if (!PyCFunction_Check(function.ptr()) || !object->vectorcall) {
    throw py::type_error("function must be a built-in function with a vectorcall slot");
  }
  const auto [entry, is_new] = GetBuiltinHooks().try_emplace(
      function.ptr(), BuiltinHook{*object->m_ml, object->vectorcall, callback});
  if (!is_new) return;
  // The interpreter bypasses the slot only for exact flags. This one has no effect on a function.
  entry->second.definition.ml_flags |= METH_COEXIST;
  object->m_ml = &entry->second.definition;
  object->vectorcall = CallHookedBuiltin;
  function.inc_ref();
}

template <typename Function>
auto RunUnrecorded(const Function& function) {
  const RecordingPause pause;
  return RunWithoutGil(function);
}

py::str DecodePath(const std::string& path) {
  PyObject* text = PyUnicode_DecodeFSDefaultAndSize(path.data(), std::ssize(path));
  if (!text) throw py::error_already_set();
  return py::reinterpret_steal<py::str>(text);
}

template <typename Element, typename Converter>
py::list ConvertElements(const std::vector<Element>& elements, const Converter& convert) {
  py::list results;
  for (const Element& element : elements) results.append(convert(element));
  return results;
}

py::tuple ConvertStatus(const FileStatus& status) {
  return py::make_tuple(static_cast<int>(status.kind), status.size_bytes,
                        status.modification_time_ns, status.change_time_ns, status.inode,
                        status.device);
}

py::tuple ConvertAccess(const FileAccess& access) {
  return py::make_tuple(static_cast<int>(access.operation), DecodePath(access.path),
                        DecodePath(access.working_directory), DecodePath(access.real_path),
                        ConvertStatus(access.status), ConvertElements(access.entries, DecodePath),
                        access.time_ns);
}

py::list ReadFileStatuses(const std::vector<std::string>& paths, bool must_be_settled) {
  std::vector<FileStatus> statuses(paths.size());
  RunUnrecorded([&] {
    std::ranges::transform(paths, statuses.begin(),
                           must_be_settled ? ReadSettledFileStatus : ReadFileStatus);
  });
  return ConvertElements(statuses, ConvertStatus);
}

}  // namespace

void DefineFileFunctions(py::module_& module) {
  module.def("hook_builtin", HookBuiltin)
      .def("install_library_file_hooks", InstallLibraryFileHooks)
      .def("set_file_recording", SetFileRecording)
      .def("get_context_id", GetContextId)
      .def("read_file_statuses", ReadFileStatuses);
  module.def("list_directory", [](const std::string& path) {
    return ConvertElements(RunUnrecorded([&] { return ListDirectory(path); }), DecodePath);
  });
  module.def("describe_file_access", [](uint8_t operation, int directory_descriptor,
                                        const std::string& path, int open_flags) {
    const auto describe = [&] {
      return DescribeAccess(FileOperation{operation}, directory_descriptor, path, open_flags);
    };
    return ConvertElements(RunUnrecorded(describe), ConvertAccess);
  });
  module.def("take_library_file_accesses", [] {
    return ConvertElements(TakeLibraryFileAccesses(), [](const LibraryFileAccess& entry) {
      return py::make_tuple(entry.context_id, ConvertAccess(entry.access));
    });
  });
}

}  // namespace stripecache
