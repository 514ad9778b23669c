#include "control/record_parts.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "protocol/work_meter.hpp"

namespace adhex::control {
namespace {

/// No MessagePack begins with it.
constexpr std::string_view pointer_mark = "\xc1";

/// The keys of these end with an id, so no name can make one look like a part's.
bool can_be_cut(std::string_view key) {
  constexpr std::array large{keys::progress, keys::reserve, keys::result,
                             keys::run,      keys::save,    keys::spec};
  return std::ranges::any_of(large, [&](const char* prefix) { return key.starts_with(prefix); });
}

std::string_view owner_of(std::string_view key) {
  return can_be_cut(key) ? key.substr(0, key.find('#')) : key;
}

std::string part_key(const PartsRecord& parts, std::size_t number) {
  return fmt::format("{}#{:03}", parts.set, number);
}

Record listing_of(const PartsRecord& parts) { return to_record(keys::parts + parts.set, parts); }

Change erasure_of(const PartsRecord& parts) {
  Change change{.erases = {keys::parts + parts.set}};
  for (std::size_t number = 0; number < parts.count; ++number)
    change.erases.push_back(part_key(parts, number));
  return change;
}

}  // namespace

void RecordParts::load(const Record& record) {
  const auto parts = from_record<PartsRecord>(record);
  if (parts.in_use) {
    of_key_[std::string(owner_of(parts.set))] = parts;
  } else {
    leftovers_.push_back(erasure_of(parts));
  }
}

/// The parts that it replaces are erased afterwards, since one transaction may not hold them all.
std::vector<Change> RecordParts::cut(Change change) {
  std::vector<Change> steps;
  std::vector<Change> erasures;
  std::vector<Record> listings;
  const auto retire = [&](const std::string& key) {
    auto old = of_key_.extract(key);
    if (old.empty()) return;
    old.mapped().in_use = false;
    listings.push_back(listing_of(old.mapped()));
    erasures.push_back(erasure_of(old.mapped()));
  };
  for (Record& put : change.puts) {
    retire(put.key);
    const std::size_t size = put.value.size();
    if (size <= part_bytes || !can_be_cut(put.key)) continue;
    PartsRecord parts{fmt::format("{}#{}.{}", put.key, term_, ++sets_made_),
                      (size + part_bytes - 1) / part_bytes};
    steps.push_back({{listing_of(parts)}});
    for (std::size_t first = 0; first < size; first += part_bytes) {
      steps.push_back({{{part_key(parts, first / part_bytes),
                         put.value.slice(first, std::min(part_bytes, size - first))}}});
    }
    parts.in_use = true;
    listings.push_back(listing_of(parts));
    put.value = Bytes::adopt(std::string(pointer_mark).append(listings.back().value.view()));
    of_key_[put.key] = parts;
  }
  for (const std::string& key : change.erases) retire(key);
  change.puts.insert(change.puts.end(), listings.begin(), listings.end());
  steps.push_back(std::move(change));
  steps.insert(steps.end(), erasures.begin(), erasures.end());
  return steps;
}

std::vector<Parted> group_parts(std::vector<Record> loaded) {
  std::vector<Parted> groups;
  for (Record& record : loaded) {
    const std::string_view owner = owner_of(record.key);
    if (owner.size() == record.key.size()) groups.emplace_back();
    if (groups.empty() || (!groups.back().empty() && groups.back().front().key != owner)) continue;
    groups.back().push_back(std::move(record));
  }
  return groups;
}

Record join_parts(const Parted& parted) {
  Record record = parted.front();
  if (!record.value.view().starts_with(pointer_mark)) return record;
  const auto parts =
      from_record<PartsRecord>({record.key, record.value.slice(1, record.value.size() - 1)});
  std::string whole;
  for (std::size_t number = 0; number < parts.count; ++number) {
    const auto part = std::ranges::find(parted, part_key(parts, number), &Record::key);
    if (part == parted.end())
      fail("can't read the record '{}': its part {} is missing", record.key, number);
    whole += part->value.view();
  }
  count_work(std::chrono::nanoseconds(whole.size() / 4));
  record.value = Bytes::adopt(std::move(whole));
  return record;
}

}  // namespace adhex::control
