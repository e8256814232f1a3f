add_caldera_module(base Boost::headers Threads::Threads ${ISAL_LIBRARY})
target_include_directories(caldera_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(caldera_base PUBLIC FMT_HEADER_ONLY SPDLOG_FMT_EXTERNAL)
