# Libraries are linked statically or used header-only wherever Debian allows it, so that the binary
# and libisal.so.2 run on a machine without the build dependencies. OpenSSL is the system's shared
# library, so that its security updates apply.
set(Protobuf_USE_STATIC_LIBS ON)

find_package(Boost 1.81 REQUIRED)
find_package(GTest REQUIRED)
# An existing build tree may have cached the paths of the static libraries.
unset(OPENSSL_CRYPTO_LIBRARY CACHE)
unset(OPENSSL_SSL_LIBRARY CACHE)
find_package(OpenSSL 3 REQUIRED)
find_package(Protobuf REQUIRED)
find_package(Threads REQUIRED)
find_library(IPSEC_MB_LIBRARY libIPSec_MB.a REQUIRED)
find_library(ISAL_LIBRARY isal REQUIRED)
find_library(URING_LIBRARY liburing.a REQUIRED)
foreach(name raw_hash_set throw_delegate raw_logging_internal)
  find_library(ABSL_${name}_LIBRARY libabsl_${name}.a REQUIRED)
  list(APPEND ABSL_LIBRARIES ${ABSL_${name}_LIBRARY})
endforeach()
