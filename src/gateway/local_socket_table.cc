#include "gateway/local_socket_table.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <cstring>

namespace stripecache {
namespace {

template <typename Body>
struct NetlinkMessage {
  nlmsghdr header;
  Body body;
};

// `host` has room for an IPv6 address.
void CopyEndpoint(const sockaddr_storage& address, __be32* host, __be16& port) {
  if (address.ss_family == AF_INET) {
    const auto& ipv4 = reinterpret_cast<const sockaddr_in&>(address);
    *host = ipv4.sin_addr.s_addr;
    port = ipv4.sin_port;
  } else {
    const auto& ipv6 = reinterpret_cast<const sockaddr_in6&>(address);
    std::memcpy(host, &ipv6.sin6_addr, sizeof(ipv6.sin6_addr));
    port = ipv6.sin6_port;
  }
}

}  // namespace

LocalSocketTable::LocalSocketTable()
    : netlink_socket_(
          socket(AF_NETLINK, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, NETLINK_SOCK_DIAG)) {}

bool LocalSocketTable::IsPeerEstablished(int socket) {
  sockaddr_storage own_address{};
  sockaddr_storage peer_address{};
  socklen_t size = sizeof(sockaddr_storage);
  if (getsockname(socket, reinterpret_cast<sockaddr*>(&own_address), &size) != 0 ||
      getpeername(socket, reinterpret_cast<sockaddr*>(&peer_address), &size) != 0) {
    return false;
  }
  NetlinkMessage<inet_diag_req_v2> request{};
  request.header = {sizeof(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST};
  request.body.sdiag_family = own_address.ss_family;
  request.body.sdiag_protocol = IPPROTO_TCP;
  inet_diag_sockid& id = request.body.id;
  CopyEndpoint(peer_address, id.idiag_src, id.idiag_sport);
  CopyEndpoint(own_address, id.idiag_dst, id.idiag_dport);
  id.idiag_cookie[0] = id.idiag_cookie[1] = INET_DIAG_NOCOOKIE;

  // The kernel queues its one reply during the send. The receive discards the reply's attributes.
  NetlinkMessage<inet_diag_msg> reply{};
  const std::lock_guard lock(mutex_);
  return send(netlink_socket_.Get(), &request, sizeof(request), 0) == sizeof(request) &&
         recv(netlink_socket_.Get(), &reply, sizeof(reply), 0) == sizeof(reply) &&
         reply.header.nlmsg_type == SOCK_DIAG_BY_FAMILY &&
         reply.body.idiag_state == TCP_ESTABLISHED;
}

}  // namespace stripecache
