#include "net/loop/descriptor_passing.h"

#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cerrno>
#include <cstring>

#include "common/status.h"

namespace stripecache {
namespace {

struct Message {
  // Returns the byte count, or -1.
  ssize_t Transfer(int64_t system_call, int socket, int flags) {
    ssize_t size = 0;
    while ((size = syscall(system_call, socket, &header, flags)) < 0 && errno == EINTR) continue;
    return size;
  }

  iovec body;
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxPassedDescriptorCount * sizeof(int))> control{};
  msghdr header{.msg_iov = &body,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace

bool SendDescriptors(int socket, ByteSpan body, std::span<const int> descriptors) {
  CHECK(descriptors.size() <= kMaxPassedDescriptorCount);
  Message message{{const_cast<std::byte*>(body.data()), body.size()}};
  cmsghdr* control = CMSG_FIRSTHDR(&message.header);
  *control = {.cmsg_len = CMSG_LEN(descriptors.size_bytes()),
              .cmsg_level = SOL_SOCKET,
              .cmsg_type = SCM_RIGHTS};
  message.header.msg_controllen = descriptors.empty() ? 0 : CMSG_SPACE(descriptors.size_bytes());
  if (!descriptors.empty())
    std::memcpy(CMSG_DATA(control), descriptors.data(), descriptors.size_bytes());
  return message.Transfer(SYS_sendmsg, socket, MSG_NOSIGNAL) >= 0;
}

size_t ReceiveDescriptors(int socket, MutableByteSpan body, std::vector<int>& descriptors) {
  descriptors.clear();
  Message message{{body.data(), body.size()}};
  const ssize_t size = message.Transfer(SYS_recvmsg, socket, MSG_CMSG_CLOEXEC);
  if (size <= 0) return 0;
  if (const cmsghdr* control = CMSG_FIRSTHDR(&message.header);
      control != nullptr && control->cmsg_type == SCM_RIGHTS && control->cmsg_len > CMSG_LEN(0)) {
    descriptors.resize((control->cmsg_len - CMSG_LEN(0)) / sizeof(int));
    std::memcpy(descriptors.data(), CMSG_DATA(control), descriptors.size() * sizeof(int));
  }
  return size;
}

}  // namespace stripecache
