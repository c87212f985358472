#include "net/tls/tls_stream.h"

#include <absl/container/inlined_vector.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>

#include "net/connection/socket.h"
#include "net/tls/ciphertext_buffer.h"
#include "net/tls/openssl.h"
#include "net/tls/tls_handshake.h"

namespace stripecache {
namespace {

// The plain text of one system call. journal/tls.md compares sizes.
constexpr size_t kBatchBytes = 256 * kKiB;
static_assert(kBatchBytes + 2 * kMaxRecordContentBytes <= CiphertextBuffer::kSizeBytes);
// The link carries the start of a write while the rest is being encrypted.
constexpr size_t kFirstBatchBytes = 64 * kKiB;
constexpr size_t kMaxExtraReceiveCount = 8;
// What OpenSSL allocates for a connection until its handshake is complete.
constexpr size_t kHandshakeBytes = 48 * kKiB;
// The type and the size of a handshake message.
constexpr size_t kMessageHeaderBytes = 4;
constexpr size_t kMaxMessageBytes = 16 * kKiB;
// It does not ask the receiver for a KeyUpdate message of its own.
constexpr std::string_view kKeyUpdate("\x18\0\0\1\0", 5);

Status MakeRecordError(std::string_view reason) {
  return MakeError(StatusCode::kCorrupt, "invalid TLS record: {}", reason);
}

size_t ParseBigEndian(std::string_view bytes) {
  size_t value = 0;
  for (const char byte : bytes) value = value << 8 | static_cast<uint8_t>(byte);
  return value;
}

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
  // Skips and returns the next `max_size` bytes, or fewer at the end of the current buffer.
  std::span<char> TakeBytes(size_t max_size) {
    const std::span<char> bytes = GetBytes();
    SkipBytes(std::min(bytes.size(), max_size));
    return bytes.first(std::min(bytes.size(), max_size));
  }
  // Requires that `size` bytes remain.
  void AppendBytesTo(std::string& text, size_t size) {
    for (const size_t end_size = text.size() + size; text.size() < end_size;) {
      const std::span<char> bytes = TakeBytes(end_size - text.size());
      text.append(bytes.data(), bytes.size());
    }
  }
  // Copies as much of `source` into the buffers as fits, and returns that size.
  size_t FillFrom(std::span<const char> source) {
    size_t size = 0;
    for (std::span<char> bytes; !(bytes = TakeBytes(source.size() - size)).empty();
         size += bytes.size()) {
      std::memcpy(bytes.data(), &source[size], bytes.size());
    }
    return size;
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
  TlsStream(int socket, std::unique_ptr<TlsHandshake> handshake, bool is_client,
            uint64_t max_records_per_key)
      : socket_(socket),
        is_client_(is_client),
        max_records_per_key_(max_records_per_key),
        handshake_(std::move(handshake)) {}
  ~TlsStream() override {
    const OpenSslScope scope;
    handshake_.reset();
    session_ = {};
  }

  Result<size_t> ReadBytes(std::span<iovec> buffers) override {
    return RunWithOpenSsl([&] { return ReadPlainText(buffers); });
  }
  Result<size_t> DiscardBytes(size_t size) override {
    std::array<char, kMaxRecordContentBytes> bytes;
    std::array<iovec, kBatchBytes / kMaxRecordContentBytes> buffers;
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
    Result<size_t> size = RunWithOpenSsl([&] { return WritePlainText(buffers, options.has_more); });
    if (!size.IsOk()) shutdown(socket_, SHUT_RDWR);
    return size;
  }
  bool CanWriteByReference() const override { return false; }
  void ReplaceDescriptor(int socket) override {
    socket_ = socket;
    tcp_->ReplaceDescriptor(socket);
  }

  bool IsEncrypted() const override { return true; }
  void EndOutput() override {
    std::ignore = RunWithOpenSsl([&]() -> Result<size_t> {
      if (IsEstablished() && unsent_output_.empty()) SendAlert(SSL_AD_CLOSE_NOTIFY);
      return 0;
    });
  }
  size_t GetUndecodedBytes() const override {
    return handshake_input_bytes_ + partial_record_.size() + pending_text_.size();
  }
  size_t GetAllocatedBytes() const override {
    return (handshake_ && is_started_ ? kHandshakeBytes : 0) + unsent_output_.size() +
           partial_record_.size() + pending_text_.size() + partial_message_.size();
  }
  std::string GetChannelBinding() const override {
    return {session_.channel_binding.begin(), session_.channel_binding.end()};
  }
  bool HasPreSharedKey() const override { return session_.has_pre_shared_key; }

 private:
  // The first failure of the handshake or of a cipher is final.
  template <typename Operation>
  Result<size_t> RunWithOpenSsl(const Operation& operation) {
    const OpenSslScope scope;
    if (failure_.IsOk()) failure_ = LoadOpenSsl();
    RETURN_IF_ERROR(failure_);
    const CiphertextBuffer buffer;
    buffer_ = buffer.GetBytes();
    return operation();
  }

  bool IsEstablished() const { return handshake_ == nullptr; }
  // Passes the start of `input` to the handshake, and leaves its response in unsent_output_.
  Status ContinueHandshake(std::span<char>& input);
  Status SendHandshakeOutput();
  // Tells the peer the cause, and returns `status`.
  Status FailWithAlert(uint8_t description, Status status);
  void SendAlert(uint8_t description);

  Result<size_t> ReadPlainText(std::span<iovec> buffers);
  Status FillBuffers(std::span<iovec> buffers, size_t& size);
  // Receives and decrypts the ciphertext of up to `missing_size` bytes, and adds the count of those
  // to `size`. Returns whether more may follow.
  Result<bool> ReceiveRecords(BufferCursor& cursor, size_t missing_size, size_t& size);
  // Removes whole records from the start of `input`, until one exceeds `cursor`.
  Status DecryptRecords(std::span<char>& input, BufferCursor& cursor, size_t& size);
  Status HandleAlert(std::span<const char> alert);
  Status HandleHandshakeMessages(std::span<const char> bytes);
  Status HandleKeyUpdate(std::string_view body);
  // Removes peeked_bytes_ from the socket.
  Status ConsumeInput();

  Result<size_t> WritePlainText(std::span<iovec> buffers, bool has_more);
  // Returns the ciphertext of the next `size` bytes, which is in buffer_.
  Result<std::span<char>> EncryptBuffers(BufferCursor& cursor, size_t size);
  // Appends one record to unsent_output_.
  Status QueueRecord(ContentType type, std::span<const char> content);
  // Sends unsent_output_ and `output`, and keeps the rest in the former.
  Status SendOutput(std::span<char> output, bool has_more);

  int socket_;
  const bool is_client_;
  bool is_started_ = false;
  const std::unique_ptr<ByteStream> tcp_ = CreateTcpStream(socket_, false);
  const uint64_t max_records_per_key_;
  std::unique_ptr<TlsHandshake> handshake_;  // Null once it is complete.
  TlsSession session_;
  Status failure_;
  std::span<char> buffer_;  // Valid during RunWithOpenSsl. It contains the input or the output.

  Status input_failure_;  // The output can continue after the end of the input.
  std::string partial_record_;
  std::string partial_message_;
  std::string pending_text_;            // Decrypted, and not yet returned.
  uint32_t peeked_bytes_ = 0;           // Handled, and still in the socket.
  uint32_t handshake_input_bytes_ = 0;  // Until the handshake is complete.

  std::string early_plain_text_;  // Written before the end of the handshake.
  std::string unsent_output_;
  // The last encrypted byte counts as written only once unsent_output_ is empty. The caller offers
  // that position again, with whatever value it has by then.
  bool has_unreported_byte_ = false;
  bool is_key_update_requested_ = false;
};

Status TlsStream::ContinueHandshake(std::span<char>& input) {
  is_started_ = true;
  handshake_input_bytes_ += input.size();
  Result<std::optional<TlsSession>> session = handshake_->HandleInput(input, unsent_output_);
  if (!session.IsOk()) {
    std::ignore = SendOutput({}, /*has_more=*/false);
    return failure_ = session.GetStatus();
  }
  if (!session->has_value()) return {};
  session_ = **std::move(session);
  handshake_.reset();
  handshake_input_bytes_ = 0;
  std::string text;
  text.swap(early_plain_text_);
  for (size_t offset = 0; offset < text.size(); offset += session_.max_content_bytes) {
    RETURN_IF_ERROR(QueueRecord(ContentType::kApplicationData,
                                std::string_view(text).substr(offset, session_.max_content_bytes)));
  }
  return {};
}

Status TlsStream::SendHandshakeOutput() {
  // Such a client's proof and requests follow at once.
  RETURN_IF_ERROR(SendOutput({}, /*has_more=*/is_client_ && HasPreSharedKey()));
  if (unsent_output_.empty()) return {};
  // No caller would wait for the socket. Only memory pressure makes an empty buffer that small.
  return {StatusCode::kSystemError, "the TLS handshake does not fit in the socket's send buffer"};
}

Status TlsStream::FailWithAlert(uint8_t description, Status status) {
  if (!has_unreported_byte_) SendAlert(description);
  return failure_ = std::move(status);
}

void TlsStream::SendAlert(uint8_t description) {
  const char level = description == SSL_AD_CLOSE_NOTIFY ? SSL3_AL_WARNING : SSL3_AL_FATAL;
  if (QueueRecord(ContentType::kAlert, std::array{level, static_cast<char>(description)}).IsOk())
    std::ignore = SendOutput({}, /*has_more=*/false);
}

Result<size_t> TlsStream::ReadPlainText(std::span<iovec> buffers) {
  RETURN_IF_ERROR(input_failure_);
  size_t size = 0;
  input_failure_ = FillBuffers(buffers, size);
  if (input_failure_.IsOk()) return size;
  // Unread input would turn the close into a reset.
  if (peeked_bytes_ > 0) std::ignore = tcp_->DiscardBytes(peeked_bytes_);
  shutdown(socket_, SHUT_RD);  // Causes the event for a read that reports the failure.
  if (size == 0) return input_failure_;
  return size;
}

Status TlsStream::FillBuffers(std::span<iovec> buffers, size_t& size) {
  const size_t requested_size = SumSizes(buffers);
  BufferCursor cursor(buffers);
  if (!pending_text_.empty()) {
    size = cursor.FillFrom(pending_text_);
    pending_text_.substr(size).swap(pending_text_);
  }
  // Records without plain text must not keep the thread from other connections.
  size_t remaining_receive_count = requested_size / kBatchBytes + kMaxExtraReceiveCount;
  for (bool has_more = true; has_more && size < requested_size && remaining_receive_count-- > 0;) {
    ASSIGN_OR_RETURN(has_more, ReceiveRecords(cursor, requested_size - size, size));
  }
  return ConsumeInput();
}

Result<bool> TlsStream::ReceiveRecords(BufferCursor& cursor, size_t missing_size, size_t& size) {
  // The records within this much ciphertext cannot have more than `text_size` bytes of content.
  const size_t text_size = std::min(missing_size, kBatchBytes);
  const size_t record_count = (text_size + kMaxRecordContentBytes - 1) / kMaxRecordContentBytes;
  size_t capacity = text_size + record_count * kTlsRecordOverheadBytes;
  // A smaller read can end inside a record, whose last byte must then stay in the socket.
  const bool is_peek = capacity < kMaxRecordBytes;
  if (is_peek) capacity += kMaxRecordBytes;
  // Only one of these two is not empty.
  const size_t partial_size = partial_record_.size();
  const size_t skipped_size = peeked_bytes_;
  const std::span<char> space = buffer_.first(skipped_size + capacity).subspan(partial_size);
  const ssize_t received_size = recv(socket_, space.data(), space.size(), is_peek ? MSG_PEEK : 0);
  if (received_size < 0 && errno != EAGAIN) return MakeSocketError("receive");
  if (received_size == 0) return Status(StatusCode::kUnavailable, "closed by the peer");
  if (received_size < 0) return false;
  peeked_bytes_ = is_peek ? received_size : 0;
  std::ranges::copy(partial_record_, buffer_.begin());
  std::span<char> input = buffer_.first(partial_size + received_size).subspan(skipped_size);

  if (!IsEstablished()) {
    RETURN_IF_ERROR(ContinueHandshake(input));
    RETURN_IF_ERROR(SendHandshakeOutput());
  }
  const size_t end_size = size + missing_size;
  if (IsEstablished()) RETURN_IF_ERROR(DecryptRecords(input, cursor, size));
  if (is_peek && size == end_size) peeked_bytes_ -= std::exchange(input, {}).size();
  std::string(input.begin(), input.end()).swap(partial_record_);
  RETURN_IF_ERROR(ConsumeInput());
  return static_cast<size_t>(received_size) == space.size();
}

Status TlsStream::DecryptRecords(std::span<char>& input, BufferCursor& cursor, size_t& size) {
  while (input.size() >= kRecordHeaderBytes && !cursor.GetBytes().empty()) {
    if (static_cast<ContentType>(input[0]) != ContentType::kApplicationData)
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, MakeRecordError("it is not protected"));
    const size_t record_size = kRecordHeaderBytes + ParseBigEndian({&input[3], 2});
    if (record_size > kMaxRecordBytes)
      return FailWithAlert(SSL_AD_RECORD_OVERFLOW, MakeRecordError("too long"));
    if (record_size > input.size()) break;
    // A short record may have another type, whose content the caller's memory should not get.
    const std::span<char> destination = record_size > kKiB ? cursor.GetBytes() : std::span<char>();
    const Result<RecordContent> content =
        session_.input_cipher->DecryptRecord(input.first(record_size), destination);
    if (!content.IsOk()) return FailWithAlert(SSL_AD_BAD_RECORD_MAC, content.GetStatus());
    input = input.subspan(record_size);
    if (content->type == ContentType::kHandshake) {
      RETURN_IF_ERROR(HandleHandshakeMessages(content->bytes));
    } else if (!partial_message_.empty()) {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE,
                           MakeRecordError("it interrupts a handshake message"));
    } else if (content->type == ContentType::kAlert) {
      RETURN_IF_ERROR(HandleAlert(content->bytes));
    } else if (content->type != ContentType::kApplicationData) {
      return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, MakeRecordError("unexpected content type"));
    } else if (content->bytes.data() == destination.data()) {
      cursor.SkipBytes(content->bytes.size());
      size += content->bytes.size();
    } else {
      const size_t copied_size = cursor.FillFrom(content->bytes);
      size += copied_size;
      pending_text_.assign(content->bytes.data() + copied_size,
                           content->bytes.size() - copied_size);
    }
  }
  return {};
}

Status TlsStream::HandleAlert(std::span<const char> alert) {
  if (alert.size() != 2) {
    return FailWithAlert(alert.empty() ? SSL_AD_UNEXPECTED_MESSAGE : SSL_AD_DECODE_ERROR,
                         MakeRecordError("an alert does not have 2 bytes"));
  }
  const int description = static_cast<uint8_t>(alert[1]);
  if (description == SSL_AD_USER_CANCELLED) return {};  // A close_notify follows.
  if (description == SSL_AD_CLOSE_NOTIFY) return {StatusCode::kUnavailable, "closed by the peer"};
  return failure_ = MakeError(StatusCode::kCorrupt, "the peer sent the TLS alert '{}'",
                              openssl.SSL_alert_desc_string_long(description));
}

Status TlsStream::HandleHandshakeMessages(std::span<const char> bytes) {
  const std::string messages =
      std::exchange(partial_message_, {}).append(bytes.begin(), bytes.end());
  std::string_view rest = messages;
  bool is_valid = !bytes.empty();
  while (is_valid && rest.size() >= kMessageHeaderBytes) {
    const size_t body_size = ParseBigEndian(rest.substr(1, 3));
    is_valid = body_size <= kMaxMessageBytes;
    if (kMessageHeaderBytes + body_size > rest.size()) break;
    // A KeyUpdate must end its record, since the next byte has another key.
    if (rest[0] == SSL3_MT_KEY_UPDATE && rest.size() == kMessageHeaderBytes + body_size)
      return HandleKeyUpdate(rest.substr(kMessageHeaderBytes));
    is_valid = is_client_ && rest[0] == SSL3_MT_NEWSESSION_TICKET;  // Which it ignores.
    rest.remove_prefix(kMessageHeaderBytes + body_size);
  }
  partial_message_ = rest;
  if (is_valid) return {};
  return FailWithAlert(SSL_AD_UNEXPECTED_MESSAGE, MakeRecordError("unexpected handshake message"));
}

Status TlsStream::HandleKeyUpdate(std::string_view body) {
  if (body.size() != 1)
    return FailWithAlert(SSL_AD_DECODE_ERROR, MakeRecordError("a KeyUpdate does not have 1 byte"));
  if (body[0] != SSL_KEY_UPDATE_NOT_REQUESTED && body[0] != SSL_KEY_UPDATE_REQUESTED) {
    return FailWithAlert(SSL_AD_ILLEGAL_PARAMETER,
                         MakeRecordError("request_update is neither 0 nor 1"));
  }
  is_key_update_requested_ |= body[0] == SSL_KEY_UPDATE_REQUESTED;
  return failure_ = session_.input_cipher->UpdateKey();
}

Status TlsStream::ConsumeInput() {
  // The socket keeps the last byte of a record until all of its plain text has been returned.
  const size_t size = peeked_bytes_ - (pending_text_.empty() ? 0 : 1);
  if (size == 0) return {};
  peeked_bytes_ -= size;
  ASSIGN_OR_RETURN(const size_t discarded_size, tcp_->DiscardBytes(size));
  if (discarded_size == size) return {};
  return {StatusCode::kUnavailable, "reset during a read"};
}

Result<size_t> TlsStream::WritePlainText(std::span<iovec> buffers, bool has_more) {
  const size_t requested_size = SumSizes(buffers);
  if (requested_size == 0) return 0;
  if (std::span<char> input; is_client_ && !is_started_) RETURN_IF_ERROR(ContinueHandshake(input));
  RETURN_IF_ERROR(SendOutput({}, /*has_more=*/false));
  if (!unsent_output_.empty()) return 0;
  BufferCursor cursor(buffers);
  if (!IsEstablished()) {
    cursor.AppendBytesTo(early_plain_text_, requested_size);
    return requested_size;
  }
  size_t size = std::exchange(has_unreported_byte_, false) ? 1 : 0;
  cursor.SkipBytes(size);
  // What the socket does not accept would stay in this stream's memory.
  constexpr size_t kUnit = kMaxRecordContentBytes;
  size_t space = requested_size > kUnit ? GetSendBufferSpace(socket_) : 0;
  size_t max_batch_size = kFirstBatchBytes;
  while (size < requested_size) {
    const size_t batch_size =
        std::min(requested_size - size, std::clamp(space - space % kUnit, kUnit, max_batch_size));
    max_batch_size = kBatchBytes;
    const Result<std::span<char>> output = EncryptBuffers(cursor, batch_size);
    if (!output.IsOk()) return failure_ = output.GetStatus();
    size += batch_size;
    RETURN_IF_ERROR(SendOutput(*output, has_more && size == requested_size));
    has_unreported_byte_ = !unsent_output_.empty();
    if (has_unreported_byte_) return size - 1;
    space -= std::min(space, batch_size);
    if (space < kUnit && size < requested_size) space = GetSendBufferSpace(socket_);
  }
  return size;
}

Result<std::span<char>> TlsStream::EncryptBuffers(BufferCursor& cursor, size_t size) {
  RecordCipher& cipher = *session_.output_cipher;
  if (std::exchange(is_key_update_requested_, false) ||
      cipher.GetRecordCount() >= max_records_per_key_) {
    RETURN_IF_ERROR(QueueRecord(ContentType::kHandshake, kKeyUpdate));
    RETURN_IF_ERROR(cipher.UpdateKey());
  }
  size_t output_size = 0;
  while (size > 0) {
    absl::InlinedVector<std::span<const char>, 4> pieces;
    const size_t content_size = std::min<size_t>(size, session_.max_content_bytes);
    for (size_t missing_size = content_size; missing_size > 0;)
      missing_size -= pieces.emplace_back(cursor.TakeBytes(missing_size)).size();
    size -= content_size;
    CHECK(output_size + content_size + kTlsRecordOverheadBytes <= buffer_.size());
    ASSIGN_OR_RETURN(const size_t record_size, cipher.EncryptRecord(ContentType::kApplicationData,
                                                                    pieces, &buffer_[output_size]));
    output_size += record_size;
  }
  return buffer_.first(output_size);
}

Status TlsStream::QueueRecord(ContentType type, std::span<const char> content) {
  std::string record(content.size() + kTlsRecordOverheadBytes, '\0');
  const Result<size_t> size =
      session_.output_cipher->EncryptRecord(type, {&content, 1}, record.data());
  if (!size.IsOk()) return failure_ = size.GetStatus();
  unsent_output_ += record;
  return {};
}

Status TlsStream::SendOutput(std::span<char> output, bool has_more) {
  if (unsent_output_.empty() && output.empty()) return {};
  std::array buffers = {iovec{unsent_output_.data(), unsent_output_.size()},
                        iovec{output.data(), output.size()}};
  ASSIGN_OR_RETURN(const size_t size, tcp_->WriteBytes(buffers, {.has_more = has_more}));
  BufferCursor cursor(buffers);
  cursor.SkipBytes(size);
  std::string rest;
  cursor.AppendBytesTo(rest, SumSizes(buffers) - size);
  unsent_output_.swap(rest);
  return {};
}

}  // namespace

std::unique_ptr<ByteStream> CreateTlsServerStream(int socket, TlsContexts& contexts) {
  return std::make_unique<TlsStream>(
      socket, std::make_unique<TlsHandshake>(contexts, std::nullopt, std::nullopt),
      /*is_client=*/false, kMaxRecordsPerTlsKey);
}

std::unique_ptr<ByteStream> CreateTlsClientStream(int socket, TlsContexts& contexts,
                                                  const Address& server_address,
                                                  std::optional<PreSharedKey> offered_key,
                                                  uint64_t max_records_per_key) {
  return std::make_unique<TlsStream>(
      socket, std::make_unique<TlsHandshake>(contexts, server_address, offered_key),
      /*is_client=*/true, max_records_per_key);
}

}  // namespace stripecache
