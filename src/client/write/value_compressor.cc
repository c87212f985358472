#include "client/write/value_compressor.h"

#include "net/loop/cpu_limit.h"

namespace stripecache {
namespace {

// With fewer cores, zstd takes longer than it saves on a 10 Gbit/s link. See
// journal/compression.md.
constexpr size_t kMinZstdCoreCount = 4;

}  // namespace

Compression ChooseCodec(const Segments& value, Compression compression) {
  if (!IsCompressible(value, compression)) return Compression::kNone;
  if (compression != Compression::kAuto) return compression;
  // Not a guarded static, whose lock a fork could copy while another thread holds it.
  static std::atomic<size_t> core_count = 0;
  if (core_count == 0) core_count = GetUsableCoreCount();
  return core_count >= kMinZstdCoreCount ? Compression::kZstd : Compression::kLz4;
}

ValueCompressor::ValueCompressor(const ClientContext& context, const Segments& value,
                                 Compression codec, Buffer output,
                                 std::function<void(std::optional<Segments>)> on_done)
    : output_(std::move(output)),
      encoder_(value, codec, output_.bytes),
      tasks_(context.environment.StartTasks(
          encoder_.GetTaskCount(), context.GetCallBytes(GetTotalSize(value)),
          [this, guard = context.buffer_guard](size_t index) {
            if (const BufferAccess access(guard); access.IsAllowed()) encoder_.RunTask(index);
          },
          [this, on_done = std::move(on_done)] { on_done(encoder_.FinishValue()); })) {}

}  // namespace stripecache
