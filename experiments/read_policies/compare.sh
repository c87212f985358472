#!/bin/bash
# Compares the six read policies that lost (k, k+1, k+2, all, timer_hedge and reply_hedge) with the
# adaptive one. They are variants of the whole-chunk reader, so this builds the last release with it.
# journal/straggler-policy.md has the results. Run it from the repository's root.
set -euo pipefail

checkout_directory=$(mktemp -d)
trap 'rm -rf "$checkout_directory"' EXIT
git archive f0a8c11 | tar -x -C "$checkout_directory"
cd "$checkout_directory"
make build
python3 benchmarks/compare.py scaled-policies full-size-policies "$@"
