// libcurl needs 30 other shared libraries, which every command and node would load at its start.
// So it is loaded by the first request. See journal/backup-repository.md for the cost.
#pragma once

#include <curl/curl.h>

#include "base/result.h"

namespace caldera::backup {

struct CurlLibrary {
  decltype(&curl_global_init) global_init;
  decltype(&curl_easy_init) easy_init;
  decltype(&curl_easy_cleanup) easy_cleanup;
  decltype(&curl_easy_reset) easy_reset;
  decltype(&curl_easy_setopt) easy_setopt;
  decltype(&curl_easy_perform) easy_perform;
  decltype(&curl_easy_getinfo) easy_getinfo;
  decltype(&curl_easy_header) easy_header;
  decltype(&curl_easy_strerror) easy_strerror;
  decltype(&curl_slist_append) slist_append;
  decltype(&curl_slist_free_all) slist_free_all;
};

// Thread-safe. Fails with kUnsupported if the library is not installed.
Result<const CurlLibrary*> load_curl_library();

}  // namespace caldera::backup
