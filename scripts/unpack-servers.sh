#!/bin/bash
# Unpacks the servers that the tests start into DIRECTORY/usr/bin, unless they are on PATH.
# Installing their Debian packages would enable and start system services.
set -euo pipefail

mkdir -p "${1:?usage: unpack-servers.sh DIRECTORY}"
cd "$1"

unpack_package() {
  local program=$1 package=$2
  if command -v "$program" >/dev/null || [[ -x usr/bin/$program ]]; then return; fi
  echo "Unpacking $package into $PWD"
  # A private package index needs no root, and is current even if the system's is not.
  local apt_get=(apt-get -qq -o Acquire::Retries=3 -o "Dir::State::Lists=$PWD/lists"
    -o "Dir::Cache=$PWD/cache" -o "APT::Sandbox::User=$(id -un)")
  if [[ ! -d lists ]]; then
    mkdir -p lists/partial cache
    "${apt_get[@]}" update || true
  fi
  "${apt_get[@]}" download "$package"
  dpkg-deb --extract "$package"_*.deb .
}

trap 'rm -rf lists cache ./*.deb' EXIT
unpack_package etcd etcd-server
unpack_package memcached memcached
unpack_package promtool prometheus
# Debian's redis-server is only a link to this program of redis-tools.
if ! command -v redis-server >/dev/null; then
  mkdir -p usr/bin
  ln -sf /usr/bin/redis-check-rdb usr/bin/redis-server
fi
