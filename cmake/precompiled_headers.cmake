# Precompiles HEADERS once, with the usage requirements of LIBRARIES, for all sources of TARGETS.
function(add_precompiled_header name)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "HEADERS;LIBRARIES;TARGETS")
  set(owner precompiled_${name})
  file(CONFIGURE OUTPUT empty.cc CONTENT "")
  add_library(${owner} OBJECT EXCLUDE_FROM_ALL ${PROJECT_BINARY_DIR}/empty.cc)
  target_link_libraries(${owner} PRIVATE ${argument_LIBRARIES})
  list(TRANSFORM argument_HEADERS REPLACE ".+" "<\\0>")
  target_precompile_headers(${owner} PRIVATE ${argument_HEADERS})

  # A .pch file contains absolute paths, so it is not cached, and ccache hashes the .sum file in its
  # place. That file can be constant, because -include makes ccache hash the headers themselves.
  set(header CMakeFiles/${owner}.dir/cmake_pch.hxx)
  set_target_properties(${owner} PROPERTIES CXX_COMPILER_LAUNCHER "")
  file(CONFIGURE OUTPUT ${header}.pch.sum CONTENT ${name})

  foreach(target IN LISTS argument_TARGETS)
    target_precompile_headers(${target} REUSE_FROM ${owner})
    target_compile_options(${target} PRIVATE "SHELL:-Xclang -include -Xclang ${header}")
  endforeach()
endfunction()

# A change of a listed header recompiles all of its targets, so list only those that most of their
# sources include anyway. See journal/ci-time.md for the gain.
set(runtime_headers
    algorithm deque filesystem map ranges set absl/container/btree_map.h
    google/protobuf/message_lite.h base/hash_map.h base/log.h base/strong_id.h runtime/disk.h
    runtime/future.h runtime/runtime.h runtime/semaphore.h runtime/task_scope.h)
set(protocol_headers
    ${runtime_headers} absl/container/btree_set.h boost/container/deque.hpp
    boost/container/flat_map.hpp boost/container/static_vector.hpp
    boost/multi_index/ordered_index.hpp boost/multi_index/sequenced_index.hpp
    boost/multi_index_container.hpp protocol/cluster_client.h protocol/failure_domain.h
    protocol/geometry.h protocol/map_types.h protocol/storage_messages.h protocol/volume.pb.h)
set(management_headers
    ${protocol_headers} management/context.h management/requests.h nlohmann/json.hpp)
set(test_headers gmock/gmock.h gtest/gtest.h support/simulator.h)

add_precompiled_header(
  runtime HEADERS ${runtime_headers} LIBRARIES caldera_base
  TARGETS caldera_bench caldera_nbd caldera_os caldera_protocol caldera_raft caldera_rpc
          caldera_runtime caldera_wal)
add_precompiled_header(
  protocol HEADERS ${protocol_headers} LIBRARIES caldera_protocol
  TARGETS caldera_backup caldera_blockmap caldera_chunk caldera_gateway caldera_metadata caldera_relay
          caldera_storage caldera_test_support caldera_worker)
add_precompiled_header(
  management HEADERS ${management_headers} LIBRARIES caldera_protocol
  TARGETS caldera_api caldera_cli caldera_management caldera_simulation)

get_directory_property(unit_tests DIRECTORY tests/unit BUILDSYSTEM_TARGETS)
get_directory_property(fuzzers DIRECTORY tests/fuzz BUILDSYSTEM_TARGETS)
list(FILTER fuzzers INCLUDE REGEX "_fuzzer$")
add_precompiled_header(
  unit_test HEADERS ${protocol_headers} ${test_headers} LIBRARIES caldera_test_support
  TARGETS ${unit_tests} ${fuzzers})
add_precompiled_header(
  cluster_test HEADERS ${management_headers} ${test_headers} cluster/gateway_fixture.h
  LIBRARIES caldera_simulation TARGETS cluster_test)
