#include "net/tls/tls_stream.h"

#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "net/connection/socket.h"
#include "net/tls/ciphertext_buffer.h"
#include "net/tls/openssl.h"

namespace stripecache {
namespace {

constexpr size_t kRecordBytes = SSL3_RT_MAX_PLAIN_LENGTH;
// The plain text of one system call. journal/tls.md compares sizes.
constexpr size_t kBatchBytes = 256 * kKiB;
static_assert(kBatchBytes + 2 * kRecordBytes <= CiphertextBuffer::kSizeBytes);
constexpr size_t kMaxExtraPeekCount = 8;
// What OpenSSL allocates for a connection until its handshake is complete.
constexpr size_t kHandshakeBytes = 48 * kKiB;

size_t SumSizes(std::span<const iovec> buffers) {
  size_t size = 0;
  for (const iovec& buffer : buffers) size += buffer.iov_len;
  return size;
}

// A position in a sequence of buffers.
class BufferCursor {
 public:
  explicit BufferCursor(std::span<const iovec> buffers) : buffers_(buffers) {}

  // Returns the rest of the current buffer, which is empty only at the end.
  std::span<char> GetBytes() {
    while (!buffers_.empty() && offset_ >= buffers_.front().iov_len) {
      offset_ -= buffers_.front().iov_len;
      buffers_ = buffers_.subspan(1);
    }
    if (buffers_.empty()) return {};
    return {static_cast<char*>(buffers_[0].iov_base) + offset_, buffers_[0].iov_len - offset_};
  }
  void SkipBytes(size_t size) { offset_ += size; }
  void CopyBytes(std::span<char> destination) {
    while (!destination.empty()) {
      const std::span<char> bytes = GetBytes();
      const size_t size = std::min(bytes.size(), destination.size());
      std::memcpy(destination.data(), bytes.data(), size);
      SkipBytes(size);
      destination = destination.subspan(size);
    }
  }

 private:
  std::span<const iovec> buffers_;
  size_t offset_ = 0;
};

// Returns about how many bytes a send would accept.
size_t GetSendBufferSpace(int socket) {
  std::array<uint32_t, SK_MEMINFO_VARS> values{};
  socklen_t size = sizeof values;
  if (getsockopt(socket, SOL_SOCKET, SO_MEMINFO, values.data(), &size) != 0) return 0;
  const size_t capacity = values[SK_MEMINFO_SNDBUF];
  // The kernel also counts its own structures.
  return (capacity - std::min<size_t>(capacity, values[SK_MEMINFO_WMEM_QUEUED])) / 16 * 15;
}

class TlsStream final : public ByteStream {
 public:
  TlsStream(int socket, TlsContexts& contexts, std::optional<Address> server_address,
            uint64_t max_bytes_per_key)
      : socket_(socket),
        contexts_(contexts),
        server_address_(server_address),
        max_bytes_per_key_(max_bytes_per_key) {}
  ~TlsStream() override {
    const OpenSslScope scope;
    if (ssl_ != nullptr && LoadOpenSsl().IsOk()) openssl.SSL_free(ssl_);
  }

  Result<size_t> ReadBytes(std::span<iovec> buffers) override {
    return RunWithSsl([&] { return ReadPlainText(buffers); });
  }
  Result<size_t> DiscardBytes(size_t size) override {
    std::array<char, kRecordBytes> bytes;
    std::array<iovec, kBatchBytes / kRecordBytes> buffers;
    size_t total_size = 0;
    for (bool has_more = true; has_more && total_size < size;) {
      size_t requested_size = 0;
      for (iovec& buffer : buffers) {
        buffer = {bytes.data(), std::min(bytes.size(), size - total_size - requested_size)};
        requested_size += buffer.iov_len;
      }
      ASSIGN_OR_RETURN(const size_t read_size, ReadBytes(buffers));
      total_size += read_size;
      has_more = read_size == requested_size;
    }
    return total_size;
  }
  Result<size_t> WriteBytes(std::span<iovec> buffers, WriteOptions options) override {
    Result<size_t> size = RunWithSsl([&] { return WritePlainText(buffers, options.has_more); });
    if (!size.IsOk()) shutdown(socket_, SHUT_RDWR);
    return size;
  }
  bool CanWriteByReference() const override { return false; }

  void EndOutput() override {
    std::ignore = RunWithSsl([&]() -> Result<size_t> {
      if (is_established_ && unsent_output_.empty()) openssl.SSL_shutdown(ssl_);
      openssl.ERR_clear_error();
      RETURN_IF_ERROR(SendOutput(/*has_more=*/false));
      return 0;
    });
  }
  size_t GetUndecodedBytes() const override { return undecoded_bytes_ + pending_bytes_; }
  size_t GetAllocatedBytes() const override { return allocated_bytes_; }
  Result<std::string> ExportChannelBinding() override {
    constexpr std::string_view kLabel = "EXPORTER-Channel-Binding";  // RFC 9266.
    std::array<unsigned char, 32> bytes{};
    const auto export_bytes = [&]() -> Result<size_t> {
      if (openssl.SSL_export_keying_material(ssl_, bytes.data(), bytes.size(), kLabel.data(),
                                             kLabel.size(), nullptr, 0, 0) == 1)
        return bytes.size();
      return MakeError(StatusCode::kCorrupt, "no TLS channel binding: {}", TakeOpenSslError());
    };
    RETURN_IF_ERROR(RunWithSsl(export_bytes).GetStatus());
    return std::string(bytes.begin(), bytes.end());
  }

 private:
  // Runs `operation` with a valid ssl_. The first failure is final, as OpenSSL requires.
  template <typename Operation>
  Result<size_t> RunWithSsl(const Operation& operation) {
    const OpenSslScope scope;
    if (failure_.IsOk()) failure_ = ssl_ == nullptr ? CreateSsl() : LoadOpenSsl();
    RETURN_IF_ERROR(failure_);
    openssl.ERR_clear_error();  // SSL_get_error would report an error of the host program.
    const CiphertextBuffer buffer;
    buffer_ = buffer.GetBytes();
    Result<size_t> size = operation();
    allocated_bytes_ = (is_established_ ? 0 : kHandshakeBytes) + unsent_output_.size() +
                       (GetUndecodedBytes() > 0 ? kRecordBytes : 0);
    return size;
  }

  Status CreateSsl();
  Status ExpectServerName();
  // Returns the failure for the `result` of an OpenSSL call, unless that only lacks input.
  Status CheckResult(int result);
  Status ContinueHandshake();

  Result<size_t> ReadPlainText(std::span<iovec> buffers);
  Status FillBuffers(std::span<iovec> buffers, size_t& size);
  // Copies ciphertext from the socket without removing it, and returns whether more may follow.
  Result<bool> PeekInput(size_t plain_bytes);
  // Decrypts until `cursor` is full or input_ is empty, and adds the byte count to `size`.
  Status DecryptInput(BufferCursor& cursor, size_t& size);
  // Removes from the socket what OpenSSL has read.
  Status ConsumeInput();

  Result<size_t> WritePlainText(std::span<iovec> buffers, bool has_more);
  Status EncryptBytes(std::span<const char> bytes);
  Status EncryptBuffers(BufferCursor& cursor, size_t size);
  // Sends unsent_output_ and output_, and keeps the rest in the former.
  Status SendOutput(bool has_more);

  static BIO_METHOD* CreateBioMethod();
  bool HandleBioRead(std::span<char> destination, size_t* size);
  void HandleBioWrite(std::span<const char> bytes);

  const int socket_;
  const std::unique_ptr<ByteStream> tcp_ = CreateTcpStream(socket_, false);
  TlsContexts& contexts_;
  const std::optional<Address> server_address_;
  const uint64_t max_bytes_per_key_;
  uint32_t undecoded_bytes_ = 0;  // Of an incomplete record.
  uint32_t pending_bytes_ = 0;    // Decrypted, and not yet returned.
  uint32_t allocated_bytes_ = 0;

  SSL* ssl_ = nullptr;
  Status failure_;
  bool is_established_ = false;
  std::span<char> buffer_;  // Valid during RunWithSsl. It contains input_ or output_.

  Status input_failure_;       // The output can continue after the end of the input.
  std::span<char> input_;      // Peeked, and not yet read by OpenSSL.
  size_t consumed_bytes_ = 0;  // Read by OpenSSL, and still in the socket.

  std::string early_plain_text_;     // Written before the end of the handshake.
  bool is_output_buffered_ = false;  // Whether OpenSSL writes to output_ or to unsent_output_.
  std::span<char> output_;
  std::string unsent_output_;
  // The last encrypted byte counts as written only once unsent_output_ is empty. The caller offers
  // that position again, with whatever value it has by then.
  bool has_unreported_byte_ = false;
  uint64_t key_bytes_ = 0;  // Encrypted with the current key.
};

BIO_METHOD* TlsStream::CreateBioMethod() {
  BIO_METHOD* method = openssl.BIO_meth_new(BIO_TYPE_SOURCE_SINK, "stripecache");
  CHECK(method != nullptr);
  openssl.BIO_meth_set_read_ex(method, [](BIO* bio, char* data, size_t capacity, size_t* size) {
    openssl.BIO_clear_retry_flags(bio);
    if (static_cast<TlsStream*>(openssl.BIO_get_data(bio))->HandleBioRead({data, capacity}, size))
      return 1;
    openssl.BIO_set_retry_read(bio);
    return 0;
  });
  // It accepts everything, so SSL_write is never retried.
  openssl.BIO_meth_set_write_ex(method, [](BIO* bio, const char* data, size_t size, size_t* count) {
    static_cast<TlsStream*>(openssl.BIO_get_data(bio))->HandleBioWrite({data, size});
    *count = size;
    return 1;
  });
  openssl.BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
    return command == BIO_CTRL_FLUSH ? 1 : 0;
  });
  return method;
}

bool TlsStream::HandleBioRead(std::span<char> destination, size_t* size) {
  *size = std::min(destination.size(), input_.size());
  if (*size == 0) return false;
  std::memcpy(destination.data(), input_.data(), *size);
  input_ = input_.subspan(*size);
  consumed_bytes_ += *size;
  undecoded_bytes_ += *size;
  return true;
}

void TlsStream::HandleBioWrite(std::span<const char> bytes) {
  if (!is_output_buffered_) {
    unsent_output_.append(bytes.begin(), bytes.end());
    return;
  }
  CHECK(output_.size() + bytes.size() <= buffer_.size());
  std::memcpy(&buffer_[output_.size()], bytes.data(), bytes.size());
  output_ = buffer_.first(output_.size() + bytes.size());
}

Status TlsStream::CreateSsl() {
  ASSIGN_OR_RETURN(const SslContext context,
                   server_address_ ? contexts_.GetClientContext() : contexts_.GetServerContext());
  RETURN_IF_ERROR(LoadOpenSsl());
  static const BIO_METHOD* const method = CreateBioMethod();
  ssl_ = openssl.SSL_new(context.get());
  BIO* bio = ssl_ != nullptr ? openssl.BIO_new(method) : nullptr;
  if (bio == nullptr)
    return MakeError(StatusCode::kSystemError, "cannot start TLS: {}", TakeOpenSslError());
  openssl.BIO_set_data(bio, this);
  openssl.BIO_set_init(bio, 1);
  openssl.SSL_set_bio(ssl_, bio, bio);
  if (!server_address_) {
    openssl.SSL_set_accept_state(ssl_);
    return {};
  }
  openssl.SSL_set_connect_state(ssl_);
  if (!contexts_.GetOptions().ca_file.empty()) RETURN_IF_ERROR(ExpectServerName());
  openssl.ERR_clear_error();
  return CheckResult(openssl.SSL_do_handshake(ssl_));
}

Status TlsStream::ExpectServerName() {
  const std::string& name = contexts_.GetOptions().server_name;
  X509_VERIFY_PARAM* parameters = openssl.SSL_get0_param(ssl_);
  const int result =
      name.empty()
          ? openssl.X509_VERIFY_PARAM_set1_ip_asc(parameters, FormatHost(*server_address_).c_str())
          : openssl.X509_VERIFY_PARAM_set1_host(parameters, name.data(), name.size());
  if (result == 1) return {};
  return {StatusCode::kUnauthenticated, "the TLS server name is invalid"};
}

Status TlsStream::CheckResult(int result) {
  const int error = openssl.SSL_get_error(ssl_, result);
  if (error == SSL_ERROR_NONE || error == SSL_ERROR_WANT_READ) return {};
  if (error == SSL_ERROR_ZERO_RETURN) return {StatusCode::kUnavailable, "closed by the peer"};
  const int reason_code = ERR_GET_REASON(openssl.ERR_peek_error());
  const std::string reason = TakeOpenSslError();
  if (reason_code == SSL_R_CERTIFICATE_VERIFY_FAILED) {
    const TlsOptions& options = contexts_.GetOptions();
    failure_ = MakeError(
        StatusCode::kUnauthenticated,
        "the server's TLS certificate is not valid for {} under the authorities in {}: {}",
        options.server_name.empty() ? FormatHost(*server_address_) : options.server_name,
        options.ca_file,
        openssl.X509_verify_cert_error_string(openssl.SSL_get_verify_result(ssl_)));
  } else {
    failure_ =
        MakeError(StatusCode::kCorrupt, "{}: {}",
                  is_established_ ? "invalid TLS record" : "the TLS 1.3 handshake failed", reason);
  }
  // Tells the peer the cause.
  if (!has_unreported_byte_) std::ignore = SendOutput(/*has_more=*/false);
  return failure_;
}

Status TlsStream::ContinueHandshake() {
  const int result = openssl.SSL_do_handshake(ssl_);
  RETURN_IF_ERROR(CheckResult(result));
  if (result == 1) {
    is_established_ = true;
    undecoded_bytes_ = 0;
    RETURN_IF_ERROR(EncryptBytes(std::exchange(early_plain_text_, {})));
  }
  RETURN_IF_ERROR(SendOutput(/*has_more=*/false));
  if (unsent_output_.empty()) return {};
  // No caller would wait for the socket. Only memory pressure makes an empty buffer that small.
  return {StatusCode::kSystemError, "the TLS handshake does not fit in the socket's send buffer"};
}

Result<size_t> TlsStream::ReadPlainText(std::span<iovec> buffers) {
  RETURN_IF_ERROR(input_failure_);
  size_t size = 0;
  input_failure_ = FillBuffers(buffers, size);
  if (input_failure_.IsOk()) return size;
  // Unread input would turn the close into a reset.
  std::ignore = tcp_->DiscardBytes(consumed_bytes_ + std::exchange(input_, {}).size());
  shutdown(socket_, SHUT_RD);  // Causes the event for a read that reports the failure.
  if (size == 0) return input_failure_;
  return size;
}

Status TlsStream::FillBuffers(std::span<iovec> buffers, size_t& size) {
  const size_t requested_size = SumSizes(buffers);
  BufferCursor cursor(buffers);
  if (pending_bytes_ > 0) RETURN_IF_ERROR(DecryptInput(cursor, size));
  // Records without plain text must not keep the thread from other connections.
  size_t remaining_peek_count = requested_size / kBatchBytes + kMaxExtraPeekCount;
  for (bool has_more = true; has_more && size < requested_size && remaining_peek_count-- > 0;) {
    ASSIGN_OR_RETURN(has_more, PeekInput(requested_size - size));
    if (input_.empty()) break;
    if (!is_established_) RETURN_IF_ERROR(ContinueHandshake());
    if (is_established_) RETURN_IF_ERROR(DecryptInput(cursor, size));
    input_ = {};
    RETURN_IF_ERROR(ConsumeInput());
  }
  return ConsumeInput();
}

Result<bool> TlsStream::PeekInput(size_t plain_bytes) {
  // The last of those bytes can be anywhere in its record.
  const size_t record_count = std::min(plain_bytes, kBatchBytes) / kRecordBytes + 1;
  const std::span<char> buffer =
      buffer_.first(record_count * (kRecordBytes + kTlsRecordOverheadBytes) + consumed_bytes_);
  const ssize_t size = recv(socket_, buffer.data(), buffer.size(), MSG_PEEK);
  if (size < 0 && errno != EAGAIN) return MakeSocketError("receive");
  if (size == 0) return Status(StatusCode::kUnavailable, "closed by the peer");
  if (size < 0) return false;
  input_ = buffer.first(size).subspan(consumed_bytes_);
  return static_cast<size_t>(size) == buffer.size();
}

Status TlsStream::DecryptInput(BufferCursor& cursor, size_t& size) {
  for (std::span<char> bytes = cursor.GetBytes(); !bytes.empty(); bytes = cursor.GetBytes()) {
    if (input_.empty() && openssl.SSL_pending(ssl_) == 0) break;
    size_t read_size = 0;
    const int result = openssl.SSL_read_ex(ssl_, bytes.data(), bytes.size(), &read_size);
    if (result != 1) return CheckResult(result);
    undecoded_bytes_ = 0;
    cursor.SkipBytes(read_size);
    size += read_size;
  }
  return {};
}

Status TlsStream::ConsumeInput() {
  pending_bytes_ = is_established_ ? openssl.SSL_pending(ssl_) : 0;
  // The socket keeps the last byte of a record until all of its plain text has been returned.
  const size_t size = consumed_bytes_ - (pending_bytes_ > 0 ? 1 : 0);
  if (size == 0) return {};
  consumed_bytes_ -= size;
  ASSIGN_OR_RETURN(const size_t discarded_size, tcp_->DiscardBytes(size));
  if (discarded_size == size) return {};
  return {StatusCode::kUnavailable, "reset during a read"};
}

Result<size_t> TlsStream::WritePlainText(std::span<iovec> buffers, bool has_more) {
  const size_t requested_size = SumSizes(buffers);
  if (requested_size == 0) return 0;
  RETURN_IF_ERROR(SendOutput(/*has_more=*/false));
  if (!unsent_output_.empty()) return 0;
  BufferCursor cursor(buffers);
  size_t size = std::exchange(has_unreported_byte_, false) ? 1 : 0;
  cursor.SkipBytes(size);
  if (!is_established_) {
    const size_t offset = early_plain_text_.size();
    early_plain_text_.resize(offset + requested_size);
    cursor.CopyBytes(std::span(early_plain_text_).subspan(offset));
    return requested_size;
  }
  // What the socket does not accept would stay in this stream's memory.
  size_t space = requested_size > kRecordBytes ? GetSendBufferSpace(socket_) : 0;
  while (size < requested_size) {
    const size_t batch_size = std::min(
        requested_size - size, std::clamp(space - space % kRecordBytes, kRecordBytes, kBatchBytes));
    const Status status = EncryptBuffers(cursor, batch_size);
    if (!status.IsOk()) return failure_ = status;
    size += batch_size;
    RETURN_IF_ERROR(SendOutput(has_more && size == requested_size));
    has_unreported_byte_ = !unsent_output_.empty();
    if (has_unreported_byte_) return size - 1;
    space -= std::min(space, batch_size);
    if (space < kRecordBytes && size < requested_size) space = GetSendBufferSpace(socket_);
  }
  return size;
}

Status TlsStream::EncryptBytes(std::span<const char> bytes) {
  if (bytes.empty()) return {};
  size_t size = 0;
  const int result = openssl.SSL_write_ex(ssl_, bytes.data(), bytes.size(), &size);
  key_bytes_ += size;
  if (result == 1) return {};
  RETURN_IF_ERROR(CheckResult(result));
  return {StatusCode::kCorrupt, "the peer has not completed a TLS message"};
}

Status TlsStream::EncryptBuffers(BufferCursor& cursor, size_t size) {
  if (key_bytes_ >= max_bytes_per_key_ &&
      openssl.SSL_key_update(ssl_, SSL_KEY_UPDATE_NOT_REQUESTED) == 1) {
    key_bytes_ = 0;
  }
  is_output_buffered_ = true;
  Status status;
  while (size > 0 && status.IsOk()) {
    // Only the last record is short, so a record that spans buffers is copied.
    std::array<char, kRecordBytes> record;
    std::span<char> bytes = cursor.GetBytes();
    bytes = bytes.first(bytes.size() >= size ? size : bytes.size() - bytes.size() % kRecordBytes);
    cursor.SkipBytes(bytes.size());
    if (bytes.empty())
      cursor.CopyBytes(bytes = std::span(record).first(std::min(size, kRecordBytes)));
    status = EncryptBytes(bytes);
    size -= bytes.size();
  }
  is_output_buffered_ = false;
  return status;
}

Status TlsStream::SendOutput(bool has_more) {
  const std::span<char> output = std::exchange(output_, {});
  if (unsent_output_.empty() && output.empty()) return {};
  std::array buffers = {iovec{unsent_output_.data(), unsent_output_.size()},
                        iovec{output.data(), output.size()}};
  ASSIGN_OR_RETURN(const size_t size, tcp_->WriteBytes(buffers, {.has_more = has_more}));
  BufferCursor cursor(buffers);
  cursor.SkipBytes(size);
  std::string rest(SumSizes(buffers) - size, '\0');
  cursor.CopyBytes(rest);
  unsent_output_.swap(rest);
  return {};
}

}  // namespace

std::unique_ptr<ByteStream> CreateTlsServerStream(int socket, TlsContexts& contexts) {
  return std::make_unique<TlsStream>(socket, contexts, std::nullopt, kMaxBytesPerTlsKey);
}

std::unique_ptr<ByteStream> CreateTlsClientStream(int socket, TlsContexts& contexts,
                                                  const Address& server_address,
                                                  uint64_t max_bytes_per_key) {
  return std::make_unique<TlsStream>(socket, contexts, server_address, max_bytes_per_key);
}

}  // namespace stripecache
