add_caldera_module(metadata caldera_protocol $<TARGET_NAME_IF_EXISTS:caldera_raft>)
