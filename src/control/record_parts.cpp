#include "control/record_parts.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "control/timing.hpp"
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

bool needs_parts(const Record& record) {
  return record.value.size() > part_bytes && can_be_cut(record.key);
}

std::size_t count_of(const Bytes& value) { return (value.size() + part_bytes - 1) / part_bytes; }

/// Empty past the end.
Bytes part_of(const Bytes& value, std::size_t number) {
  const std::size_t first = std::min(number * part_bytes, value.size());
  return value.slice(first, std::min(part_bytes, value.size() - first));
}

bool have_equal_part(const Bytes& one, const Bytes& other, std::size_t number) {
  count_work(10us);
  return part_of(one, number).view() == part_of(other, number).view();
}

std::size_t equal_parts(const Bytes& one, const Bytes& other) {
  std::size_t equal = 0;
  for (std::size_t number = 0; number < count_of(one); ++number)
    equal += have_equal_part(one, other, number) ? 1 : 0;
  return equal;
}

/// Throws a Failure if it can't be read.
std::optional<PartsRecord> pointed_to_by(const Record& record) {
  if (!record.value.view().starts_with(pointer_mark)) return std::nullopt;
  return from_record<PartsRecord>({record.key, record.value.slice(1, record.value.size() - 1)});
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
    of_key_[parts.key] = parts;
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
    if (!needs_parts(put)) continue;
    PartsRecord parts = write_parts(put, steps);
    parts.in_use = true;
    parts.key = put.key;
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

PartsRecord RecordParts::new_set(const Record& record) {
  return {fmt::format("{}#{}.{}", record.key, term_, ++sets_made_), count_of(record.value)};
}

std::shared_ptr<Ahead> RecordParts::take_ahead(const Record& record) {
  std::shared_ptr<Ahead> best;
  std::size_t most = 0;
  for (const auto& ahead : ahead_) {
    const std::string& key = ahead->record.key;
    const bool may_serve =
        key == record.key || (key == key_of_new_spec() && record.key.starts_with(keys::spec));
    if (!ahead->is_ready || !may_serve) continue;
    const std::size_t equal = equal_parts(record.value, ahead->record.value);
    if (equal > std::exchange(most, std::max(most, equal))) best = ahead;
  }
  if (best) best->is_ready = false;
  ahead_.remove(best);
  return best;
}

/// The listing covers every part that may exist.
PartsRecord RecordParts::write_parts(const Record& record, std::vector<Change>& steps) {
  const std::shared_ptr<Ahead> ahead = take_ahead(record);
  PartsRecord parts = ahead ? ahead->parts : new_set(record);
  const std::size_t count = count_of(record.value);
  Change relisting;
  for (std::size_t number = count; number < parts.count; ++number)
    relisting.erases.push_back(part_key(parts, number));
  if (std::exchange(parts.count, count) != count || !ahead) {
    relisting.puts = {listing_of(parts)};
    steps.push_back(std::move(relisting));
  }
  for (std::size_t number = 0; number < count; ++number) {
    if (!ahead || !have_equal_part(record.value, ahead->record.value, number))
      steps.push_back({{{part_key(parts, number), part_of(record.value, number)}}});
  }
  return parts;
}

std::shared_ptr<Ahead> RecordParts::plan_ahead(Record record) {
  if (!needs_parts(record)) return nullptr;
  for (const auto& ahead : ahead_) {
    if (!ahead->is_ready && ahead->record.key == record.key && ahead->record.value == record.value)
      return ahead;
  }
  PartsRecord parts = new_set(record);
  return ahead_.emplace_back(std::make_shared<Ahead>(Ahead{std::move(record), std::move(parts)}));
}

std::optional<std::pair<Change, std::shared_ptr<Ahead>>> RecordParts::step_ahead() {
  const auto is_dropped = [](const auto& ahead) { return ahead.use_count() == 1; };
  ahead_.remove_if([&](const auto& ahead) { return is_dropped(ahead) && ahead->begun == 0; });
  if (const auto dropped = std::ranges::find_if(ahead_, is_dropped); dropped != ahead_.end()) {
    Change erasure = erasure_of((*dropped)->parts);
    ahead_.erase(dropped);
    return std::pair(std::move(erasure), nullptr);
  }
  for (const auto& ahead : ahead_) {
    const PartsRecord& parts = ahead->parts;
    if (ahead->begun == parts.count) continue;
    const std::size_t number = ahead->begun++;
    Change change{{{part_key(parts, number), part_of(ahead->record.value, number)}}};
    if (number == 0) change.puts.push_back(listing_of(parts));
    return std::pair(std::move(change), ahead->begun == parts.count ? ahead : nullptr);
  }
  return std::nullopt;
}

std::string key_of_new_spec() { return keys::of(keys::spec, 0); }

bool is_part(std::string_view key) {
  return can_be_cut(key) && key.find('#') != std::string_view::npos;
}

std::vector<Parted> group_parts(std::vector<Record> loaded) {
  std::vector<Parted> groups;
  std::map<std::string, std::vector<Record>> sets;
  for (Record& record : loaded) {
    std::vector<Record>& place = is_part(record.key)
                                     ? sets[record.key.substr(0, record.key.rfind('#'))]
                                     : groups.emplace_back();
    place.push_back(std::move(record));
  }
  for (Parted& group : groups) {
    try {
      if (const auto parts = pointed_to_by(group.front()))
        std::ranges::move(sets[parts->set], std::back_inserter(group));
    } catch (const Failure&) {
      continue;  // join_parts() says why.
    }
  }
  return groups;
}

Record join_parts(const Parted& parted) {
  Record record = parted.front();
  const std::optional<PartsRecord> parts = pointed_to_by(record);
  if (!parts) return record;
  std::string whole;
  for (std::size_t number = 0; number < parts->count; ++number) {
    const auto part = std::ranges::find(parted, part_key(*parts, number), &Record::key);
    if (part == parted.end())
      fail("can't read the record '{}': its part {} is missing", record.key, number);
    whole += part->value.view();
  }
  count_work(std::chrono::nanoseconds(whole.size() / 4));
  record.value = Bytes::adopt(std::move(whole));
  return record;
}

}  // namespace adhex::control
