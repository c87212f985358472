#!/usr/bin/env python3
"""Removes one protocol rule at a time from a copy of the source, and expects a check to fail."""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import NamedTuple

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
TEST_PROGRAMS = ["simulation_test", "client_test", "controller_test", "placement_test"]


class Mutation(NamedTuple):
    name: str
    path: str
    original: str  # Occurs once in the file, apart from differences in whitespace.
    replacement: str

    def mutate_source(self, text: str) -> str:
        pattern = r"\s+".join(map(re.escape, self.original.split()))
        mutated_text, match_count = re.subn(pattern, lambda _: self.replacement, text)
        if match_count != 1:
            raise ValueError(f"mutation {self.name} has {match_count} matches in {self.path}")
        return mutated_text


MUTATIONS = [
    Mutation(
        "count-replies-by-slot",
        "src/client/runtime/quorum_call.h",
        "voters_.clear(); voters_.AddPeers(GetVoters(configuration));",
        "const std::vector<Voter> previous = std::move(voters_);"
        " voters_.AddPeers(GetVoters(configuration));"
        " for (size_t slot = 0; slot < std::min(previous.size(), voters_.size()); ++slot) {"
        "   if (previous[slot].vote == Vote::kAccept) voters_[slot].vote = Vote::kAccept; }",
    ),
    Mutation(
        "remove-later-version",
        "src/client/write/remove_version_operation.cc",
        "if (record.is_value && record.version > removal_.version) continue;",
        "if (record.is_value) record = {};",
    ),
    Mutation(
        "remove-version-below-fence",
        "src/client/write/remove_version_operation.cc",
        "kMaxFencedAttemptCount = 8;",
        "kMaxFencedAttemptCount = 0;",
    ),
    Mutation(
        "no-reservation",
        "src/node/data/data_service.cc",
        "previous_clock = context_.store.GetVersions(group).clock;",
        "previous_clock = std::max(context_.store.GetVersions(group).fence,"
        " context_.store.GetRecord(group, request.key).version);",
    ),
    Mutation(
        "chunk-without-reserved-version",
        "src/node/data/data_service.cc",
        "InsertChunk(group, request.key, request.version,",
        "InsertChunk(group, request.key, context_.store.GetRecord(group, request.key).version,",
    ),
    Mutation(
        "no-floor-in-reply",
        "src/node/store/object_store.cc",
        "{.version = GetVersions(group).floor, .kind",
        "{.kind",
    ),
    Mutation(
        "no-floor-in-store",
        "src/node/store/object_store.cc",
        "!previous && record.version <= state.GetVersions().floor",
        "false",
    ),
    Mutation(
        "drop-unmerged-tombstones",
        "src/node/maintenance/checkpoint.cc",
        "context.store.RaiseVersions(group, {.floor = request.floor});",
        "context.store.RaiseVersions(group, {.floor = request.floor});"
        ' for (const auto& [key, record] : context.store.ReadPage(group, "", SIZE_MAX).records)'
        " context.store.DropTombstone(group, key, record.version);",
    ),
    Mutation(
        "fence-write-backs",
        "src/node/store/object_store.cc",
        "!previous && record.version <= state.GetVersions().floor",
        "record.version <= state.GetVersions().fence && (!previous || record.IsValue())",
    ),
    Mutation(
        "no-term-quorum",
        "src/controller/group_driver.cc",
        "promise_count < current.quorum_size",
        "promise_count < 1",
    ),
    Mutation(
        "no-adoption",
        "src/controller/group_driver.cc",
        "is_bound_ = configuration_.next &&",
        "is_bound_ = false &&",
    ),
    Mutation(
        "no-acceptance",
        "src/controller/group_driver.cc",
        "accept_count < intersection_size",
        "false",
    ),
    Mutation(
        "keep-superseded-state",
        "src/controller/group_driver.cc",
        "FindSlot(configuration_.current, member.incarnation)",
        "FindSlot(configuration_, member.incarnation)",
    ),
    Mutation(
        "no-write-back",
        "src/client/read/record_quorum.cc",
        "is_certified_ = record_->kind == RecordKind::kNoRecord ||",
        "is_certified_ = true ||",
    ),
    Mutation(
        "select-corrupt-copy",
        "src/client/read/record_quorum.cc",
        "if (std::is_lt(support)) continue;",
        "",
    ),
    Mutation(
        "range-read-without-registration",
        "src/client/read/stripe_transfer.cc",
        "options_.reader_id != 0) RegisterWithHolders",
        "false) RegisterWithHolders",
    ),
    Mutation("no-fence", "src/node/data/data_service.cc", "if (version > fence)", "if (true)"),
    Mutation(
        "accept-higher-generation",
        "src/node/data/version_validator.cc",
        "configuration->generation == version.generation",
        "configuration->generation <= version.generation",
    ),
    Mutation(
        "unlimited-counter-step",
        "src/node/data/version_validator.cc",
        "version.counter > kMaxFreeCounter &&",
        "false &&",
    ),
    Mutation(
        "no-clock-fetch",
        "src/node/data/version_validator.cc",
        "if (!is_new) return;",
        "if (is_new || !is_new) return;",
    ),
    Mutation(
        "trust-saved-notice",
        "src/node/data/data_service.cc",
        "responder.GetPeerRole() == Role::kNode ||",
        "true ||",
    ),
    Mutation(
        "abandon-committed-stripe",
        "src/node/data/data_service.cc",
        "record.IsValue() && record.stripe.id == notice.stripe_id",
        "false",
    ),
    Mutation(
        "key-in-any-group",
        "src/node/membership/group_table.cc",
        "group != expected",
        "false",
    ),
    Mutation(
        "no-witness-promises",
        "src/controller/group_driver.cc",
        "HasReport(member) || has_witness(member)",
        "HasReport(member) && !has_witness(member)",
    ),
    Mutation(
        "await-dead-new-members",
        "src/controller/group_driver.cc",
        "if (!is_bound_ || CountMembers(",
        "if (true || CountMembers(",
    ),
    Mutation(
        "missing-file-as-declaration",
        "src/controller/group_recovery.cc",
        "&& registry_.GetNode(member).IsDeclaredDead()",
        "&& true",
    ),
    Mutation(
        "reset-without-awaiting-resumption",
        "src/controller/group_recovery.cc",
        "may_resume |= MayResume(slot.member);",
        "may_resume |= false;",
    ),
    Mutation(
        "resume-without-confirmation",
        "src/node/membership/resumption_check.cc",
        "context_.groups.SuspendGroups();",
        "",
    ),
    Mutation(
        "reset-before-save",
        "src/controller/cluster_driver.cc",
        "if (relies_on_declarations)",
        "if (false)",
    ),
    Mutation(
        "confirm-despite-silent-nodes",
        "src/controller/cluster_driver.cc",
        "if (silent_count >= GetMinSlotCount(parameters_))",
        "if (false)",
    ),
    Mutation(
        "former-leader-trusts-refused-connections",
        "src/controller/cluster_driver.cc",
        "node.is_proven_dead : node.IsDead()",
        "node.IsDead() : node.IsDead()",
    ),
    Mutation(
        "state-file-proves-election",
        "src/controller/controller.cc",
        "store_.HasElection() &&",
        "",
    ),
    Mutation(
        "confirm-after-removal-timeout",
        "src/controller/leader.cc",
        "if (reply.may_lack_reset) registry_",
        "if (false) registry_",
    ),
    Mutation(
        "confirm-by-delayed-reply",
        "src/node/membership/resumption_check.cc",
        "if (request_time - listing_",
        "if (std::max(now, request_time) - listing_",
    ),
    Mutation(
        "resume-without-checksums",
        "src/node/reload/memory_handover.cc",
        "return checksums.IsOk() &&",
        "return checksums.IsOk() ||",
    ),
    Mutation(
        "undo-discard-of-records",
        "src/node/membership/configuration_snapshot.cc",
        "if (is_discarding)",
        "if (is_discarding && false)",
    ),
    Mutation(
        "no-margin-for-old-files",
        "src/controller/group_recovery.cc",
        "intersection_size / 2",
        "intersection_size - 1",
    ),
    Mutation(
        "ignore-death-during-poll",
        "src/controller/group_recovery.cc",
        "!dead_before_poll_.contains(slot.member.incarnation) ||",
        "",
    ),
    Mutation(
        "no-reset-adoption",
        "src/controller/group_recovery.cc",
        "reset.configuration.epoch > known.epoch",
        "false",
    ),
    Mutation(
        "ignore-saved-configuration",
        "src/node/membership/configuration_service.cc",
        "saved != nullptr && saved->epoch > known.epoch",
        "false",
    ),
    Mutation(
        "vote-after-accepting-reset",
        "src/node/membership/configuration_service.cc",
        "if (!table_.IsVoter(group)) return; context_",
        "if (true) return; context_",
    ),
    Mutation(
        "reply-before-sync",
        "src/node/membership/durable_state.cc",
        "saved_revision_ >= required_revision_",
        "true",
    ),
    Mutation(
        "repeat-generation",
        "src/controller/group_driver.cc",
        "random % kMaxGenerationStep",
        "random % 1",
    ),
    Mutation(
        "ignore-join-epoch",
        "src/node/membership/configuration_service.cc",
        "slot->join_epoch == previous_slot->join_epoch",
        "configuration.generation == previous->generation",
    ),
    Mutation(
        "transfer-from-one-member",
        "src/node/membership/state_transfer.cc",
        "required_count_(GetIntersectionSize(configuration.current))",
        "required_count_(1)",
    ),
    Mutation(
        "resume-outdated-transfer",
        "src/node/membership/state_transfer.cc",
        "epoch_ != first_epoch_",
        "false",
    ),
    Mutation(
        "release-unfenced-source",
        "src/node/maintenance/group_coordinator.cc",
        "state_->are_sources_fenced && !node.is_needed",
        "!node.is_needed",
    ),
    Mutation(
        "round-without-relay",
        "src/node/maintenance/group_coordinator.cc",
        "if (relay) send_probe(relay);",
        "",
    ),
    Mutation(
        "transfer-without-relay",
        "src/node/membership/state_transfer.cc",
        "unanswered_since >= kRelayDelay",
        "unanswered_since >= kRelayDelay + 1h",
    ),
    Mutation(
        "repair-without-relay",
        "src/node/maintenance/repair_queue.cc",
        "if (!LacksHolders()) routes_.ClearRelays();",
        "routes_.ClearRelays();",
    ),
    Mutation(
        "ignore-overdue-transfers",
        "src/controller/node_registry.cc",
        "is_transfer_overdue = true;",
        "is_transfer_overdue = false;",
    ),
    Mutation(
        "free-original-before-move",
        "src/node/maintenance/repair_queue.cc",
        "return std::bind_front(&RepairQueue::CompleteMove, this, queued.group, queued.task);",
        "CompleteMove(queued.group, queued.task); return nullptr;",
    ),
    Mutation(
        "query-counts-selected-substitutes",
        "src/node/eviction/chunk_location_query.cc",
        "&& !selected.contains(chunk.stripe_id)",
        "",
    ),
    Mutation(
        "release-silent-source",
        "src/controller/node_registry.cc",
        "if (!IsProvenDead(holder.incarnation))",
        "if (!HasFailed(holder.incarnation))",
    ),
    Mutation(
        "forget-amended-source",
        "src/controller/cluster_driver.cc",
        'dead_source_removed"); RegisterHolders(driver.GetConfiguration());',
        'dead_source_removed");',
    ),
    Mutation(
        "forget-decided-source",
        "src/controller/cluster_driver.cc",
        "RegisterHolders(driver.GetConfiguration()); if (driver.IsPublishable())",
        "if (driver.IsPublishable())",
    ),
    Mutation(
        "copy-markers-without-prefix-deletes",
        "src/node/losses/loss_table.cc",
        "page.prefix_deletes = markers_.ListPrefixDeletes();",
        "page.prefix_deletes.clear();",
    ),
    Mutation(
        "prefix-delete-keeps-lost-keys",
        "src/node/data/listing_service.cc",
        "if (request.removes_losses) context_.losses.RemoveLostKeys(group, request.prefix);",
        "",
    ),
    Mutation(
        "prefix-delete-removes-losses-first",
        "src/node/data/listing_service.cc",
        "if (request.removes_losses) {",
        "if (request.removes_losses || request.invalidates_leases) {",
    ),
    Mutation(
        "listing-ignores-epochs",
        "src/node/data/listing_service.cc",
        "if (can_vote && digest == request.epoch_digest)",
        "if (true)",
    ),
    Mutation(
        "directory-filter-misses-new-keys",
        "src/node/store/group_store.cc",
        "if (previous == nullptr) totals_.directory_filter.AddKey(key);",
        "",
    ),
    Mutation(
        "skipped-group-has-no-floor",
        "src/node/data/key_listing.cc",
        "std::max(reply_.listing.floor, store_.GetTotals().max_floor)",
        "reply_.listing.floor",
    ),
    Mutation(
        "listing-without-quorum",
        "src/client/listing/page_call.cc",
        "if (!index_->HasQuorum(seat.group, group.answered_voters)) continue;",
        "",
    ),
    Mutation(
        "page-ends-at-highest-last-key",
        "src/client/listing/page_merger.cc",
        "reply.keys.back().key < *last_key_",
        "reply.keys.back().key > *last_key_",
    ),
    Mutation(
        "listing-trusts-floor-of-other-group",
        "src/client/listing/page_call.cc",
        "/*has_exact_floors=*/false",
        "true",
    ),
    Mutation(
        "listing-trusts-skipped-keys",
        "src/client/listing/page_merger.cc",
        "return first_value == first_value_keys_.end() || key <= first_value->second;",
        "return true;",
    ),
    Mutation(
        "outdated-value-hides-common-prefix",
        "src/client/listing/page_merger.cc",
        "if (!last_key_ || key < *last_key_) last_key_ = key;",
        "",
    ),
    Mutation(
        "listing-is-always-settled",
        "src/client/listing/page_merger.cc",
        "if (reply.min_record_age < elapsed_time) listing_.is_settled = false;",
        "",
    ),
    Mutation(
        "unconfirmed-loss",
        "src/client/read/loss_detector.cc",
        "first_survey_->silent_nodes.empty()",
        "true",
    ),
    Mutation(
        "exit-with-needed-chunk",
        "src/protocol/maintenance_messages.cc",
        "min_redundancy.value_or(1) < 1",
        "min_redundancy.value_or(1) < 0",
    ),
    Mutation(
        "ready-with-degraded-objects",
        "src/node/membership/readiness_check.cc",
        "if (is_complete || (is_safe && IsStalled()))",
        "if (true)",
    ),
    Mutation(
        "ready-after-any-stall",
        "src/node/membership/readiness_check.cc",
        "(is_safe && IsStalled())",
        "IsStalled()",
    ),
    Mutation(
        "successor-only-at-same-address",
        "src/controller/node_registry.cc",
        "absl::c_linear_search(node.last_report.predecessors, holder.incarnation)",
        "false",
    ),
    Mutation(
        "rack-rule-ignores-capacity",
        "src/placement/rack_limit.cc",
        "kMaxRackLoadFactor *",
        "1000 *",
    ),
    Mutation(
        "lease-ignores-other-writes",
        "src/node/data/lease_table.cc",
        "if (request.lease_id == 0) grant->is_invalidated = true;",
        "",
    ),
    Mutation(
        "lease-inherited-from-too-few-witnesses",
        "src/node/membership/witness_survey.cc",
        "++witness_count > omitted_member_count && witness_count >= intersection_size_",
        "true",
    ),
    Mutation(
        "lease-not-confirmed-before-commit",
        "src/client/write/write_operation.cc",
        "write_.lease_id != 0 || is_delayed",
        "is_delayed",
    ),
    Mutation(
        "creation-ignores-undecided-writes",
        "src/client/lease/create_operation.cc",
        "grant_->highest_value_version > outcome->record.version",
        "false",
    ),
    Mutation(
        "fenced-creation-is-acknowledged",
        "src/node/data/data_service.cc",
        "is_replaced && version.IsCreation()",
        "false",
    ),
    Mutation(
        "set-below-creation-is-accepted",
        "src/node/data/lease_table.cc",
        "other <= version || !other.IsCreation()",
        "true",
    ),
    Mutation(
        "upload-keeps-lease-of-creation",
        "src/node/data/data_service.cc",
        "leases_.HandleUpload(request);",
        "",
    ),
    Mutation(
        "commit-ignores-dead-holders",
        "src/client/write/write_operation.cc",
        "std::cmp_greater_equal(indexes.count(), min_count)",
        "true",
    ),
    Mutation(
        "prefix-delete-ignores-pending-commits",
        "src/node/data/lease_table.cc",
        "if (request.precedes_commit)",
        "if (false)",
    ),
    Mutation(
        "handover-without-record-checksums",
        "src/node/reload/memory_handover.cc",
        "is_reload_ && !checksums.empty()",
        "false && !checksums.empty()",
    ),
    Mutation(
        "row-checksum-not-verified",
        "src/storage/row_table.cc",
        "static_cast<uint16_t>(ComputeHash()) == checksum,",
        "true,",
    ),
    Mutation(
        "versions-checksum-not-verified",
        "src/node/store/group_store.cc",
        "CHECK(MatchesVersionsChecksum(),",
        "CHECK(true,",
    ),
    Mutation(
        "inventory-without-undo",
        "src/node/reload/memory_handover.cc",
        "store.GetMemory().GetPool()->GetUndoLog().UndoUpdate();",
        "",
    ),
    Mutation(
        "reset-needs-all-members",
        "src/controller/change_scheduler.cc",
        "if (may_keep_absent &&",
        "if (false && may_keep_absent &&",
    ),
    Mutation("update-without-undo", "src/storage/undo_log.h", "SetActive(true);", ""),
    Mutation(
        "narrow-stripe-without-pending-commit",
        "src/client/write/write_operation.cc",
        "is_delayed || is_narrow",
        "is_delayed || (is_narrow && false)",
    ),
    Mutation(
        "transfer-without-histories",
        "src/node/membership/state_transfer.cc",
        "MergeHistories(context_.store, group_, page);",
        "",
    ),
    Mutation(
        "allowance-from-earlier-writes",
        "src/node/eviction/repair_allowance.cc",
        "std::min(ExtrapolateGrowth(start_time), ExtrapolateGrowth(start_time_))",
        "ExtrapolateGrowth(std::min(start_time, start_time_))",
    ),
    Mutation(
        "allowance-from-earlier-fault",
        "src/node/maintenance/restore_allocator.cc",
        "allowance_.EndFault(group); if (const",
        "if (const",
    ),
    Mutation(
        "allowance-from-one-burst",
        "src/node/eviction/repair_allowance.cc",
        "std::min(ExtrapolateGrowth(start_time), ExtrapolateGrowth(start_time_))",
        "ExtrapolateGrowth(start_time)",
    ),
    Mutation(
        "allowance-from-overwrites",
        "src/node/eviction/repair_allowance.cc",
        "GetValueBytes(record) - GetValueBytes(previous)",
        "GetValueBytes(record) - 0 * GetValueBytes(previous)",
    ),
    Mutation(
        "allowance-from-expiring-values",
        "src/node/eviction/repair_allowance.cc",
        "-GetCodedBytes(stripe)",
        "0 * GetCodedBytes(stripe)",
    ),
    Mutation(
        "allowance-is-never-spent",
        "src/node/eviction/repair_allowance.cc",
        "PredictGrowth(start_time), decoded_bytes",
        "PredictGrowth(start_time), 0",
    ),
    Mutation(
        "allowance-without-cold-memory",
        "src/node/eviction/repair_allowance.cc",
        "|| cold_memory_.IsColdMemoryExhausted(decoded_bytes > 0)",
        "",
    ),
    Mutation(
        "writes-free-awaited-substitutes",
        "src/node/eviction/substitute_table.cc",
        "!allowance_.IsGrowing(group)) return false;",
        "true) return false;",
    ),
    Mutation(
        "commit-before-reservation",
        "src/client/write/write_operation.cc",
        "if (!is_version_reserved_) {",
        "if (!is_version_reserved_ && !status.IsOk()) {",
    ),
    Mutation(
        "second-round-keeps-stripe",
        "src/client/write/write_operation.cc",
        "AbandonUpload(); // Its chunks carry the proposed version.",
        "record_.version.counter = highest_clock.counter + 1; if (writer_) return CheckCaller();",
    ),
    Mutation(
        "own-upload-is-conflict",
        "src/client/write/write_operation.cc",
        "record_.version == highest_clock && !writer_",
        "record_.version == highest_clock",
    ),
    Mutation(
        "upload-without-claim",
        "src/client/write/write_operation.cc",
        "const bool claims_memory =",
        "const bool claims_memory = false &&",
    ),
    Mutation(
        "credit-ignores-other-writers",
        "src/node/data/upload_queue.cc",
        "writer_counts_.AddAmount(now, 1);",
        "writer_counts_.AddAmount(now, 0);",
    ),
    Mutation(
        "queue-without-preemption",
        "src/node/data/upload_queue.cc",
        "kPreemptionDelay = 200ms;",
        "kPreemptionDelay = 200h;",
    ),
    Mutation(
        "burst-ranks-by-size",
        "src/node/eviction/eviction_policy.cc",
        "if (burst_ranking_ && usage",
        "if (false && burst_ranking_ && usage",
    ),
    Mutation(
        "unread-values-outrank-those-in-use",
        "src/node/eviction/eviction_policy.cc",
        "has_unread_surplus_ = surplus_bytes > 0 &&",
        "has_unread_surplus_ = false && surplus_bytes > 0 &&",
    ),
    Mutation(
        "quota-ranks-by-size",
        "src/node/eviction/namespace_sampler.cc",
        "if (purpose == Purpose::kQuota) RankByRecency(samples);",
        "if (false) RankByRecency(samples);",
    ),
    Mutation(
        "repair-in-arrival-order",
        "src/node/maintenance/repair_queue.cc",
        "is_value ? -accesses_",
        "is_value && false ? -accesses_",
    ),
    Mutation(
        "copy-evicts-before-slots-return",
        "src/node/maintenance/restore_allocator.cc",
        "task.IsCopy() && MayFitWithoutEviction(group, task)",
        "task.IsCopy() && HasAbsentPeer(context_) && MayFitWithoutEviction(group, task)",
    ),
    Mutation(
        "permutation-ignores-zones",
        "src/placement/key_placement.cc",
        "if (!zones.IsEnabled()) return order;",
        "if (slot_count > 0) return order;",
    ),
    Mutation(
        "spare-ignores-zones",
        "src/client/write/stripe_writer.cc",
        "if (upload_.zone_chunk_limit == kMaxChunkCount) return;",
        "if (upload_.zone_chunk_limit > 0) return;",
    ),
    Mutation(
        "planner-ignores-zones",
        "src/placement/slot_planner.cc",
        "return input_.zone_policy.slot_limit > 0;",
        "return false;",
    ),
    Mutation(
        "lost-zone-gives-up-slots",
        "src/controller/zone_tracker.cc",
        "DetectOutages(zones, now);",
        "std::ignore = now;",
    ),
    Mutation(
        "survivors-rebuild-whole-zone",
        "src/node/maintenance/stripe_plan.cc",
        "(placed_indexes | plan.reachable_indexes).count() > stripe.data_chunk_count",
        "false",
    ),
    Mutation(
        "chunks-stay-after-zone-returns",
        "src/node/maintenance/stripe_plan.cc",
        "plan.depends_on_zone || keeps_zone_limit(index, index)",
        "!plan.depends_on_zone && keeps_zone_limit(index, index)",
    ),
    Mutation(
        "host-cache-before-certification",
        "src/client/read/read_operation.cc",
        "if (!quorum_->IsCertified() ||",
        "if (!transfer_ && options_.skips_transfer && followed_record_)"
        " return FinishRead(ReadOutcome{*followed_record_}); if (!quorum_->IsCertified() ||",
    ),
    Mutation(
        "host-cache-name-without-record",
        "src/client/host_cache/shared_value.cc",
        "std::string(key), record.version, record.stripe, record.extension",
        "std::string(key)",
    ),
    Mutation(
        "host-cache-unchecked-name",
        "src/client/host_cache/entry_store.cc",
        "std::equal(name.begin(), name.end(), entry.GetHeader().name.begin())",
        "true",
    ),
    Mutation(
        "host-cache-reuses-pinned-memory",
        "src/client/host_cache/entry_store.cc",
        "return extent.count > 0 && memory_.RunExclusively(extent.first * layout_.unit_bytes,"
        " extent.count * layout_.unit_bytes, function);",
        "function(); return true;",
    ),
    Mutation(
        "host-cache-unchecked-piece",
        "src/client/host_cache/entry_reader.cc",
        "layout_.ComputeChecksum(copy.piece_index, bytes) != copy.checksum",
        "false",
    ),
    Mutation(
        "host-cache-ignores-change-stamp",
        "src/client/host_cache/shared_value.cc",
        "stamp == header.verified_stamp &&",
        "",
    ),
    Mutation(
        "host-cache-trusts-callers-buffer",
        "src/client/host_cache/entry_writer.cc",
        "if (!is_source_private_) {",
        "if (false) {",
    ),
    Mutation(
        "host-cache-continues-other-version",
        "src/client/host_cache/cached_read_operation.cc",
        "!is_empty && AreCopiesEqual(record, value_->GetRecord())",
        "!is_empty",
    ),
    Mutation(
        "miss-reason-survives-discard",
        "src/node/store/removal_history.cc",
        "if (const auto entry = groups_.extract(group)) SetSlot(group, entry.mapped().slot);",
        "std::ignore = group;",
    ),
    Mutation(
        "miss-reason-from-outdated-member",
        "src/client/read/record_quorum.cc",
        "!peer.record || peer.record->version != record_->version ||",
        "!peer.record ||",
    ),
    Mutation(
        "deadline-without-admission",
        "src/client/scheduling/admission_queue.cc",
        "deadline_(is_in_batch_ ? TimePoint::max() : deadline)",
        "deadline_(TimePoint::max())",
    ),
    Mutation(
        "host-cache-claim-never-expires",
        "src/client/host_cache/shared_value.cc",
        "Claim::IsLive(expiry_time, context_.environment.GetTime())",
        "expiry_time != TimePoint()",
    ),
    Mutation(
        "delta-applies-to-any-base",
        "src/placement/configuration_delta.cc",
        "if (base.epoch != delta.base_epoch) return std::nullopt;",
        "",
    ),
    Mutation(
        "delta-without-chunk-sources",
        "src/placement/configuration_delta.cc",
        "delta.chunk_sources = configuration.chunk_sources;",
        "",
    ),
    Mutation(
        "forwarded-update-skips-versions",
        "src/node/membership/map_forwarder.cc",
        "base > version_ || !update.IsOk()",
        "!update.IsOk()",
    ),
    Mutation(
        "first-map-has-unpublished-configurations",
        "src/node/membership/configuration_service.cc",
        "push_back(*configuration);",
        "push_back(table_.CopyConfiguration(configuration->group));",
    ),
    Mutation(
        "client-update-omits-unpublished-groups",
        "src/node/membership/configuration_service.cc",
        "encoded_map_.clear(); map_changes_.RecordUnpublishedGroup(group);",
        "encoded_map_.clear();",
    ),
    Mutation(
        "batched-epoch-is-never-published",
        "src/controller/cluster_driver.cc",
        "&& drivers_[group].IsIdle() && drivers_[group].IsPublishable())",
        "&& drivers_[group].IsIdle())",
    ),
]


def find_failure(command: list[str], pattern: str) -> str | None:
    """Returns None if `command` succeeds, and otherwise the match of `pattern` in its output."""
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    match = re.search(pattern, result.stdout)
    return match[1] if match else f"exit code {result.returncode}"


def run_checks(build: Path, seed_count: int, job_count: int) -> tuple[str | None, str | None]:
    """Returns the first failure of the scripted tests and of the random simulator."""
    subprocess.run(
        ["ninja", "-C", build, f"-j{job_count}", "simulate", *TEST_PROGRAMS],
        check=True,
        stdout=subprocess.DEVNULL,
    )
    seed_options = [f"--count={seed_count}", f"--threads={job_count}", "--max-failures=1"]
    test_failures = (
        find_failure(
            [f"{build}/bin/{program}", "--gtest_filter=-SimulationTest*", "--gtest_fail_fast"],
            r"FAILED  \] [\w/]+\.(\w+)",
        )
        for program in TEST_PROGRAMS
    )
    seed_failures = (
        find_failure(
            [f"{build}/bin/simulate", "run", *seed_options, *flags], r"(seed \d+: .{0,70})"
        )
        for flags in ([], ["--host-cache"])
    )
    return next(filter(None, test_failures), None), next(filter(None, seed_failures), None)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", nargs="+", choices=[mutation.name for mutation in MUTATIONS])
    parser.add_argument("--seeds", type=int, default=600, help="seeds for each mutation")
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    selected = [item for item in MUTATIONS if not arguments.only or item.name in arguments.only]
    for mutation in selected:
        mutation.mutate_source((SOURCE_DIRECTORY / mutation.path).read_text())

    undetected = []
    with tempfile.TemporaryDirectory() as directory:
        source = Path(directory) / "source"
        build = source / "build"
        ignored = shutil.ignore_patterns(".git", "build", "build-*")
        shutil.copytree(SOURCE_DIRECTORY, source, ignore=ignored)
        subprocess.run(
            ["cmake", "-S", source, "-B", build, "-GNinja"], check=True, stdout=subprocess.DEVNULL
        )
        if any(failures := run_checks(build, arguments.seeds, arguments.jobs)):
            sys.exit(f"the checks fail without a mutation: {failures}")
        for mutation in selected:
            path = source / mutation.path
            original_text = path.read_text()
            path.write_text(mutation.mutate_source(original_text))
            scripted, random = run_checks(build, arguments.seeds, arguments.jobs)
            path.write_text(original_text)
            print(f"{mutation.name}\n  scripted: {scripted}\n  random: {random}", flush=True)
            if not scripted and not random:
                undetected.append(mutation.name)
    if undetected:
        sys.exit(f"undetected mutations: {', '.join(undetected)}")


if __name__ == "__main__":
    main()
