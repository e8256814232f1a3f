add_caldera_module(base Boost::headers Threads::Threads ${ABSL_LIBRARIES} ${ISAL_LIBRARY})
target_include_directories(caldera_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
target_compile_definitions(caldera_base PUBLIC SPDLOG_FMT_EXTERNAL)
set_source_files_properties(format_version.cc PROPERTIES COMPILE_DEFINITIONS
                            CALDERA_VERSION="${PROJECT_VERSION}")

# Sanitizers bring their own allocator. See journal/network-io.md for the gain.
if(NOT CALDERA_SANITIZERS)
  find_library(JEMALLOC_LIBRARY libjemalloc_pic.a REQUIRED)
  target_link_libraries(caldera_base PUBLIC ${JEMALLOC_LIBRARY} m)
endif()
