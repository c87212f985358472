#!/bin/bash
# Creates a conda-forge environment, unless it exists with the same list of packages.
# Usage: install-conda-packages.sh DIRECTORY PACKAGE...
set -euo pipefail
directory=$1
shift
package_list=$directory/requested-packages

if ! cmp --silent "$package_list" <<<"$*"; then
  micromamba create --yes --quiet --override-channels --channel conda-forge --prefix "$directory" "$@"
  echo "$*" >"$package_list"
fi
