# Abseil's containers are header-only, except for the iterator checks of sanitizer builds.
find_library(ABSEIL_LOGGING_LIBRARY libabsl_raw_logging_internal.a REQUIRED)
add_caldera_module(wal caldera_runtime ${ABSEIL_LOGGING_LIBRARY})
