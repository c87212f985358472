#include "datasets.h"

#include <pybind11/stl.h>

#include <string>
#include <utility>
#include <vector>

#include "client/datasets/file_names.h"
#include "client/datasets/manifests.h"
#include "client/datasets/snapshots.h"
#include "client/datasets/write_history.h"
#include "errors.h"
#include "gil.h"

namespace stripecache {

// A key or prefix as a str, with the error handler of encode_key and decode_key.
struct KeyText : std::string {};

}  // namespace stripecache

template <>
struct pybind11::detail::type_caster<stripecache::KeyText> {
  PYBIND11_TYPE_CASTER(stripecache::KeyText, const_name("str"));

  // NOLINTBEGIN(readability-identifier-naming): pybind11 sets these names.
  bool load(handle source, bool /*converts*/) {
    if (!isinstance<str>(source)) return false;
    PyObject* encoded = PyUnicode_AsEncodedString(source.ptr(), "utf-8", "surrogateescape");
    if (encoded == nullptr) throw error_already_set();
    value = {reinterpret_steal<bytes>(encoded)};
    return true;
  }

  static handle cast(const std::string& key, return_value_policy /*policy*/, handle /*parent*/) {
    return PyUnicode_DecodeUTF8(key.data(), std::ssize(key), "surrogateescape");
  }
  // NOLINTEND(readability-identifier-naming)
};

namespace stripecache {
namespace py = pybind11;
namespace {

KeyText ConvertKey(std::string_view key) { return {std::string(key)}; }

template <typename Keys>
std::vector<KeyText> ConvertKeys(const Keys& keys) {
  std::vector<KeyText> texts;
  texts.reserve(keys.size());
  for (const std::string_view key : keys) texts.push_back(ConvertKey(key));
  return texts;
}

std::optional<KeyText> ConvertOptionalKey(std::optional<std::string_view> key) {
  return key ? std::optional(ConvertKey(*key)) : std::nullopt;
}

// A store lasts for one call, so all share this.
std::shared_ptr<ManifestCache> GetProcessManifests() {
  static const auto* const kManifests = new std::shared_ptr(std::make_shared<ManifestCache>());
  return *kManifests;
}

// The rules run with the GIL, so no thread holds one of their mutexes during a fork. Only these
// calls release it. They throw the exception of a signal handler or of `observer`.
class PythonStore final : public ClientStore {
 public:
  // Unless `observer` is None, it gets the name of an Operation and the key before each access.
  PythonStore(Client client, py::object observer)
      : ClientStore(std::move(client), GetProcessManifests()), observer_(std::move(observer)) {}

  Result<Listing> ListEntries(const ListOptions& options) override {
    const char* operation = options.stops_at_any_entry ? "TEST_EXISTENCE" : "LIST";
    return RunAccess(options.scope == ListScope::kOneEntry ? "STAT" : operation, options.prefix,
                     [&] { return ClientStore::ListEntries(options); });
  }
  Result<Value> Get(std::string_view key) override {
    return RunAccess("READ", key, [&] { return ClientStore::Get(key); });
  }
  Status Delete(std::string_view key) override {
    return RunAccess("REMOVE", key, [&] { return ClientStore::Delete(key); });
  }
  // Only a SnapshotWriter calls these, and never with an observer.
  Status Set(std::string_view key, std::string_view value, const SetOptions& options) override {
    return RunAccess("REPLACE", key, [&] { return ClientStore::Set(key, value, options); });
  }
  Status DeletePrefix(std::string_view prefix) override {
    return RunAccess("REMOVE", prefix, [&] { return ClientStore::DeletePrefix(prefix); });
  }
  LeaseOutcome AcquireLease(std::string_view key) override {
    return RunAccess("STAT", key, [&] { return ClientStore::AcquireLease(key); });
  }
  void ReleaseLease(Lease& lease) override {
    RunWithoutGil([&] { lease.Release(); });
    RaiseIfError({});
  }

 private:
  template <typename Access>
  auto RunAccess(const char* operation, std::string_view key, const Access& access)
      -> decltype(access()) {
    if (!observer_.is_none()) observer_(operation, ConvertKey(key));
    auto outcome = RunWithoutGil(access);
    RaiseIfError({});
    return outcome;
  }

  const py::object observer_;
};

py::tuple ConvertFile(const ListedFile& file) {
  return py::make_tuple(ConvertKey(file.key), file.miss_reason, file.size_bytes, file.version,
                        ToSeconds(file.creation_time), file.is_absent);
}

void DefineNameFunctions(py::module_& module) {
  module.def("list_ancestors", [](const KeyText& key) { return ConvertKeys(ListAncestors(key)); });
  module.def("get_hive_prefix",
             [](const KeyText& key) { return ConvertOptionalKey(GetHivePrefix(key)); });
  module.def("find_snapshot_root", [](const KeyText& key) {
    const std::optional<SnapshotKeys> keys = FindSnapshot(key);
    return keys ? std::optional(ConvertKey(keys->GetRoot())) : std::nullopt;
  });
  module.def("is_zarr_document", [](const KeyText& key) { return IsZarrDocument(key); });
  module.def("is_manifest_key", [](const KeyText& key) { return IsManifestKey(key); });
  module.def("get_replacement_marker_key",
             [](const KeyText& key) { return ConvertKey(GetReplacementMarkerKey(key)); });
  module.def("list_placeholder_keys", [](const std::vector<KeyText>& keys) {
    return ConvertKeys(ListPlaceholderKeys({keys.begin(), keys.end()}));
  });
  module.def("make_manifest", [](const std::vector<KeyText>& keys, bool is_copy) {
    const Manifest manifest =
        MakeManifest(std::vector<std::string>(keys.begin(), keys.end()), is_copy);
    return std::pair(ConvertKey(manifest.key), py::bytes(manifest.value));
  });
  module.def("make_lost_file_options", MakeLostFileOptions);
  module.def("raise_lost_file_error", [](const KeyText& key, const std::string& miss_reason) {
    RaiseIfError(MakeLostFileError({key, miss_reason}));
  });
}

void DefineListingClass(py::module_& module) {
  using Self = const FileListing&;
  py::class_<FileListing>(module, "FileListing")
      .def_property_readonly("prefix", [](Self self) { return ConvertKey(self.prefix); })
      .def_property_readonly("is_incomplete_directory",
                             [](Self self) { return self.incomplete_directory.has_value(); })
      .def_property_readonly("is_uncertain",
                             [](Self self) {
                               return (!self.is_settled || self.is_truncated) &&
                                      !(self.files.empty() && self.deletes.empty());
                             })
      .def("has_loss_time", &FileListing::HasLossTime)
      .def("may_lack_files", [](Self self) { return self.MayLackFiles(); })
      .def("list_files",
           [](Self self) {
             py::list files;
             for (const ListedFile& file : self.files) files.append(ConvertFile(file));
             return files;
           })
      .def("list_unfinished_keys", [](Self self) { return ConvertKeys(self.unfinished_keys); })
      .def("select_prefix",
           [](Self self, const KeyText& prefix) { return self.SelectPrefix(prefix); })
      .def("add_placeholders",
           [](FileListing copy) {
             AddPlaceholders(copy);
             return copy;
           })
      .def("raise_if_incomplete", [](Self self, bool is_recursive) {
        if (self.IsIncomplete(is_recursive))
          RaiseIfError(MakeIncompleteError(self, "delete the dataset with rm(recursive=True)"));
      });
}

// Returns None unless the manifest of a snapshot has `key`.
py::object FindPublishedFile(PythonStore& store, const KeyText& key) {
  const std::optional<SnapshotKeys> keys = FindSnapshot(key);
  const ManifestPointer manifest = keys ? GetValueOrRaise(FetchManifest(store, *keys)) : nullptr;
  const SnapshotFile* file =
      manifest ? manifest->FindFile(key.substr(keys->GetRoot().size())) : nullptr;
  if (file == nullptr) return py::none();
  return ConvertFile({key, "", file->size_bytes, file->version, file->creation_time});
}

void DefineStoreClass(py::module_& module) {
  using Self = PythonStore&;
  py::class_<PythonStore>(module, "DatasetStore")
      .def("fetch_listing",
           [](Self self, const KeyText& prefix) {
             return GetValueOrRaise(FetchListing(self, {prefix}));
           })
      .def("fetch_first_files",
           [](Self self, const KeyText& prefix) {
             return GetValueOrRaise(
                 FetchListing(self, {.prefix = prefix, .stops_at_any_entry = true}));
           })
      .def("fetch_confirmed_listing",
           [](Self self, const KeyText& prefix, const std::string& delimiter) {
             return GetValueOrRaise(
                 FetchConfirmedListing(self, {.prefix = prefix, .delimiter = delimiter}));
           })
      .def("fetch_dataset_listing",
           [](Self self, const KeyText& prefix) {
             return GetValueOrRaise(FetchDatasetListing(self, prefix));
           })
      .def("may_have_unfinished_children",
           [](Self self, const FileListing& listing) {
             return GetValueOrRaise(MayHaveUnfinishedFiles(self, listing, /*is_recursive=*/false));
           })
      .def("add_absent_targets",
           [](Self self, FileListing copy, bool is_recursive) {
             RaiseIfError(AddAbsentTargets(self, copy, is_recursive));
             return copy;
           })
      .def("find_manifest_keys",
           [](Self self, const FileListing& listing) {
             std::vector<KeyText> keys;
             for (const auto& [key, files] : GetValueOrRaise(FindManifests(self, listing)))
               keys.push_back(ConvertKey(key));
             return keys;
           })
      .def("check_snapshot_write",
           [](Self self, const KeyText& key) { RaiseIfError(CheckSnapshotWrite(self, key)); })
      .def("find_published_file", FindPublishedFile)
      .def("start_snapshot",
           [](Self self, const KeyText& name, const SetOptions& options, bool keeps_previous) {
             return GetValueOrRaise(
                 SnapshotWriter::Start(self, name, {options.time_to_live, keeps_previous}));
           })
      .def("open_snapshot",
           [](Self self, const KeyText& name) -> std::optional<KeyText> {
             Result<std::string> root = OpenSnapshot(self, name);
             if (root.GetCode() == StatusCode::kMiss) return std::nullopt;
             return ConvertKey(GetValueOrRaise(std::move(root)));
           })
      .def("delete_snapshot",
           [](Self self, const KeyText& name) { RaiseIfError(DeleteSnapshot(self, name)); })
      .def("delete_unused_manifest",
           [](Self self, const KeyText& key) { RaiseIfError(DeleteUnusedManifest(self, key)); })
      .def("delete_superseded_manifests", [](Self self, const std::vector<KeyText>& keys) {
        RaiseIfError(
            DeleteSupersededManifests(self, std::vector<std::string>(keys.begin(), keys.end())));
      });
}

void DefineSnapshotWriterClass(py::module_& module) {
  using Self = SnapshotWriter&;
  py::class_<SnapshotWriter>(module, "SnapshotWriter")
      .def_property_readonly("root", [](Self self) { return ConvertKey(self.GetRoot()); })
      .def("publish", [](Self self, PythonStore& store) { RaiseIfError(self.Publish(store)); })
      .def("discard", [](Self self, PythonStore& store) { self.Discard(store); });
}

// Returns the first result of `read` that is not None, and the file if it is lost.
py::tuple ReadFile(MissClassifier& misses, PythonStore& store, const KeyText& key,
                   const py::function& read) {
  py::object result;
  std::string version;
  const bool needs_version = FindSnapshot(key).has_value();
  const auto read_value = [&] {
    result = read();
    if (needs_version) version = py::str(py::getattr(result, "version", py::str()));
    return result.is_none() ? Status(StatusCode::kMiss, "") : Status();
  };
  const FileRead outcome = GetValueOrRaise(misses.ReadFile(store, key, read_value, version));
  return py::make_tuple(
      outcome.is_hit ? result : py::none(),
      outcome.lost_file ? py::object(ConvertFile(*outcome.lost_file)) : py::none());
}

void DefineMissClassifierClass(py::module_& module) {
  using State = std::vector<std::tuple<KeyText, int64_t, uint32_t, uint32_t, uint64_t>>;
  const auto get_state = [](const MissClassifier& self) {
    State state;
    for (const auto& [directory, moment] : self.ListCreations()) {
      const auto& [revision, generation_sum] = moment.stamp;
      state.emplace_back(ConvertKey(directory), moment.time.count(), revision.term_hash,
                         revision.number, generation_sum);
    }
    return state;
  };
  const auto restore_state = [](const State& state) {
    auto misses = std::make_unique<MissClassifier>();
    for (const auto& [directory, time_ns, term_hash, number, generation_sum] : state)
      misses->SetCreation(directory, {Duration(time_ns), {{term_hash, number}, generation_sum}});
    return misses;
  };
  py::class_<MissClassifier>(module, "MissClassifier")
      .def(py::init())
      .def(py::init(restore_state))
      .def("get_state", get_state)
      .def("read_file", ReadFile)
      .def("record_miss", [](MissClassifier& self, const KeyText& key) { self.RecordMiss(key); })
      .def("is_in_opened_zarr",
           [](const MissClassifier& self, const KeyText& key) { return self.IsInOpenedZarr(key); });
}

void DefineWriteHistoryClass(py::module_& module) {
  using Self = WriteHistory&;
  py::class_<WriteHistory>(module, "WriteHistory")
      .def(py::init())
      .def("finish_write",
           [](Self self, PythonStore& store, MissClassifier& misses, const KeyText& key,
              int64_t monotonic_start_ns) {
             const std::chrono::steady_clock::time_point start_time(Duration{monotonic_start_ns});
             return ConvertKeys(GetValueOrRaise(self.FinishWrite(store, misses, key, start_time)));
           })
      .def("remove_key", [](Self self, const KeyText& key) { self.RemoveKey(key); })
      .def("remove_prefix", [](Self self, const KeyText& prefix) { self.RemovePrefix(prefix); })
      .def("remove_directory", [](Self self, const KeyText& directory) {
        return ConvertKeys(self.RemoveDirectory(directory));
      });
}

}  // namespace

void DefineDatasetClasses(py::module_& module, py::class_<Client>& client) {
  DefineNameFunctions(module);
  DefineListingClass(module);
  DefineSnapshotWriterClass(module);
  DefineStoreClass(module);
  DefineMissClassifierClass(module);
  DefineWriteHistoryClass(module);
  client.def(
      "get_dataset_store",
      [](const Client& self, py::object observer) {
        return std::make_unique<PythonStore>(self, std::move(observer));
      },
      py::arg("observer") = py::none());
}

}  // namespace stripecache
