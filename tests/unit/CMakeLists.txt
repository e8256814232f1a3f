# These take minutes under sanitizers, so their cases run in several processes.
set(sharded_modules gateway management simulation storage)

# Each directory NAME becomes the executable NAME_test, which tests the module caldera_NAME.
file(GLOB entries CONFIGURE_DEPENDS LIST_DIRECTORIES true *)
foreach(entry IN LISTS entries)
  if(IS_DIRECTORY ${entry})
    cmake_path(GET entry FILENAME name)
    file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${entry}/*.cc)
    add_executable(${name}_test ${sources})
    target_include_directories(${name}_test PRIVATE ${PROJECT_SOURCE_DIR}/tests)
    target_link_libraries(${name}_test PRIVATE caldera_${name} GTest::gmock GTest::gtest_main
                                               caldera_test_support)
    if(name IN_LIST sharded_modules)
      foreach(index RANGE 31)
        add_test(NAME ${name}_test_${index} COMMAND ${name}_test)
        set_tests_properties(${name}_test_${index} PROPERTIES LABELS unit
                             ENVIRONMENT "GTEST_TOTAL_SHARDS=32;GTEST_SHARD_INDEX=${index}")
      endforeach()
    else()
      add_test(NAME ${name}_test COMMAND ${name}_test)
      set_tests_properties(${name}_test PROPERTIES LABELS unit)
    endif()
  endif()
endforeach()

# The management operations are tested against real nodes.
target_link_libraries(management_test PRIVATE caldera_storage)

# The gateway is tested in the simulated cluster.
target_link_libraries(gateway_test PRIVATE caldera_simulation)

# The method table is compared with the declarations of all modules.
set_source_files_properties(
  rpc/method_table_test.cc PROPERTIES COMPILE_DEFINITIONS
                                      SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
