add_executable(shard_driver main.cc shard_operations.cc synthetic_map.cc)
target_link_libraries(shard_driver PRIVATE caldera_cli)
