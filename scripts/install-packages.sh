#!/bin/bash
# Installs those of the given Debian packages that are missing, with sudo unless run as root.
set -euo pipefail

if ! command -v apt-get >/dev/null; then
  echo "apt-get was not found. Assuming that the equivalents of these are installed: $*" >&2
  exit 0
fi

missing_packages=()
for package in "$@"; do
  if ! dpkg-query --show --showformat '${db:Status-Status}\n' "$package" 2>/dev/null |
    grep -qx installed; then
    missing_packages+=("$package")
  fi
done
[[ ${#missing_packages[@]} -gt 0 ]] || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -qq -o DPkg::Lock::Timeout=300
  -o Acquire::Retries=3)
if [[ $EUID -ne 0 ]]; then
  if ! command -v sudo >/dev/null; then
    echo "Packages are missing. Run as root: apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi

echo "Installing ${missing_packages[*]}"
# An unrelated broken source fails the update, but need not fail the installation.
"${apt_get[@]}" update || true
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}" >/dev/null
