#include "bench/compressing_client.h"

#include <lz4.h>
#include <zstd.h>

#include <algorithm>

#include "bench/buffer_pool.h"

namespace stripecache {
namespace {

constexpr int kCommittedBufferCount = 4;

// Precedes each part of a value. Equal sizes mean that the part is not compressed.
struct PartHeader {
  uint32_t size_bytes = 0;
  uint32_t stored_size_bytes = 0;
};

// Returns the size of the output, or 0 if the input is invalid or `output` is too short.
using CodecFunction = size_t (*)(ByteSpan input, MutableByteSpan output);

template <auto kFunction>
size_t RunLz4(ByteSpan input, MutableByteSpan output) {
  return std::max(0, kFunction(reinterpret_cast<const char*>(input.data()),
                               reinterpret_cast<char*>(output.data()),
                               static_cast<int>(input.size()), static_cast<int>(output.size())));
}

template <auto kFunction, int... kLevel>
size_t RunZstd(ByteSpan input, MutableByteSpan output) {
  const size_t size =
      kFunction(output.data(), output.size(), input.data(), input.size(), kLevel...);
  return ZSTD_isError(size) != 0 ? 0 : size;
}

class CompressingClient : public BackendClient {
 public:
  CompressingClient(const BenchOptions& options, std::unique_ptr<BackendClient> client)
      : client_(std::move(client)),
        buffers_(
            std::clamp(options.thread_count / options.min_process_count, 1, kCommittedBufferCount),
            options.max_size_bytes) {
    if (options.compression == "zstd") {
      compress_ = RunZstd<ZSTD_compress, 1>;
      decompress_ = RunZstd<ZSTD_decompress>;
    }
  }

  Status OpenConnections() override { return client_->OpenConnections(); }

  Result<uint64_t> GetValue(std::string_view key, MutableByteSpan buffer) override {
    const BufferPool::Buffer stored = buffers_.AcquireBuffer();
    ASSIGN_OR_RETURN(const uint64_t stored_size, client_->GetValue(key, stored->GetBytes()));
    ByteSpan input = stored->GetBytes().first(stored_size);
    MutableByteSpan output = buffer;
    while (!input.empty()) {
      if (!DecompressPart(input, output)) {
        return MakeError(StatusCode::kCorrupt, "cannot decompress {} bytes", stored_size);
      }
    }
    return buffer.size() - output.size();
  }

  // Compresses the parts separately, because joining them would cost the peer a copy.
  Status SetValue(std::string_view key, std::span<const ByteSpan> parts) override {
    const BufferPool::Buffer stored = buffers_.AcquireBuffer();
    size_t stored_size = 0;
    for (const ByteSpan part : parts) {
      if (!part.empty()) stored_size += CompressPart(part, stored->GetBytes().subspan(stored_size));
    }
    const ByteSpan value = stored->GetBytes().first(stored_size);
    return client_->SetValue(key, {&value, 1});
  }

  Status DeleteValue(std::string_view key) override { return client_->DeleteValue(key); }

  CounterMap GetCounters() const override { return client_->GetCounters(); }

 private:
  size_t CompressPart(ByteSpan part, MutableByteSpan output) const {
    const MutableByteSpan body = output.subspan(sizeof(PartHeader));
    size_t size = compress_(part, body);
    if (size == 0 || size >= part.size()) {
      size = part.size();
      std::memcpy(body.data(), part.data(), size);
    }
    const PartHeader header{static_cast<uint32_t>(part.size()), static_cast<uint32_t>(size)};
    std::memcpy(output.data(), &header, sizeof header);
    return sizeof header + size;
  }

  // Advances both spans. Returns false if `input` is malformed.
  bool DecompressPart(ByteSpan& input, MutableByteSpan& output) const {
    PartHeader header;
    if (input.size() < sizeof header) return false;
    std::memcpy(&header, input.data(), sizeof header);
    input = input.subspan(sizeof header);
    if (header.stored_size_bytes > input.size() || header.size_bytes > output.size()) return false;
    const ByteSpan body = input.first(header.stored_size_bytes);
    if (body.size() == header.size_bytes) {
      std::memcpy(output.data(), body.data(), body.size());
    } else if (decompress_(body, output.first(header.size_bytes)) != header.size_bytes) {
      return false;
    }
    input = input.subspan(body.size());
    output = output.subspan(header.size_bytes);
    return true;
  }

  const std::unique_ptr<BackendClient> client_;
  BufferPool buffers_;
  CodecFunction compress_ = RunLz4<LZ4_compress_default>;
  CodecFunction decompress_ = RunLz4<LZ4_decompress_safe>;
};

}  // namespace

std::unique_ptr<BackendClient> CreateCompressingClient(const BenchOptions& options,
                                                       std::unique_ptr<BackendClient> client) {
  return std::make_unique<CompressingClient>(options, std::move(client));
}

}  // namespace stripecache
