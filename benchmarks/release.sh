#!/bin/bash
# Builds this checkout, release 0.3.1 and the baseline, and runs network.py with the given
# arguments, such as 'release-*'. Requires root.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
release=build-tools/released-be5ca7b
baseline=build-tools/released-4bc35c0
{
  "$root/scripts/install-packages.sh" iproute2 libsasl2-2 python3-numpy
  make --no-print-directory -C "$root" build "$release/is-built" "$baseline/is-built"
  "$root/scripts/unpack-servers.sh" "$root/build-tools/servers"
} >&2
export PATH="$PATH:$root/build-tools/servers/usr/bin"
exec /usr/bin/python3 "$root/benchmarks/network.py" --peers memcached-cubic \
  --release "$root/$release/build/bin/stripecache" \
  --baseline "$root/$baseline/build/bin/stripecache" "$@"
