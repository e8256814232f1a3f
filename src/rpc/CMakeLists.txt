add_caldera_module(rpc caldera_runtime OpenSSL::SSL ${IPSEC_MB_LIBRARY} protobuf::libprotobuf-lite)
