// Compares epoll, busy polling and io_uring for the client's side of a striped read. A request is
// the size of its reply, and there is no other protocol. See journal/transport.md.
#include <fcntl.h>
#include <liburing.h>
#include <sys/epoll.h>

#include <random>

#include "load_generator.h"
#include "net/connection/socket.h"
#include "net/connection/zero_copy.h"

namespace stripecache {
namespace {

constexpr uint64_t kSmallReplyBytes = 100;
constexpr size_t kArenaBytes = 64 * kMiB;
constexpr Duration kPollTime = 50us;

void WatchSocket(int epoll, int socket) {
  epoll_event event{.events = EPOLLIN, .data = {.fd = socket}};
  CHECK(epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &event) == 0);
}

void SendAllBytes(int socket, MutableByteSpan bytes) {
  while (!bytes.empty()) {
    const std::array vectors = {iovec{bytes.data(), bytes.size()}};
    const ssize_t size = bytes.size() >= kMinZeroCopyBytes
                             ? SendByReference(socket, vectors, /*has_more=*/false).value()
                             : send(socket, bytes.data(), bytes.size(), 0);
    CHECK(size > 0);
    bytes = bytes.subspan(size);
  }
}

void RunServer(const LoadOptions& options, const ServerProcesses::ReportAddress& report_address) {
  const MutableByteSpan arena = AllocateResidentBytes(kArenaBytes + options.GetChunkBytes());
  const Listener listener = *OpenListener(*ResolveAddress("127.0.0.1:0"));
  const FileDescriptor epoll(epoll_create1(0));
  WatchSocket(epoll.Get(), listener.socket.Get());
  report_address(listener.address);
  std::minstd_rand random;
  for (epoll_event event{};;) {
    if (epoll_wait(epoll.Get(), &event, 1, -1) != 1) continue;
    if (event.data.fd == listener.socket.Get()) {
      WatchSocket(epoll.Get(), accept(listener.socket.Get(), nullptr, nullptr));
    } else if (uint64_t size = 0; recv(event.data.fd, &size, sizeof size, MSG_WAITALL) > 0) {
      SendAllBytes(event.data.fd, arena.subspan(random() % kArenaBytes / 4096 * 4096, size));
    } else {
      close(event.data.fd);
    }
  }
}

class StripedReader {
 public:
  StripedReader(const LoadOptions& options, const std::vector<Address>& addresses)
      : options_(options), object_(AllocateResidentBytes(options.object_bytes + kSmallReplyBytes)) {
    for (const Address& address : addresses) sockets_.push_back(*StartConnection(address));
  }
  virtual ~StripedReader() = default;

  void ReadObject() {
    const size_t first_server = random_();
    transfers_.clear();
    for (size_t index = 0; index < options_.fan_out; ++index) {
      const uint64_t size = options_.GetChunkBytes();
      const MutableByteSpan buffer = index < options_.chunk_count
                                         ? object_.subspan(index * size, size)
                                         : object_.last(kSmallReplyBytes);
      transfers_.push_back(
          {sockets_[(first_server + index) % sockets_.size()].Get(), buffer.size(), buffer});
    }
    RunTransfers(transfers_);
  }

 protected:
  struct Transfer {
    int socket = -1;
    uint64_t request = 0;
    MutableByteSpan unfilled_buffer;
  };

  const std::vector<FileDescriptor>& GetSockets() const { return sockets_; }

 private:
  virtual void RunTransfers(std::span<Transfer> transfers) = 0;

  const LoadOptions options_;
  const MutableByteSpan object_;
  std::minstd_rand random_{std::random_device()()};
  std::vector<FileDescriptor> sockets_;
  std::vector<Transfer> transfers_;
};

class EpollReader final : public StripedReader {
 public:
  EpollReader(const LoadOptions& options, const std::vector<Address>& addresses, Duration poll_time)
      : StripedReader(options, addresses), poll_time_(poll_time) {
    for (const FileDescriptor& socket : GetSockets()) WatchSocket(epoll_.Get(), socket.Get());
  }

 private:
  void RunTransfers(std::span<Transfer> transfers) override {
    for (const Transfer& transfer : transfers) {
      CHECK(send(transfer.socket, &transfer.request, sizeof transfer.request, 0) > 0);
    }
    for (size_t pending_count = transfers.size(); pending_count > 0;) {
      for (const epoll_event& event : WaitForEvents()) {
        const int socket = event.data.fd;
        MutableByteSpan& buffer =
            std::ranges::find(transfers, socket, &Transfer::socket)->unfilled_buffer;
        const ssize_t size = recv(socket, buffer.data(), buffer.size(), 0);
        CHECK(size > 0);
        buffer = buffer.subspan(size);
        if (buffer.empty()) --pending_count;
      }
    }
  }

  std::span<const epoll_event> WaitForEvents() {
    const TimePoint poll_deadline = std::chrono::steady_clock::now() + poll_time_;
    while (true) {
      const int timeout = std::chrono::steady_clock::now() < poll_deadline ? 0 : -1;
      const int count = epoll_wait(epoll_.Get(), events_.data(), events_.size(), timeout);
      if (count > 0) return std::span(events_).first(count);
    }
  }

  const Duration poll_time_;
  const FileDescriptor epoll_{epoll_create1(0)};
  std::array<epoll_event, 64> events_{};
};

// One system call submits all sends and receives, and waits for them.
class UringReader final : public StripedReader {
 public:
  UringReader(const LoadOptions& options, const std::vector<Address>& addresses, unsigned flags)
      : StripedReader(options, addresses) {
    errno = -io_uring_queue_init(2 * options.fan_out, &ring_, flags);
    CHECK(errno == 0, "{}", MakeSystemError("io_uring_queue_init").GetMessage());
  }
  ~UringReader() override { io_uring_queue_exit(&ring_); }

 private:
  void RunTransfers(std::span<Transfer> transfers) override {
    for (const auto& [socket, request, buffer] : transfers) {
      io_uring_prep_send(GetSubmission(sizeof request), socket, &request, sizeof request, 0);
    }
    for (const auto& [socket, request, buffer] : transfers) {
      io_uring_prep_recv(GetSubmission(request), socket, buffer.data(), request, MSG_WAITALL);
    }
    io_uring_submit_and_wait(&ring_, 2 * transfers.size());
    for (size_t count = 0; count < 2 * transfers.size(); ++count) {
      io_uring_cqe* completion = nullptr;
      CHECK(io_uring_wait_cqe(&ring_, &completion) == 0);
      CHECK(std::cmp_equal(completion->res, completion->user_data));
      io_uring_cqe_seen(&ring_, completion);
    }
  }

  io_uring_sqe* GetSubmission(uint64_t expected_size) {
    io_uring_sqe* submission = io_uring_get_sqe(&ring_);
    io_uring_sqe_set_data64(submission, expected_size);
    return submission;
  }

  io_uring ring_{};
};

std::shared_ptr<StripedReader> CreateReader(const std::string& strategy, const LoadOptions& options,
                                            const std::vector<Address>& addresses) {
  if (strategy == "epoll") return std::make_shared<EpollReader>(options, addresses, 0s);
  if (strategy == "busy-poll") return std::make_shared<EpollReader>(options, addresses, kPollTime);
  // The second set of flags is faster, but binds a ring to one thread.
  const unsigned flags = strategy == "io_uring"
                             ? IORING_SETUP_COOP_TASKRUN
                             : IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN;
  return std::make_shared<UringReader>(options, addresses, flags);
}

int RunBenchmark(int argument_count, char** arguments) {
  LoadOptions options;
  std::string strategy = "epoll";
  CLI::App app("Compares ways to wait for the replies of a striped read");
  options.AddFlags(app);
  app.add_option("--strategy", strategy)
      ->check(CLI::IsMember({"epoll", "busy-poll", "io_uring", "io_uring-single-issuer"}));
  CLI11_PARSE(app, argument_count, arguments);

  const ServerProcesses servers(options.server_count, std::bind_front(RunServer, options));
  MeasureLoad(options, servers, [&] {
    return std::bind_front(&StripedReader::ReadObject,
                           CreateReader(strategy, options, servers.GetAddresses()));
  });
  return 0;
}

}  // namespace
}  // namespace stripecache

int main(int argument_count, char** arguments) {
  return stripecache::RunBenchmark(argument_count, arguments);
}
