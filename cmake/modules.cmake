# Defines the library caldera_NAME from every .cc and .proto file in and below the current
# directory. The remaining arguments are the libraries that it depends on.
function(add_caldera_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  file(GLOB_RECURSE schemas CONFIGURE_DEPENDS *.proto)
  add_library(caldera_${name} STATIC ${sources})
  target_link_libraries(caldera_${name} PUBLIC ${ARGN})
  foreach(schema IN LISTS schemas)
    add_schema(caldera_${name} ${schema})
  endforeach()
endfunction()

# Compiles the protobuf schema at the absolute path `schema` into `target`.
function(add_schema target schema)
  set(output_directory ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${output_directory})
  file(RELATIVE_PATH stem ${PROJECT_SOURCE_DIR}/src ${schema})
  cmake_path(REMOVE_EXTENSION stem)
  set(outputs ${output_directory}/${stem}.pb.cc ${output_directory}/${stem}.pb.h)
  add_custom_command(
    OUTPUT ${outputs}
    COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out ${output_directory} ${schema}
    DEPENDS ${schema})
  set_source_files_properties(${outputs} PROPERTIES COMPILE_OPTIONS -w)
  target_sources(${target} PRIVATE ${outputs})
  target_include_directories(${target} SYSTEM PUBLIC ${output_directory})
  target_link_libraries(${target} PUBLIC protobuf::libprotobuf-lite)
endfunction()

# Defines the GoogleTest executable NAME_test from every .cc file in and below `directory`, and runs
# its cases in `shard_count` processes. The remaining arguments are the libraries that it tests.
function(add_caldera_test name directory shard_count)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${directory}/*.cc)
  add_executable(${name}_test ${sources})
  target_link_libraries(${name}_test PRIVATE ${ARGN} GTest::gmock GTest::gtest_main
                                             caldera_test_support)
  math(EXPR last_index "${shard_count} - 1")
  foreach(index RANGE ${last_index})
    set(test_name ${name}_test)
    if(shard_count GREATER 1)
      string(APPEND test_name _${index})
    endif()
    add_test(NAME ${test_name} COMMAND ${name}_test)
    set_tests_properties(${test_name} PROPERTIES LABELS unit ENVIRONMENT
                         "GTEST_TOTAL_SHARDS=${shard_count};GTEST_SHARD_INDEX=${index}")
  endforeach()
endfunction()
