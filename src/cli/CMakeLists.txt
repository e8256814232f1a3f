add_caldera_module(cli caldera_api caldera_backup caldera_bench caldera_gateway caldera_metadata caldera_relay
                   caldera_storage caldera_worker)

# Only the C library, OpenSSL and libisal.so.2 are linked dynamically. A copy of the last next to
# the executable takes precedence over the system's.
add_executable(caldera main.cc)
target_link_libraries(caldera PRIVATE caldera_cli)
set_target_properties(caldera PROPERTIES BUILD_RPATH "$ORIGIN" INSTALL_RPATH "$ORIGIN")
if(NOT CALDERA_SANITIZERS)
  target_link_options(caldera PRIVATE -static-libstdc++ -static-libgcc)
endif()
