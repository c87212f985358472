#!/bin/bash
# Builds a self-contained manylinux wheel in dist/ for each Python version. Requires micromamba.
# Usage: build-wheels.sh WORK_DIRECTORY PYTHON_VERSION...
set -euo pipefail
work_directory=$(realpath --canonicalize-missing "$1")
shift
cd "$(dirname "$0")/.."

# The libraries that a wheel contains.
libraries=(fmt gmp isa-l libabseil-static libopenssl-static lz4-c nettle pybind11 spdlog xxhash
  zstd)
tools=(auditwheel cmake gxx_linux-64=14 jq ninja patchelf pkg-config sysroot_linux-64=2.28 wheel)
toolchain=$work_directory/toolchain

run_in_toolchain() {
  micromamba run --prefix "$toolchain" "$@"
}

copy_licenses() {
  local library package_directory
  mkdir -p "$1"
  for library in "${libraries[@]}"; do
    package_directory=$("$toolchain/bin/jq" --raw-output .extracted_package_dir \
      "$toolchain/conda-meta/$library"-[0-9]*.json)
    cp --recursive "$package_directory/info/licenses" "$1/$library"
  done
}

# These versions are the closest to Debian 12's.
scripts/install-conda-packages.sh "$toolchain" "${tools[@]}" "${libraries[@]}" fmt=9 spdlog=1.11 \
  openssl=3

# auditwheel bundles the C libraries. C++ libraries are linked statically, because shared ones would
# need a newer libstdc++ than manylinux guarantees.
export CXXFLAGS="-DFMT_HEADER_ONLY -UFMT_SHARED -USPDLOG_COMPILED_LIB -USPDLOG_SHARED_LIB"
CXXFLAGS+=" -include $PWD/packaging/manylinux.h"
export LDFLAGS="-static-libstdc++ -s"
export CMAKE_PREFIX_PATH=$toolchain
# With hidden symbols, no other OpenSSL in the process can replace a function of this one.
export STRIPECACHE_CMAKE_OPTIONS=-DOPENSSL_USE_STATIC_LIBS=ON

# All Python versions share one CMake directory, so the client is compiled once.
export DIST_EXTRA_CONFIG=$work_directory/setup.cfg
staging=$work_directory/staging
cat >"$DIST_EXTRA_CONFIG" <<END
[build]
build_base = $staging/build
build_temp = $work_directory/cmake
END

for version in "$@"; do
  rm -rf "$staging" "$work_directory/cmake/CMakeCache.txt"
  scripts/install-conda-packages.sh "$work_directory/python-$version" "python=$version" pip \
    setuptools
  run_in_toolchain "$work_directory/python-$version/bin/python" -m pip wheel --no-index \
    --no-build-isolation --wheel-dir "$staging" .
  run_in_toolchain wheel unpack --dest "$staging/unpacked" "$staging"/*.whl
  copy_licenses "$(echo "$staging"/unpacked/*/*.dist-info)/licenses"
  run_in_toolchain wheel pack --dest-dir "$staging" "$staging"/unpacked/*
  run_in_toolchain env LD_LIBRARY_PATH="$toolchain/lib" auditwheel repair --only-plat \
    --plat manylinux_2_28_x86_64 --wheel-dir dist "$staging"/*.whl
done
