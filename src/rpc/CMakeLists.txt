add_caldera_module(rpc caldera_runtime OpenSSL::SSL protobuf::libprotobuf-lite)
