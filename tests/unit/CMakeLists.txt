# These take minutes under sanitizers, so their cases run in several processes.
set(sharded_modules management simulation storage)

# Each directory NAME becomes the executable NAME_test, which tests the module caldera_NAME.
file(GLOB entries CONFIGURE_DEPENDS LIST_DIRECTORIES true *)
foreach(entry IN LISTS entries)
  if(IS_DIRECTORY ${entry})
    cmake_path(GET entry FILENAME name)
    set(shard_count 1)
    if(name IN_LIST sharded_modules)
      set(shard_count 32)
    endif()
    add_caldera_test(${name} ${entry} ${shard_count} caldera_${name})
  endif()
endforeach()

# The management operations are tested against real nodes.
target_link_libraries(management_test PRIVATE caldera_storage)

# The method table is compared with the declarations of all modules.
set_source_files_properties(
  rpc/method_table_test.cc PROPERTIES COMPILE_DEFINITIONS
                                      SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}/src")
