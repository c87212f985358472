#include "placement/cluster_map.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include "common/varint.h"
#include "placement/configuration.h"
#include "placement/configuration_list_view.h"

namespace stripecache {
namespace {

constexpr uint8_t kHasZonesFlag = 0x80;
// Separates a rack from its zone. A name has no control characters.
constexpr char kZoneSeparator = '\x1f';

struct TableHash {
  size_t operator()(const Member& member) const { return absl::HashOf(member.incarnation); }
  size_t operator()(const Epoch& epoch) const {
    return absl::HashOf(epoch.configuration_number, epoch.term, epoch.attempt);
  }
};

// Numbers the distinct values in the order of their first use.
template <typename T>
struct TableBuilder {
  std::vector<T> values;
  absl::flat_hash_map<T, size_t, TableHash> indexes;

  Varint InternValue(const T& value) {
    const auto [entry, is_new] = indexes.try_emplace(value, values.size());
    if (is_new) values.push_back(value);
    return {entry->second};
  }
};

ConfigurationListView ViewConfigurations(const std::vector<GroupConfiguration>& configurations) {
  ConfigurationListView view;
  view.configurations.reserve(configurations.size());
  for (const GroupConfiguration& configuration : configurations)
    view.configurations.push_back(&configuration);
  return view;
}

void WriteConfigurations(const ConfigurationListView& view, ByteWriter& writer) {
  TableBuilder<Member> members;
  TableBuilder<Epoch> epochs;
  ByteWriter body;
  const auto write_member_set = [&](const MemberSet& set) {
    body.WriteFields(static_cast<uint8_t>(set.slots.size()));
    set.WriteQuorumAndZones(body);
    for (const Slot& slot : set.slots) {
      body.WriteFields(members.InternValue(slot.member), epochs.InternValue(slot.join_epoch));
    }
  };
  for (const GroupConfiguration* entry : view.configurations) {
    const GroupConfiguration& configuration = *entry;
    body.WriteFields(Varint{configuration.group}, epochs.InternValue(configuration.epoch),
                     configuration.generation, configuration.next.has_value(),
                     Varint{configuration.chunk_sources.size()});
    write_member_set(configuration.current);
    if (configuration.next) write_member_set(*configuration.next);
    for (const Member& source : configuration.chunk_sources) {
      body.WriteFields(members.InternValue(source));
    }
  }
  writer.WriteFields(members.values, epochs.values, body.TakeBytes());
}

template <typename T>
bool ReadTableEntry(ByteReader& reader, const std::vector<T>& table, T& value) {
  Varint index;
  if (!reader.ReadFields(index) || index.value >= table.size()) return false;
  value = table[index.value];
  return true;
}

struct ConfigurationDecoder {
  std::vector<Member> members;
  std::vector<Epoch> epochs;

  bool ReadMemberSet(ByteReader& reader, MemberSet& set) const {
    uint8_t slot_count = 0;
    if (!reader.ReadFields(slot_count) || slot_count > kMaxSlotCount ||
        !set.ReadQuorumAndZones(reader)) {
      return false;
    }
    set.slots.resize(slot_count);
    for (Slot& slot : set.slots) {
      if (!ReadTableEntry(reader, members, slot.member) ||
          !ReadTableEntry(reader, epochs, slot.join_epoch)) {
        return false;
      }
    }
    return true;
  }

  bool ReadConfiguration(ByteReader& reader, GroupConfiguration& configuration) const {
    Varint group;
    bool is_joint = false;
    Varint source_count;
    if (!reader.ReadFields(group) || !ReadTableEntry(reader, epochs, configuration.epoch) ||
        !reader.ReadFields(configuration.generation, is_joint, source_count) ||
        source_count.value > members.size() || !ReadMemberSet(reader, configuration.current) ||
        (is_joint && !ReadMemberSet(reader, configuration.next.emplace()))) {
      return false;
    }
    configuration.group = group.value;
    configuration.chunk_sources.resize(source_count.value);
    for (Member& source : configuration.chunk_sources) {
      if (!ReadTableEntry(reader, members, source)) return false;
    }
    return IsValidConfiguration(configuration);
  }
};

}  // namespace

void MemberSet::WriteTo(ByteWriter& writer) const {
  writer.WriteFields(slots);
  WriteQuorumAndZones(writer);
}

bool MemberSet::ReadFrom(ByteReader& reader) {
  return reader.ReadFields(slots) && ReadQuorumAndZones(reader);
}

void MemberSet::WriteQuorumAndZones(ByteWriter& writer) const {
  if (!zones.IsEnabled()) return writer.WriteFields(quorum_size);
  writer.WriteFields(static_cast<uint8_t>(quorum_size | kHasZonesFlag), zones);
}

bool MemberSet::ReadQuorumAndZones(ByteReader& reader) {
  uint8_t byte = 0;
  if (!reader.ReadFields(byte)) return false;
  quorum_size = byte & ~kHasZonesFlag;
  zones = {};
  return (byte & kHasZonesFlag) == 0 || (reader.ReadFields(zones) && zones.IsEnabled());
}

void NodeInfo::WriteTo(ByteWriter& writer) const {
  writer.WriteFields(node_id, member, zone.empty() ? rack : rack + kZoneSeparator + zone,
                     memory_bytes, state);
}

bool NodeInfo::ReadFrom(ByteReader& reader) {
  if (!reader.ReadFields(node_id, member, rack, memory_bytes, state)) return false;
  zone.clear();
  if (const size_t separator = rack.find(kZoneSeparator); separator != std::string::npos) {
    zone = rack.substr(separator + 1);
    rack.resize(separator);
  }
  return true;
}

std::string_view GetNodeStateName(NodeState state) {
  static constexpr auto kNames =
      std::to_array<std::string_view>({"up", "joining", "draining", "unreachable", "dead"});
  const auto index = static_cast<size_t>(state);
  return index < kNames.size() ? kNames[index] : "unknown";
}

void ConfigurationList::WriteTo(ByteWriter& writer) const {
  WriteConfigurations(ViewConfigurations(configurations), writer);
}

void ConfigurationListView::WriteTo(ByteWriter& writer) const {
  WriteConfigurations(*this, writer);
}

bool ConfigurationList::ReadFrom(ByteReader& reader) {
  ConfigurationDecoder decoder;
  std::string body;
  if (!reader.ReadFields(decoder.members, decoder.epochs, body)) return false;
  configurations.clear();
  for (ByteReader body_reader(body); body_reader.GetRemainingSize() > 0;) {
    if (configurations.size() == kMaxGroupCount ||
        !decoder.ReadConfiguration(body_reader, configurations.emplace_back())) {
      return false;
    }
  }
  return true;
}

std::string EncodeClusterMap(const ClusterMap& map) {
  ByteWriter writer;
  writer.WriteFields(map.parameters, map.controllers, map.nodes);
  WriteConfigurations(ViewConfigurations(map.groups), writer);
  writer.WriteFields(map.feature_level);
  return writer.TakeBytes();
}

void ClusterMap::WriteTo(ByteWriter& writer) const { writer.WriteFields(EncodeClusterMap(*this)); }

bool ClusterMap::ReadFrom(ByteReader& reader) {
  std::string encoded;
  ConfigurationList list;
  if (!reader.ReadFields(encoded) ||
      !ByteReader(encoded).ReadFields(parameters, controllers, nodes, list, kAppended,
                                      feature_level)) {
    return false;
  }
  groups = std::move(list.configurations);
  for (GroupIndex group = 0; group < groups.size(); ++group) {
    if (groups[group].group != group) return false;
  }
  return ValidateClusterParameters(parameters).IsOk() && groups.size() == parameters.group_count;
}

}  // namespace stripecache
