#include "net/tls/openssl.h"

#include <dlfcn.h>
#include <pthread.h>

#include <atomic>
#include <mutex>
#include <system_error>

namespace stripecache {
namespace {

enum class LibraryState : uint8_t { kAbsent, kLoaded, kCleanedUp };

constinit OpenSsl functions{};
constinit std::atomic<LibraryState> library_state = LibraryState::kAbsent;
constinit std::mutex load_mutex;

// Each OpenSslScope is a reader. The default kind would let busy threads delay a fork forever.
pthread_rwlock_t* scope_lock = nullptr;
constinit thread_local int scope_depth = 0;

void CreateScopeLock() {
  scope_lock = new pthread_rwlock_t(PTHREAD_RWLOCK_WRITER_NONRECURSIVE_INITIALIZER_NP);
}

// The host program may have initialized the same library, which then frees its state during exit,
// while other threads still transfer bytes.
void HandleCleanup() {
  pthread_rwlock_wrlock(scope_lock);
  library_state = LibraryState::kCleanedUp;
  pthread_rwlock_unlock(scope_lock);
}

#ifdef STRIPECACHE_LINK_OPENSSL

// The configuration path of a bundled library is one of the build machine.
constexpr uint64_t kConfigurationOption = OPENSSL_INIT_NO_LOAD_CONFIG;

Status ResolveFunctions() {
#define STRIPECACHE_RESOLVE_FUNCTION(name) functions.name = name;
  STRIPECACHE_OPENSSL_FUNCTIONS(STRIPECACHE_RESOLVE_FUNCTION)
  return {};
}

#else

constexpr uint64_t kConfigurationOption = OPENSSL_INIT_LOAD_CONFIG;

template <typename Function>
bool ResolveFunction(void* library, const char* name, Function& function) {
  function = reinterpret_cast<Function>(dlsym(library, name));
  return function != nullptr;
}

Status ResolveFunctions() {
  void* library = dlopen("libssl.so.3", RTLD_NOW);
#define STRIPECACHE_RESOLVE_FUNCTION(name) &&ResolveFunction(library, #name, functions.name)
  if (library != nullptr STRIPECACHE_OPENSSL_FUNCTIONS(STRIPECACHE_RESOLVE_FUNCTION)) return {};
  return MakeError(StatusCode::kSystemError, "TLS requires OpenSSL 3: {}", dlerror());
}

#endif

}  // namespace

constinit const OpenSsl& openssl = functions;

OpenSslScope::OpenSslScope() {
  if (scope_depth++ > 0) return;
  // Unlike the guard of a static variable, pthread_once cannot stay locked in a child.
  static pthread_once_t once = PTHREAD_ONCE_INIT;
  pthread_once(&once, [] {
    CreateScopeLock();
    // Only the thread id that has locked it can unlock it, so a child needs a new one.
    CHECK(pthread_atfork([] { pthread_rwlock_wrlock(scope_lock); },
                         [] { pthread_rwlock_unlock(scope_lock); }, CreateScopeLock) == 0);
  });
  pthread_rwlock_rdlock(scope_lock);
}

OpenSslScope::~OpenSslScope() {
  if (--scope_depth == 0) pthread_rwlock_unlock(scope_lock);
}

Status LoadOpenSsl() {
  if (library_state == LibraryState::kLoaded) return {};
  const std::lock_guard lock(load_mutex);
  if (library_state == LibraryState::kLoaded) return {};
  if (library_state == LibraryState::kCleanedUp)
    return {StatusCode::kUnavailable, "the process is exiting"};
  RETURN_IF_ERROR(ResolveFunctions());
  if (openssl.OPENSSL_init_ssl(kConfigurationOption | OPENSSL_INIT_NO_ATEXIT, nullptr) != 1 ||
      openssl.OPENSSL_atexit(HandleCleanup) != 1) {
    return MakeError(StatusCode::kSystemError, "cannot initialize OpenSSL: {}", TakeOpenSslError());
  }
  library_state = LibraryState::kLoaded;
  return {};
}

std::string TakeOpenSslError() {
  const uint64_t code = openssl.ERR_peek_error();
  openssl.ERR_clear_error();
  if (ERR_SYSTEM_ERROR(code)) return std::generic_category().message(ERR_GET_REASON(code));
  const char* reason = openssl.ERR_reason_error_string(code);
  return reason != nullptr ? reason : fmt::format("OpenSSL error {:#x}", code);
}

}  // namespace stripecache
