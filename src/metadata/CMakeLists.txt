add_caldera_module(metadata caldera_chunk caldera_raft ${ABSL_BTREE_LIBRARIES})
