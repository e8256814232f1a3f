#include "backup/curl_library.h"

#include <dlfcn.h>

namespace caldera::backup {
namespace {

Result<CurlLibrary> open_library() {
  void* const handle = dlopen("libcurl.so.4", RTLD_NOW);
  const auto bind = [&]<typename Function>(Function& function, const char* name) {
    function = reinterpret_cast<Function>(dlsym(handle, name));
    return function != nullptr;
  };
  CurlLibrary curl{};
  if (handle == nullptr || !bind(curl.global_init, "curl_global_init") ||
      !bind(curl.easy_init, "curl_easy_init") || !bind(curl.easy_cleanup, "curl_easy_cleanup") ||
      !bind(curl.easy_reset, "curl_easy_reset") || !bind(curl.easy_setopt, "curl_easy_setopt") ||
      !bind(curl.easy_perform, "curl_easy_perform") ||
      !bind(curl.easy_getinfo, "curl_easy_getinfo") ||
      !bind(curl.easy_header, "curl_easy_header") ||
      !bind(curl.easy_strerror, "curl_easy_strerror") ||
      !bind(curl.slist_append, "curl_slist_append") ||
      !bind(curl.slist_free_all, "curl_slist_free_all")) {
    return make_error(ErrorCode::kUnsupported, "S3 needs the package libcurl4, 7.88 or later: {}",
                      dlerror());  // NOLINT(concurrency-mt-unsafe): glibc's is thread-local.
  }
  if (const CURLcode code = curl.global_init(CURL_GLOBAL_DEFAULT); code != CURLE_OK) {
    return make_error(ErrorCode::kIo, "cannot initialize libcurl: {}", curl.easy_strerror(code));
  }
  return curl;
}

}  // namespace

Result<const CurlLibrary*> load_curl_library() {
  static const Result<CurlLibrary> library = open_library();
  RETURN_IF_ERROR(library);
  return &*library;
}

}  // namespace caldera::backup
