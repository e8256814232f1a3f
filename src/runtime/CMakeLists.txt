add_caldera_module(runtime caldera_base OpenSSL::Crypto ${URING_LIBRARY})
