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
  constexpr std::array large{keys::progress, keys::reserve, keys::result, keys::run,
                             keys::save,     keys::shown,   keys::spec,   keys::body};
  return std::ranges::any_of(large, [&](const char* prefix) { return key.starts_with(prefix); });
}

bool is_part(std::string_view key) {
  return can_be_cut(key) && key.find('#') != std::string_view::npos;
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

bool have_equal_part(const PartsRecord& one, const PartsRecord& other, std::size_t number) {
  return number < std::min(one.sums.size(), other.sums.size()) &&
         one.sums[number] == other.sums[number];
}

/// Throws a Failure if it can't be read.
std::optional<PartsRecord> pointed_to_by(const Record& record) {
  if (!record.value.view().starts_with(pointer_mark)) return std::nullopt;
  return from_record<PartsRecord>({record.key, record.value.slice(1, record.value.size() - 1)});
}

/// None if it can't be read, since join_parts() says why.
std::vector<std::string> sets_of(const Record& record) {
  try {
    if (const auto parts = pointed_to_by(record)) return {parts->set, parts->inherited};
  } catch (const Failure&) {
    return {};
  }
  return {};
}

std::string part_key(const std::string& set, std::size_t number) {
  return fmt::format("{}#{:03}", set, number);
}

Record listing_of(const PartsRecord& parts) { return to_record(keys::parts + parts.set, parts); }

Change erasure_of(const PartsRecord& parts) {
  Change change{.erases = {keys::parts + parts.set}};
  for (std::size_t number = 0; number < parts.count; ++number)
    change.erases.push_back(part_key(parts.set, number));
  for (const std::size_t number : parts.in_inherited)
    change.erases.push_back(part_key(parts.inherited, number));
  return change;
}

/// A set that is gone may have been erased since its record was loaded. So all is loaded once more
/// before it counts as missing.
struct Loading {
  Records& records;
  std::string prefix;
  Loaded done;
  std::vector<Record> loaded;
  std::vector<std::string> sets;
  bool may_repeat = true;
};

void load_prefix(const std::shared_ptr<Loading>& loading);

void load_next_set(const std::shared_ptr<Loading>& loading) {
  if (loading->sets.empty()) return loading->done(std::move(loading->loaded));
  loading->records.load(loading->sets.back() + '#', [loading](auto found) {
    if (!found) return loading->done(std::nullopt);
    if (found->empty() && std::exchange(loading->may_repeat, false)) return load_prefix(loading);
    std::ranges::move(*found, std::back_inserter(loading->loaded));
    loading->sets.pop_back();
    load_next_set(loading);
  });
}

void load_prefix(const std::shared_ptr<Loading>& loading) {
  loading->records.load(loading->prefix, [loading](auto found) {
    if (!found) return loading->done(std::nullopt);
    loading->loaded = std::move(*found);
    loading->sets.clear();
    for (const Record& record : loading->loaded) {
      if (is_part(record.key)) continue;
      for (std::string& set : sets_of(record)) {
        if (set.starts_with(keys::body)) loading->sets.push_back(std::move(set));
      }
    }
    load_next_set(loading);
  });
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
    PartsRecord parts = new_set(put);
    inherit(parts, change);
    write_parts(parts, put.value, steps);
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

PartsRecord RecordParts::new_set(const Record& record) {
  PartsRecord parts{.set = fmt::format("{}#{}.{}", record.key, term_, ++sets_made_),
                    .count = count_of(record.value),
                    .key = record.key};
  count_work(std::chrono::nanoseconds(record.value.size() / 4));
  for (std::size_t number = 0; number < parts.count; ++number)
    parts.sums.push_back(checksum(part_of(record.value, number).view()));
  return parts;
}

/// For a result, the parts of its job's spec, unless every leader loads those.
const PartsRecord* RecordParts::testator_of(const std::string& key) const {
  if (!key.starts_with(keys::result)) return nullptr;
  const auto found = of_key_.find(keys::of(keys::spec, keys::id_in(key)));
  const bool is_body = found != of_key_.end() && found->second.set.starts_with(keys::body);
  return is_body ? &found->second : nullptr;
}

/// If `change` erases that spec, it now erases only the parts that differ.
void RecordParts::inherit(PartsRecord& parts, Change& change) {
  const PartsRecord* spec = testator_of(parts.key);
  if (spec == nullptr || std::ranges::count(change.erases, spec->key) == 0) return;
  for (std::size_t number = 0; number < spec->count; ++number) {
    if (have_equal_part(parts, *spec, number)) {
      parts.inherited = spec->set;
      parts.in_inherited.insert(number);
    } else {
      change.erases.push_back(part_key(spec->set, number));
    }
  }
  change.erases.push_back(keys::parts + spec->set);
  of_key_.erase(std::string(spec->key));
}

std::shared_ptr<Ahead> RecordParts::take_ahead(const PartsRecord& wanted) {
  std::shared_ptr<Ahead> best;
  std::ptrdiff_t most = 0;
  for (const auto& ahead : ahead_) {
    const std::string& key = ahead->record.key;
    const bool may_serve =
        key == wanted.key || (key == keys::body && wanted.key.starts_with(keys::spec));
    if (!ahead->is_ready || !may_serve) continue;
    const auto equal = std::ranges::count_if(ahead->numbers, [&](std::size_t number) {
      return have_equal_part(wanted, ahead->parts, number);
    });
    if (equal > std::exchange(most, std::max(most, equal))) best = ahead;
  }
  if (best) best->is_ready = false;
  ahead_.remove(best);
  return best;
}

/// Until the change itself, the listing covers every part of the set that may exist, and none that
/// is to be inherited.
void RecordParts::write_parts(PartsRecord& parts, const Bytes& value, std::vector<Change>& steps) {
  const std::shared_ptr<Ahead> ahead = take_ahead(parts);
  std::set<std::uint64_t> written = parts.in_inherited;
  Change listing;
  if (ahead) {
    parts.set = ahead->parts.set;
    for (const std::size_t number : ahead->numbers) {
      if (have_equal_part(parts, ahead->parts, number)) written.insert(number);
      if (number >= parts.count) listing.erases.push_back(part_key(parts.set, number));
    }
  }
  if (!ahead || ahead->parts.count != parts.count) {
    listing.puts = {listing_of({parts.set, parts.count})};
    steps.push_back(std::move(listing));
  }
  for (std::size_t number = 0; number < parts.count; ++number) {
    if (!written.contains(number))
      steps.push_back({{{part_key(parts.set, number), part_of(value, number)}}});
  }
}

std::shared_ptr<Ahead> RecordParts::plan_ahead(Record record) {
  if (!needs_parts(record)) return nullptr;
  for (const auto& ahead : ahead_) {
    if (!ahead->is_ready && ahead->record.key == record.key && ahead->record.value == record.value)
      return ahead;
  }
  Ahead ahead{record, new_set(record)};
  const PartsRecord* spec = testator_of(record.key);
  for (std::size_t number = 0; number < ahead.parts.count; ++number) {
    if (spec == nullptr || !have_equal_part(ahead.parts, *spec, number))
      ahead.numbers.push_back(number);
  }
  if (ahead.numbers.empty()) return nullptr;
  return ahead_.emplace_back(std::make_shared<Ahead>(std::move(ahead)));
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
    if (ahead->begun == ahead->numbers.size()) continue;
    const std::size_t number = ahead->numbers[ahead->begun];
    Change change{{{part_key(ahead->parts.set, number), part_of(ahead->record.value, number)}}};
    if (ahead->begun == 0) change.puts.push_back(listing_of(ahead->parts));
    const bool is_last = ++ahead->begun == ahead->numbers.size();
    return std::pair(std::move(change), is_last ? ahead : nullptr);
  }
  return std::nullopt;
}

void load_with_parts(Records& records, const std::string& prefix, Loaded done) {
  load_prefix(std::make_shared<Loading>(Loading{records, prefix, std::move(done)}));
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
    for (const std::string& set : sets_of(group.front()))
      std::ranges::move(sets[set], std::back_inserter(group));
  }
  return groups;
}

Record join_parts(const Parted& parted) {
  Record record = parted.front();
  const std::optional<PartsRecord> parts = pointed_to_by(record);
  if (!parts) return record;
  std::string whole;
  for (std::size_t number = 0; number < parts->count; ++number) {
    const std::string& set = parts->in_inherited.contains(number) ? parts->inherited : parts->set;
    const auto part = std::ranges::find(parted, part_key(set, number), &Record::key);
    if (part == parted.end())
      fail("can't read the record '{}': its part {} is missing", record.key, number);
    whole += part->value.view();
  }
  count_work(std::chrono::nanoseconds(whole.size() / 4));
  record.value = Bytes::adopt(std::move(whole));
  return record;
}

}  // namespace adhex::control
