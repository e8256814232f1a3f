#include "cli/guest/unix_socket_query.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <linux/unix_diag.h>
#include <sys/socket.h>

#include "base/file_descriptor.h"

namespace caldera::cli {

std::optional<uint32_t> find_peer_socket(uint32_t inode) {
  struct Request {
    nlmsghdr header;
    unix_diag_req body;
  };
  struct Reply {
    nlmsghdr header;
    unix_diag_msg body;
    nlattr first_attribute;
    uint32_t peer_inode;
  };
  const Request request{.header = {.nlmsg_len = sizeof(Request),
                                   .nlmsg_type = SOCK_DIAG_BY_FAMILY,
                                   .nlmsg_flags = NLM_F_REQUEST},
                        .body = {.sdiag_family = AF_UNIX,
                                 .udiag_ino = inode,
                                 .udiag_show = UDIAG_SHOW_PEER,
                                 .udiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}};
  Reply reply{};
  const FileDescriptor netlink(::socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG));
  if (::send(netlink.get_value(), &request, sizeof(request), 0) < 0 ||
      ::recv(netlink.get_value(), &reply, sizeof(reply), MSG_DONTWAIT) < 0 ||
      reply.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) {
    return std::nullopt;
  }
  return reply.first_attribute.nla_type == UNIX_DIAG_PEER ? reply.peer_inode : 0;
}

}  // namespace caldera::cli
