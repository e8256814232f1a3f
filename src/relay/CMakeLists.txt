find_path(NETLINK_INCLUDE_DIRECTORY netlink/genl/genl.h PATH_SUFFIXES libnl3 REQUIRED)
find_library(NETLINK_LIBRARY libnl-3.a REQUIRED)
find_library(GENERIC_NETLINK_LIBRARY libnl-genl-3.a REQUIRED)

add_caldera_module(relay caldera_nbd caldera_os caldera_protocol ${GENERIC_NETLINK_LIBRARY}
                   ${NETLINK_LIBRARY})
target_include_directories(caldera_relay SYSTEM PRIVATE ${NETLINK_INCLUDE_DIRECTORY})
