# Each NAME_fuzzer.cc becomes a libFuzzer executable, linked with the modules whose headers it
# includes. Only the preset `fuzz` has the coverage instrumentation, and runs them as tests.
set(CALDERA_FUZZ_SECONDS 15 CACHE STRING "How long ctest runs each fuzzer")

add_custom_target(fuzzers)
file(GLOB sources CONFIGURE_DEPENDS *_fuzzer.cc)
foreach(source IN LISTS sources)
  cmake_path(GET source STEM name)
  file(STRINGS ${source} modules REGEX "^#include \"")
  list(TRANSFORM modules REPLACE "^#include \"([a-z_]+)/.*" "caldera_\\1")
  list(FILTER modules EXCLUDE REGEX "^caldera_(support|unit)$")

  add_executable(${name} EXCLUDE_FROM_ALL ${source})
  target_link_libraries(${name} PRIVATE ${modules} caldera_test_support)
  target_link_options(${name} PRIVATE -fsanitize=fuzzer)
  add_dependencies(fuzzers ${name})
  if(CALDERA_SANITIZERS MATCHES "fuzzer")
    add_test(NAME ${name} COMMAND ${name} -seed=1 -max_total_time=${CALDERA_FUZZ_SECONDS})
    set_tests_properties(${name} PROPERTIES LABELS fuzz)
  endif()
endforeach()
