// CRC-64/NVME, the default checksum of Amazon's command line and C++ SDK. ISA-L has it only from
// release 2.31, and Debian 12 has 2.30.
#pragma once

#include "common/bytes.h"

namespace stripecache {

// `crc` is that of the preceding bytes, or 0.
uint64_t ExtendCrc64Nvme(uint64_t crc, ByteSpan bytes);

}  // namespace stripecache
