#include "listing.h"

#include <pybind11/stl.h>

#include "client/listing/entry_list_operation.h"
#include "errors.h"

namespace stripecache {
namespace py = pybind11;
namespace {

py::object ConvertPage(Result<ListPage> outcome) {
  const ListPage page = GetValueOrRaise(std::move(outcome));
  py::list objects;
  for (const auto& [key, size_bytes, version, creation_time] : page.objects) {
    objects.append(py::make_tuple(py::bytes(key), size_bytes, version,
                                  ToSeconds(creation_time.time_since_epoch())));
  }
  const std::vector<py::bytes> prefixes(page.common_prefixes.begin(), page.common_prefixes.end());
  return py::make_tuple(objects, prefixes, std::optional<py::bytes>(page.next_start_after));
}

py::object ConvertListing(Result<Listing> outcome) {
  const Listing listing = GetValueOrRaise(std::move(outcome));
  py::list entries;
  for (const auto& [key, kind, version, details, map_stamp, clock_lead] : listing.entries) {
    entries.append(py::make_tuple(py::bytes(key), GetRecordKindName(kind), FormatVersion(version),
                                  details.size_bytes, ToSeconds(details.creation_time)));
  }
  const std::optional<py::bytes> incomplete_directory(listing.incomplete_directory);
  py::list deletes;
  for (const ListedKey& deleted : listing.deletes)
    deletes.append(py::make_tuple(py::bytes(deleted.key), FormatVersion(deleted.version)));
  LossTimes times = listing.loss_times;
  times.RaiseTimes({listing.resets.latest_time, listing.resets.latest_time});
  return py::make_tuple(entries, ToSeconds(times.direct_time), ToSeconds(times.nested_time),
                        incomplete_directory, deletes, listing.is_settled && !listing.is_truncated);
}

}  // namespace

CallStarter PrepareListKeys(PythonCall& call, const Client& client, const std::string& prefix) {
  using Keys = Result<std::vector<std::string>>;
  const auto convert = [](Keys outcome) {
    const auto keys = GetValueOrRaise(std::move(outcome));
    return py::cast(std::vector<py::bytes>(keys.begin(), keys.end()));
  };
  return [&, convert] { return client.ListKeysAsync(prefix, call.MakeCallback<Keys>(convert)); };
}

CallStarter PrepareListPage(PythonCall& call, const Client& client, const std::string& prefix,
                            const std::string& start_after, const std::optional<uint64_t>& limit,
                            const std::string& delimiter) {
  return [&call, &client, query = ListQuery{prefix, start_after, limit, delimiter}] {
    return client.ListAsync(query, call.MakeCallback<Result<ListPage>>(ConvertPage));
  };
}

CallStarter PrepareEntryListing(PythonCall& call, const Client& client, const std::string& prefix,
                                EntrySelection selection) {
  const ListOptions options{.prefix = prefix,
                            .scope = ListScope::kEntries,
                            .stops_at_any_entry = selection == EntrySelection::kAny};
  return [&call, &client, options] {
    return ListEntriesAsync(client, options, call.MakeCallback<Result<Listing>>(ConvertListing));
  };
}

}  // namespace stripecache
