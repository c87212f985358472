#include "placement/configuration_delta.h"

#include "common/varint.h"
#include "placement/configuration.h"

namespace stripecache {
namespace {

// Terms are random, but most epochs of a delta have the same one, so each is an exclusive or.
void WriteEpoch(const Epoch& epoch, uint64_t base_term, ByteWriter& writer) {
  writer.WriteFields(Varint64{epoch.configuration_number}, Varint64{epoch.term ^ base_term},
                     Varint64{epoch.attempt});
}

bool ReadEpoch(ByteReader& reader, uint64_t base_term, Epoch& epoch) {
  Varint64 number;
  Varint64 term;
  Varint64 attempt;
  if (!reader.ReadFields(number, term, attempt)) return false;
  epoch = {number.value, term.value ^ base_term, static_cast<uint32_t>(attempt.value)};
  return true;
}

void WriteMemberSet(const MemberSetDelta& set, uint64_t base_term, ByteWriter& writer) {
  writer.WriteFields(set.is_based_on_next, set.slot_count,
                     static_cast<uint8_t>(set.changed_slots.size()));
  set.without_slots.WriteQuorumAndZones(writer);
  for (const auto& [index, slot] : set.changed_slots) {
    writer.WriteFields(index, slot.member);
    WriteEpoch(slot.join_epoch, base_term, writer);
  }
}

bool ReadMemberSet(ByteReader& reader, uint64_t base_term, MemberSetDelta& set) {
  uint8_t changed_count = 0;
  if (!reader.ReadFields(set.is_based_on_next, set.slot_count, changed_count) ||
      !set.without_slots.ReadQuorumAndZones(reader) || changed_count > kMaxSlotCount) {
    return false;
  }
  set.changed_slots.resize(changed_count);
  for (auto& [index, slot] : set.changed_slots) {
    if (!reader.ReadFields(index, slot.member) || !ReadEpoch(reader, base_term, slot.join_epoch))
      return false;
  }
  return true;
}

MemberSetDelta BuildMemberSetDelta(const GroupConfiguration& base, const MemberSet& set) {
  const auto compare_slots = [&](const std::vector<Slot>& base_slots, bool is_based_on_next) {
    MemberSetDelta delta{is_based_on_next, static_cast<uint8_t>(set.slots.size()), set};
    delta.without_slots.slots.clear();
    for (uint8_t index = 0; index < delta.slot_count; ++index) {
      if (index >= base_slots.size() || base_slots[index] != set.slots[index])
        delta.changed_slots.push_back({index, set.slots[index]});
    }
    return delta;
  };
  MemberSetDelta delta = compare_slots(base.current.slots, /*is_based_on_next=*/false);
  if (!base.next || delta.changed_slots.empty()) return delta;
  return compare_slots(base.next->slots, /*is_based_on_next=*/true);
}

bool ApplyMemberSetDelta(const GroupConfiguration& base, const MemberSetDelta& delta,
                         MemberSet& set) {
  if (delta.is_based_on_next && !base.next) return false;
  set = delta.without_slots;
  set.slots = (delta.is_based_on_next ? *base.next : base.current).slots;
  for (const auto& [index, slot] : delta.changed_slots) {
    if (index == set.slots.size()) set.slots.emplace_back();
    if (index >= set.slots.size()) return false;
    set.slots[index] = slot;
  }
  if (delta.slot_count > set.slots.size()) return false;
  set.slots.resize(delta.slot_count);
  return true;
}

}  // namespace

void ConfigurationDelta::WriteTo(ByteWriter& writer) const {
  writer.WriteFields(Varint{group});
  WriteEpoch(base_epoch, 0, writer);
  WriteEpoch(epoch, base_epoch.term, writer);
  if (epoch == base_epoch) return;
  writer.WriteFields(Varint64{generation}, next.has_value(), chunk_sources);
  WriteMemberSet(current, epoch.term, writer);
  if (next) WriteMemberSet(*next, epoch.term, writer);
}

bool ConfigurationDelta::ReadFrom(ByteReader& reader) {
  Varint group_index;
  if (!reader.ReadFields(group_index) || !ReadEpoch(reader, 0, base_epoch) ||
      !ReadEpoch(reader, base_epoch.term, epoch)) {
    return false;
  }
  group = group_index.value;
  if (epoch == base_epoch) return true;
  Varint64 generation_number;
  bool is_joint = false;
  if (!reader.ReadFields(generation_number, is_joint, chunk_sources)) return false;
  generation = generation_number.value;
  return ReadMemberSet(reader, epoch.term, current) &&
         (!is_joint || ReadMemberSet(reader, epoch.term, next.emplace()));
}

ConfigurationDelta BuildDelta(const GroupConfiguration& base,
                              const GroupConfiguration& configuration) {
  ConfigurationDelta delta{configuration.group, base.epoch, configuration.epoch};
  if (base.epoch == configuration.epoch) return delta;
  delta.generation = configuration.generation;
  delta.current = BuildMemberSetDelta(base, configuration.current);
  if (configuration.next) delta.next = BuildMemberSetDelta(base, *configuration.next);
  delta.chunk_sources = configuration.chunk_sources;
  return delta;
}

std::optional<GroupConfiguration> ApplyDelta(const GroupConfiguration& base,
                                             const ConfigurationDelta& delta) {
  if (base.epoch != delta.base_epoch) return std::nullopt;
  GroupConfiguration configuration = base;
  if (delta.epoch != base.epoch) {
    configuration = {.group = delta.group,
                     .epoch = delta.epoch,
                     .generation = delta.generation,
                     .chunk_sources = delta.chunk_sources};
    if (!ApplyMemberSetDelta(base, delta.current, configuration.current) ||
        (delta.next && !ApplyMemberSetDelta(base, *delta.next, configuration.next.emplace()))) {
      return std::nullopt;
    }
  }
  if (!IsValidConfiguration(configuration)) return std::nullopt;
  return configuration;
}

}  // namespace stripecache
