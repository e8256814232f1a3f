# libcurl is loaded on first use: see curl_library.h.
find_path(CURL_INCLUDE_DIRECTORY curl/curl.h REQUIRED)
find_library(ZSTD_LIBRARY libzstd.a REQUIRED)

add_caldera_module(backup caldera_blockmap ${ZSTD_LIBRARY} ${CMAKE_DL_LIBS})
