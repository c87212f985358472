#!/bin/bash
# Installs and builds what network.py needs, and runs it with the given arguments.
# Requires root and micromamba.
set -euo pipefail

root=$(realpath "$(dirname "$0")/..")
{
  command -v npm >/dev/null || "$root/scripts/install-packages.sh" npm
  make --no-print-directory -C "$root" test-tools conda-tools build
  cmake --build "$root/build" --target interference
} >&2
export PATH="$PATH:$root/build-tools/servers/usr/bin:$root/build-tools/conda/bin"
exec "$root/build-tools/conda/bin/python" "$root/benchmarks/network.py" "$@"
