// TCP socket helpers. Every descriptor is non-blocking and close-on-exec.
#pragma once

#include "common/file_descriptor.h"
#include "common/status.h"
#include "net/address.h"

namespace stripecache {

struct Listener {
  FileDescriptor socket;
  Address address;  // Has the bound port.
};

// Port 0 selects a free port. The error names the address and the cause, such as a port in use.
// Accepted sockets inherit TCP_NODELAY and keepalive probes.
Result<Listener> OpenListener(const Address& address);
// Takes over a socket that OpenListener created before an exec.
Result<Listener> AdoptListener(FileDescriptor socket);

// Returns an invalid descriptor if no connection is waiting. Fails if the process is out of
// descriptors or memory; the listener then stays readable, so wait before the next attempt.
Result<FileDescriptor> AcceptConnection(int listener);
// Returns whether a connection waited at least `min_wait_time` to be accepted, and its peer has
// closed it meanwhile.
bool IsAbandoned(int socket, Duration min_wait_time);

// Starts to connect. The socket becomes writable when the attempt ends. Fails with kSystemError if
// no socket can be created, and otherwise with kUnavailable.
Result<FileDescriptor> StartConnection(const Address& address);

// Like MakeSystemError, but with kRefused for ECONNREFUSED. The first send or receive on a socket
// reports the outcome of StartConnection.
Status MakeSocketError(std::string_view operation);

// Makes the kernel end a connection whose peer accepts no queued byte for `timeout`. Without it,
// the retransmission backoff keeps a connection silent for minutes after a long partition has
// healed. Accepted sockets inherit it from their listener, and StartConnection sets 5 seconds.
void SetDeliveryTimeout(int socket, Duration timeout);

// Returns whether the peer's kernel has yet to acknowledge a sent packet, which may be the SYN.
bool HasUnacknowledgedPackets(int socket);

// Makes close() discard unsent bytes and reset the connection. So does the process's end.
void ResetOnClose(int socket, bool is_enabled = true);
bool IsResetOnClose(int socket);

// Discards the unsent bytes at once and resets the connection. The descriptor stays open.
void ResetConnection(int socket);

// The socket counts as readable only once it has `size_bytes`, or an error.
void SetReceiveThreshold(int socket, int size_bytes);
int GetUnreadBytes(int socket);

}  // namespace stripecache
