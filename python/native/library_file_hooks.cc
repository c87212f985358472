#include "library_file_hooks.h"

#include <Python.h>
#include <dlfcn.h>
#include <fcntl.h>
#include <gnu/libc-version.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <mutex>
#include <set>
#include <tuple>
#include <utility>

#include "import_tables.h"

// NOLINTBEGIN(performance-no-int-to-ptr): a hook receives each argument as an integer.
namespace stripecache {
namespace {

using enum FileOperation;

// Every hooked function takes at most six integers or pointers. They are passed in registers, also
// to a variadic function, so one signature forwards all.
using Arguments = std::array<intptr_t, 6>;
using LibraryFunction = intptr_t (*)(intptr_t, intptr_t, intptr_t, intptr_t, intptr_t, intptr_t);

constexpr int kNone = -1;

// The indexes of the arguments that name one path.
struct PathUse {
  FileOperation operation = kRead;
  int path_index = kNone;
  int directory_index = kNone;
};

enum class Convention : uint8_t {
  kPlain,
  kFlagsFollowPath,
  kModeFollowsPath,  // As in fopen.
  kFillsTemplate,    // The path is known only after the call.
};

struct HookedFunction {
  std::string_view symbol;
  std::array<PathUse, 3> uses;
  Convention convention = Convention::kPlain;
};

constexpr PathUse kWorkingDirectoryUse{kGetWorkingDirectory};

constexpr auto kHookedFunctions = std::to_array<HookedFunction>({
    {"open", {{{kOpen, 0}}}, Convention::kFlagsFollowPath},
    {"open64", {{{kOpen, 0}}}, Convention::kFlagsFollowPath},
    {"__open_2", {{{kOpen, 0}}}, Convention::kFlagsFollowPath},
    {"__open64_2", {{{kOpen, 0}}}, Convention::kFlagsFollowPath},
    {"openat", {{{kOpen, 1, 0}}}, Convention::kFlagsFollowPath},
    {"openat64", {{{kOpen, 1, 0}}}, Convention::kFlagsFollowPath},
    {"__openat_2", {{{kOpen, 1, 0}}}, Convention::kFlagsFollowPath},
    {"__openat64_2", {{{kOpen, 1, 0}}}, Convention::kFlagsFollowPath},
    {"fopen", {{{kOpen, 0}}}, Convention::kModeFollowsPath},
    {"fopen64", {{{kOpen, 0}}}, Convention::kModeFollowsPath},
    {"creat", {{{kReplace, 0}}}},
    {"creat64", {{{kReplace, 0}}}},
    {"mkstemp", {{{kReplace, 0}}}, Convention::kFillsTemplate},
    {"mkstemp64", {{{kReplace, 0}}}, Convention::kFillsTemplate},
    {"mkostemp", {{{kReplace, 0}}}, Convention::kFillsTemplate},
    {"mkostemp64", {{{kReplace, 0}}}, Convention::kFillsTemplate},
    {"mkdtemp", {{{kMakeDirectory, 0}}}, Convention::kFillsTemplate},
    {"stat", {{{kStat, 0}}}},
    {"stat64", {{{kStat, 0}}}},
    {"lstat", {{{kStat, 0}}}},
    {"lstat64", {{{kStat, 0}}}},
    {"fstatat", {{{kStat, 1, 0}}}},
    {"fstatat64", {{{kStat, 1, 0}}}},
    {"statx", {{{kStat, 1, 0}}}},
    // Libraries that were built for glibc before 2.33 call these.
    {"__xstat", {{{kStat, 1}}}},
    {"__xstat64", {{{kStat, 1}}}},
    {"__lxstat", {{{kStat, 1}}}},
    {"__lxstat64", {{{kStat, 1}}}},
    {"__fxstatat", {{{kStat, 2, 1}}}},
    {"__fxstatat64", {{{kStat, 2, 1}}}},
    {"access", {{{kTestExistence, 0}}}},
    {"faccessat", {{{kTestExistence, 1, 0}}}},
    {"opendir", {{{kList, 0}}}},
    {"fdopendir", {{{kList, kNone, 0}}}},
    {"scandir", {{{kList, 0}}}},
    {"scandir64", {{{kList, 0}}}},
    // DuckDB only resolves the path of a database that the process has open.
    {"readlink", {{{kResolve, 0}, {kStat, 0}}}},
    {"readlinkat", {{{kResolve, 1, 0}}}},
    {"realpath", {{{kResolve, 0}, {kStat, 0}}}},
    {"__realpath_chk", {{{kResolve, 0}, {kStat, 0}}}},
    {"getcwd", {kWorkingDirectoryUse}},
    {"__getcwd_chk", {kWorkingDirectoryUse}},
    {"mkdir", {{{kMakeDirectory, 0}}}},
    {"mkdirat", {{{kMakeDirectory, 1, 0}}}},
    {"rename", {{{kRead, 0}, {kRemove, 0}, {kLink, 1}}}},
    {"renameat", {{{kRead, 1, 0}, {kRemove, 1, 0}, {kLink, 3, 2}}}},
    {"link", {{{kRead, 0}, {kLink, 1}}}},
    {"linkat", {{{kRead, 1, 0}, {kLink, 3, 2}}}},
    {"unlink", {{{kRemove, 0}}}},
    {"unlinkat", {{{kRemove, 1, 0}}}},
    {"remove", {{{kRemove, 0}}}},
    {"rmdir", {{{kRemove, 0}}}},
});

struct AccessLog {
  std::mutex mutex;
  std::vector<LibraryFileAccess> accesses;
  std::set<std::tuple<uintptr_t, FileOperation, std::string, FileKind, int64_t>> recorded_keys;
};

std::array<LibraryFunction, kHookedFunctions.size()> original_functions;
std::atomic<bool> is_recording = false;
thread_local int pause_count = 0;

// Never destroyed, because the threads of libraries outlive static objects.
AccessLog& GetAccessLog() {
  static AccessLog& log = *new AccessLog();
  return log;
}

int ConvertMode(std::string_view mode) {
  const int access_mode = mode.find('+') != std::string_view::npos ? O_RDWR : O_WRONLY;
  if (mode.starts_with('r')) return O_RDONLY;
  if (mode.starts_with('a')) return access_mode | O_CREAT;
  return access_mode | O_CREAT | (mode.find('x') != std::string_view::npos ? O_EXCL : O_TRUNC);
}

void RecordPathUse(const PathUse& use, Convention convention, const Arguments& arguments) {
  const bool has_path = use.path_index != kNone;
  const char* path = has_path ? reinterpret_cast<const char*>(arguments[use.path_index]) : ".";
  if ((!has_path && use.operation == kRead) || !path || IsPseudoFile(path)) return;
  const int directory =
      use.directory_index == kNone ? AT_FDCWD : static_cast<int>(arguments[use.directory_index]);
  const intptr_t option = arguments[use.path_index + 1];
  const int flags = convention == Convention::kModeFollowsPath
                        ? ConvertMode(reinterpret_cast<const char*>(option))
                        : static_cast<int>(option);
  const uintptr_t context_id = GetContextId();
  for (FileAccess& access : DescribeAccess(use.operation, directory, path, flags)) {
    if (convention == Convention::kFillsTemplate) access.status = {};
    AccessLog& log = GetAccessLog();
    const std::lock_guard lock(log.mutex);
    const std::string paths = access.path + '\0' + access.real_path;
    const int64_t time_ns = access.operation == kReplace ? access.status.change_time_ns : 0;
    if (log.recorded_keys.emplace(context_id, access.operation, paths, access.status.kind, time_ns)
            .second) {
      log.accesses.push_back({context_id, std::move(access)});
    }
  }
}

void RecordCall(const HookedFunction& function, const Arguments& arguments) noexcept {
  if (!is_recording || pause_count > 0) return;
  const RecordingPause pause;
  const int error_number = errno;
  for (const PathUse& use : function.uses) RecordPathUse(use, function.convention, arguments);
  errno = error_number;
}

template <size_t kIndex, typename... Integers>
intptr_t CallHookedFunction(Integers... arguments) {
  constexpr const HookedFunction& kFunction = kHookedFunctions[kIndex];
  constexpr bool kFillsTemplate = kFunction.convention == Convention::kFillsTemplate;
  if (!kFillsTemplate) RecordCall(kFunction, {arguments...});
  const intptr_t result = original_functions[kIndex](arguments...);
  if (kFillsTemplate) RecordCall(kFunction, {arguments...});
  return result;
}

template <size_t... kIndexes>
std::vector<ImportReplacement> PrepareHooks(std::index_sequence<kIndexes...> /*indexes*/) {
  const std::array<LibraryFunction, sizeof...(kIndexes)> hooks{CallHookedFunction<kIndexes>...};
  std::vector<ImportReplacement> replacements;
  for (size_t index = 0; index < hooks.size(); ++index) {
    const std::string_view symbol = kHookedFunctions[index].symbol;
    if (void* original = dlsym(RTLD_DEFAULT, std::string(symbol).c_str())) {
      original_functions[index] = reinterpret_cast<LibraryFunction>(original);
      replacements.push_back({symbol, reinterpret_cast<void*>(hooks[index])});
    }
  }
  constexpr auto kUnlock = [] { GetAccessLog().mutex.unlock(); };
  pthread_atfork([] { GetAccessLog().mutex.lock(); }, kUnlock, kUnlock);
  return replacements;
}

}  // namespace

uintptr_t GetContextId() {
  const PyThreadState* state = PyGILState_GetThisThreadState();
  if (!state) return 0;
  return state->context ? reinterpret_cast<uintptr_t>(state->context) : 1;
}

void InstallLibraryFileHooks() {
  static const std::vector<ImportReplacement> replacements =
      PrepareHooks(std::make_index_sequence<kHookedFunctions.size()>());
  // The interpreter reports its own accesses, together with the frames that caused them.
  const std::array<const void*, 3> excluded_addresses{Py_GetPlatform(), gnu_get_libc_version(),
                                                      &is_recording};
  ReplaceImports(replacements, excluded_addresses);
}

void SetFileRecording(bool is_enabled) {
  if (!is_recording.exchange(is_enabled)) ForgetReplacedPaths();
}

bool IsFileRecordingEnabled() { return is_recording; }

std::vector<LibraryFileAccess> TakeLibraryFileAccesses() {
  AccessLog& log = GetAccessLog();
  const std::lock_guard lock(log.mutex);
  log.recorded_keys.clear();
  return std::exchange(log.accesses, {});
}

RecordingPause::RecordingPause() { ++pause_count; }

RecordingPause::~RecordingPause() { --pause_count; }

}  // namespace stripecache
// NOLINTEND(performance-no-int-to-ptr)
