#include "http_client/http_client.h"

#include <dlfcn.h>

#include <filesystem>

namespace stripecache {

Result<const HttpClient*> LoadHttpClient() {
  // The sanitizers intercept dlopen, so that $ORIGIN would be the directory of their runtime.
  std::error_code error;
  const std::filesystem::path program = std::filesystem::read_symlink("/proc/self/exe", error);
  if (error) {
    return MakeError(StatusCode::kSystemError, "cannot read /proc/self/exe: {}", error.message());
  }
  const std::filesystem::path path = program.parent_path() / "../lib/stripecache/http_client.so";
  void* handle = dlopen(path.c_str(), RTLD_NOW);
  void* entry_point = handle != nullptr ? dlsym(handle, "GetModuleHttpClient") : nullptr;
  if (entry_point == nullptr) {
    return MakeError(StatusCode::kSystemError, "cannot load the HTTP client: {}", dlerror());
  }
  return reinterpret_cast<decltype(&GetModuleHttpClient)>(entry_point)();
}

}  // namespace stripecache
