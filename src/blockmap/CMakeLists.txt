add_caldera_module(blockmap caldera_chunk ${ABSL_BTREE_LIBRARIES})
