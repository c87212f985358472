#include "metrics/metrics_server.h"

#include <event2/buffer.h>
#include <event2/bufferevent.h>
#include <event2/event.h>
#include <event2/http.h>
#include <event2/listener.h>
#include <sys/eventfd.h>

#include "common/time.h"
#include "net/connection/socket.h"

namespace stripecache {
namespace {

constexpr size_t kMaxRequestBytes = 16384;
constexpr int kIdleTimeoutSeconds = 2;
// Each connection counts at least twice: for its socket and for its timeout.
constexpr int kMaxEventCount = 32;
constexpr Duration kAcceptRetryDelay = 50ms;

void SendResponse(evhttp_request* request, int status_code, std::string_view body) {
  evkeyvalq* headers = evhttp_request_get_output_headers(request);
  evhttp_add_header(headers, "Content-Type", "text/plain; version=0.0.4; charset=utf-8");
  evhttp_add_header(headers, "Connection", "close");
  if (evhttp_request_get_command(request) != EVHTTP_REQ_HEAD) {
    evbuffer_add(evhttp_request_get_output_buffer(request), body.data(), body.size());
  }
  evhttp_send_reply(request, status_code, nullptr, nullptr);
}

void HandleHttpRequest(evhttp_request* request, void* collector) {
  const char* path_text = evhttp_uri_get_path(evhttp_request_get_evhttp_uri(request));
  const std::string_view path = path_text != nullptr ? path_text : "";
  if (path != "/metrics" && path != "/live" && path != "/serving" && path != "/ready") {
    return SendResponse(request, HTTP_NOTFOUND,
                        "the paths are /metrics, /live, /serving and /ready\n");
  }
  const Result<MetricsSnapshot> snapshot = (*static_cast<MetricsServer::Collector*>(collector))();
  // Otherwise the idle timeout of the reply would count from before the collection.
  event_base_update_cache_time(evhttp_connection_get_base(evhttp_request_get_connection(request)));
  if (!snapshot.IsOk())
    return SendResponse(request, HTTP_SERVUNAVAIL, snapshot.GetStatus().GetMessage());
  if (path == "/metrics") return SendResponse(request, HTTP_OK, snapshot->FormatText());
  if (path == "/live") return SendResponse(request, HTTP_OK, "live\n");
  if (path == "/serving") {
    return snapshot->IsServing() ? SendResponse(request, HTTP_OK, "serving\n")
                                 : SendResponse(request, HTTP_SERVUNAVAIL, "not serving\n");
  }
  const Status& readiness = snapshot->GetReadiness();
  if (readiness.IsOk()) return SendResponse(request, HTTP_OK, "ready\n");
  SendResponse(request, HTTP_SERVUNAVAIL, fmt::format("not ready: {}\n", readiness.GetMessage()));
}

}  // namespace

struct MetricsServer::State {
  // libevent has no limit on connections, so further ones wait in the kernel's backlog.
  void LimitConnections() const {
    const bool is_full =
        event_base_get_num_events(base.get(), EVENT_BASE_COUNT_ADDED) >= kMaxEventCount;
    is_full ? evconnlistener_disable(listener) : evconnlistener_enable(listener);
  }

  static bufferevent* CreateConnection(event_base* base, void* state) {
    static_cast<State*>(state)->LimitConnections();
    bufferevent* connection = bufferevent_socket_new(base, -1, 0);
    if (connection != nullptr)
      bufferevent_setwatermark(connection, EV_READ, 0, 2 * kMaxRequestBytes);
    return connection;
  }

  static void BreakLoop(int /*descriptor*/, int16_t /*events*/, void* base) {
    event_base_loopbreak(static_cast<event_base*>(base));
  }

  Collector collector;
  FileDescriptor stop_descriptor{eventfd(0, EFD_CLOEXEC)};
  std::unique_ptr<event_base, void (*)(event_base*)> base{event_base_new(), event_base_free};
  std::unique_ptr<evhttp, void (*)(evhttp*)> http{evhttp_new(base.get()), evhttp_free};
  evconnlistener* listener = nullptr;  // Owned by `http`.
};

Result<std::unique_ptr<MetricsServer>> MetricsServer::Start(const Address& address,
                                                            Collector collector) {
  ASSIGN_OR_RETURN(Listener listener, OpenListener(address));
  auto state = std::make_unique<State>();
  state->collector = std::move(collector);
  evhttp* http = state->http.get();
  evhttp_bound_socket* bound_socket = nullptr;
  if (state->base && http != nullptr &&
      event_base_once(state->base.get(), state->stop_descriptor.Get(), EV_READ, State::BreakLoop,
                      state->base.get(), nullptr) == 0) {
    bound_socket = evhttp_accept_socket_with_handle(http, listener.socket.Release());
  }
  if (bound_socket == nullptr) return MakeSystemError("cannot start the HTTP server");
  state->listener = evhttp_bound_socket_get_listener(bound_socket);
  // At the descriptor limit accept fails, and the listener stays readable.
  evconnlistener_set_error_cb(state->listener, [](evconnlistener*, void*) {
    std::this_thread::sleep_for(kAcceptRetryDelay);
  });
  evhttp_set_max_headers_size(http, kMaxRequestBytes);
  evhttp_set_max_body_size(http, 0);
  evhttp_set_timeout(http, kIdleTimeoutSeconds);
  evhttp_set_bevcb(http, State::CreateConnection, state.get());
  evhttp_set_gencb(http, HandleHttpRequest, &state->collector);
  try {
    return std::unique_ptr<MetricsServer>(new MetricsServer(std::move(state)));
  } catch (const std::system_error& error) {
    return MakeError(StatusCode::kSystemError, "cannot start a thread: {}", error.what());
  }
}

MetricsServer::MetricsServer(std::unique_ptr<State> state)
    : state_(std::move(state)), thread_([this] {
        event_base* base = state_->base.get();
        while (event_base_loop(base, EVLOOP_ONCE) == 0 && event_base_got_break(base) == 0) {
          state_->LimitConnections();
        }
      }) {}

MetricsServer::~MetricsServer() {
  eventfd_write(state_->stop_descriptor.Get(), 1);
  thread_.join();
}

}  // namespace stripecache
