add_caldera_module(wal caldera_runtime ${ABSL_BTREE_LIBRARIES})
