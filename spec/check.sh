#!/bin/bash
# Checks the protocol models exhaustively with Spin.
#   spec/check.sh                  the small configurations pass, and each removed rule fails
#   spec/check.sh --full           also the large configurations
#   spec/check.sh MODEL MACRO...   one configuration, which is expected to pass
# JOBS is the number of small configurations that run concurrently.
set -euo pipefail

spec_directory=$(realpath "$(dirname "$0")")
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
job_count=${JOBS:-$(nproc)}
check_pids=()

# Usage: check_result pass|fail MODEL MACRO...
check_result() (
  local expected=$1 model=$2 result=pass
  shift 2
  cd "$(mktemp -d -p "$work_directory")"
  spin "${@/#/-D}" -a "$spec_directory/$model.pml"
  gcc -O1 -w -DSAFETY -DNOREDUCE -DMEMLIM=11000 -o pan pan.c
  ./pan -E -n -m200000 -w25 > report
  if grep -q 'assertion violated' report; then
    result=fail
  elif ! grep -q 'errors: 0' report || grep -q -E 'too small|Search not completed' report; then
    result=incomplete
  fi
  echo "$result (expected $expected): $model $*," \
    "$(grep -o -E '[0-9.e+]+ states, stored' report)"
  [[ $result == "$expected" ]]
)

# Runs check_result in the background, once fewer than job_count checks are running.
expect_result() {
  while (($(jobs -rp | wc -l) >= job_count)); do sleep 0.1; done
  check_result "$@" &
  check_pids+=($!)
}

wait_for_checks() {
  local pid failure_count=0
  for pid in "${check_pids[@]}"; do wait "$pid" || ((++failure_count)); done
  echo "$failure_count of ${#check_pids[@]} configurations have an unexpected result"
  ((failure_count == 0))
}

if (($# > 0)) && [[ $1 != --full ]]; then
  check_result pass "$@"
  exit
fi

expect_result pass checkpoint SET SECOND_SET GET
expect_result pass checkpoint SET EVICT GET CHECKPOINT_COUNT=1
expect_result pass checkpoint DELETE GET CHECKPOINT_COUNT=1
expect_result pass checkpoint SET EVICT MERGE
expect_result fail checkpoint SET MERGE NOTIFY_WITHOUT_QUORUM
expect_result fail checkpoint SET MERGE NOTIFY_BEFORE_INSTALL
expect_result fail checkpoint SET SECOND_SET NO_RESERVATION
expect_result fail checkpoint SET CHECKPOINT_COUNT=1 KEEP_STRIPE_AFTER_SECOND_ROUND
expect_result fail checkpoint SET SECOND_SET IGNORE_CLOCKS_AFTER_UPLOAD
expect_result fail checkpoint SET CHECKPOINT_COUNT=1 FENCE_WRITE_BACK
expect_result fail checkpoint DELETE GET CHECKPOINT_COUNT=1 ONLY_CHECK_GETS NO_FLOOR_IN_REPLY
expect_result fail checkpoint DELETE GET CHECKPOINT_COUNT=2 ONLY_CHECK_GETS NO_FLOOR_IN_STORE
expect_result fail checkpoint EVICT GET CHECKPOINT_COUNT=1 ONLY_CHECK_GETS DROP_UNMERGED_TOMBSTONE

expect_result pass reconfiguration ONLY_AGREEMENT
expect_result fail reconfiguration ONLY_AGREEMENT NO_TERM_QUORUM
expect_result fail reconfiguration ONLY_AGREEMENT NO_ADOPTION
expect_result fail reconfiguration ONLY_AGREEMENT NO_ACCEPTANCE
expect_result pass reconfiguration ASSUME_AGREEMENT
expect_result fail reconfiguration ASSUME_AGREEMENT THREE_MEMBERS COUNT_BY_SLOT
expect_result fail reconfiguration ASSUME_AGREEMENT THREE_MEMBERS VOTE_WITHOUT_STATE
expect_result fail reconfiguration ASSUME_AGREEMENT THREE_MEMBERS KEEP_SUPERSEDED_STATE

expect_result pass reset
for rule in VOLATILE_CHANGE VOLATILE_RESET WITNESS_WITHOUT_FILE NO_WITNESS_QUORUM \
  NO_RESET_ADOPTION IGNORE_NEW_MEMBERS KEEP_RECORDS_AFTER_ACCEPTANCE RESET_WITHOUT_LIVE_QUORUM \
  RESUME_AFTER_SUCCESSOR ACCEPT_RESET_AFTER_FETCH FETCH_IS_ACCEPTANCE; do
  expect_result fail reset "$rule"
done

expect_result pass resumption
for rule in NO_DECLARATION_WAIT NO_SUSPENSION FORGET_SUSPENSION ASK_PEERS_AT_ONCE \
  RESET_BEFORE_SAVE; do
  expect_result fail resumption "$rule"
done

expect_result pass holder_reads CHECK_REPLACEMENT
expect_result fail holder_reads CHECK_HITS
expect_result fail holder_reads HOLDER_READS
expect_result pass holder_reads HOLDER_READS AWAIT_HOLDERS CHECK_HITS
expect_result fail holder_reads HOLDER_READS AWAIT_HOLDERS CHECK_REPLACEMENT

expect_result pass creation OVERWRITE
expect_result fail creation IGNORE_PENDING_COMMIT
expect_result fail creation IGNORE_STORED_VALUE
expect_result fail creation OVERWRITE ACKNOWLEDGE_FENCED_CREATION
expect_result pass creation SET
for rule in IGNORE_UPLOADED_CHUNK UPLOAD_KEEPS_GRANT UPLOAD_BELOW_CREATION COMMIT_BELOW_CREATION; do
  expect_result fail creation SET "$rule"
done
wait_for_checks

# These run serially, because one needs up to 11 GB.
if (($# > 0)); then
  check_result pass checkpoint DELETE GET CHECKPOINT_COUNT=2
  check_result pass checkpoint SET SECOND_SET MERGE
  check_result pass checkpoint SET EVICT MERGE CHECKPOINT_COUNT=1
  check_result pass checkpoint DELETE MERGE CHECKPOINT_COUNT=1
  check_result pass reconfiguration ASSUME_AGREEMENT THREE_MEMBERS
  check_result pass reconfiguration ASSUME_AGREEMENT THREE_MEMBERS RESUME_TRANSFERS
  check_result fail reconfiguration ASSUME_AGREEMENT THREE_MEMBERS RESUME_TRANSFERS \
    RESUME_OUTDATED_TRANSFER
  check_result pass reconfiguration
  check_result pass reset THIRD_CONTROLLER
  check_result fail reset THIRD_CONTROLLER VOLATILE_PROMISE
fi
