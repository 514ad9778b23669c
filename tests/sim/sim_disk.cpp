#include "sim/sim_disk.hpp"

#include <algorithm>

namespace adhex::sim {
namespace {

constexpr Duration removal_synced_after = std::chrono::seconds(5);

Bytes joined(const std::vector<Bytes>& parts) {
  std::string whole;
  for (const Bytes& part : parts) whole += part.view();
  return Bytes::copy(whole);
}

}  // namespace

Duration SimDisk::time_for(std::size_t bytes) const {
  return from_seconds(static_cast<double>(bytes) / bytes_per_second);
}

void SimDisk::enqueue(Duration takes, Callback operation) {
  if (!process_.alive()) return;
  busy_until_ = std::max(busy_until_, clock_.now() + takes);
  pending_.push_back(std::move(operation));
  clock_.at(busy_until_, [this, crashes = crashes_] {
    if (crashes != crashes_) return;
    ++due_;
    set_hung(hung_);
  });
}

void SimDisk::set_hung(bool hung) {
  for (hung_ = hung; !hung_ && due_ > 0;) {
    --due_;
    const Callback next = std::move(pending_.front());
    pending_.pop_front();
    next();
  }
}

void SimDisk::write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                            Written done) {
  if (!next_to_stick.empty() && name.find(next_to_stick) != std::string::npos) {
    next_to_stick.clear();
    stuck.insert(name);
  }
  if (stuck.contains(name)) return;
  std::size_t size = 0;
  for (const Bytes& part : parts) size += part.size();
  enqueue(latency + random_.up_to(9 * latency) + time_for(size), [=, this] {
    std::optional<std::string> error;
    if (!writable) {
      error = "Input/output error";
    } else if (size > free_bytes()) {
      error = is_full;
    } else if (is_intact && !is_intact(parts)) {
      error = parts_changed;
    } else {
      cached_.erase(name);
      unsynced[name] = joined(parts);
      if (!syncs) error = "Input/output error";
      if (syncs && !(dying_ && random_.chance(0.5))) sync_names();
    }
    process_.run([=] { done(error); });
  });
}

void SimDisk::sync_names() {
  for (auto& [name, bytes] : std::exchange(unsynced, {})) files[name] = bytes;
}

void SimDisk::sync(const std::string& /*folder*/,
                   std::function<void(std::optional<std::string>)> done) {
  enqueue(latency, [=, this] {
    std::optional<std::string> error;
    writable&& syncs ? sync_names() : void(error = "Input/output error");
    process_.run([=] { done(error); });
  });
}

const Bytes* SimDisk::seen(const std::string& name) const {
  if (unsynced.contains(name)) return &unsynced.at(name);
  if (!files.contains(name)) return nullptr;
  return &(cached_.contains(name) ? cached_ : files).at(name);
}

void SimDisk::evict(const std::string& name) {
  if (process_.alive()) cached_.erase(name);
}

void SimDisk::read(const std::string& name, std::function<void(Contents)> done) {
  if (stuck.contains(name)) return;
  const std::size_t size = files.contains(name) ? files[name].size() : 0;
  enqueue(latency + time_for(size), [=, this] {
    Contents found;
    if (readable) found = seen(name) != nullptr ? Contents{*seen(name)} : Contents{.missing = true};
    process_.run([=] { done(found); });
  });
}

bool SimDisk::keeps(const std::string& name) const {
  return files.contains(name) && !removing_.contains(name);
}

void SimDisk::remove(const std::string& name) {
  if (process_.alive()) removing_.insert(name);
  enqueue(latency, [=, this] {
    removing_.erase(removing_.find(name));
    unsynced.erase(name);
    cached_.erase(name);
    std::erase_if(removed_, [&](const Removed& removed) {
      return removed.time + removal_synced_after < clock_.now();
    });
    if (auto file = files.extract(name)) removed_.push_back({clock_.now(), name, file.mapped()});
  });
}

void SimDisk::list(const std::string& folder, std::function<void(Listing)> done) {
  if (!ends_listings) return;
  const std::string prefix = folder.empty() || folder.ends_with('/') ? folder : folder + '/';
  enqueue(latency, [=, this] {
    std::vector<Entry> entries;
    Files all = unsynced;
    all.insert(files.begin(), files.end());
    for (const auto& [name, bytes] : all) {
      if (name.starts_with(prefix)) entries.push_back({name, bytes.size()});
    }
    process_.run(
        [listing = readable && lists ? Listing(entries) : Listing(), done] { done(listing); });
  });
}

std::uint64_t SimDisk::free_bytes() const {
  std::uint64_t used = 0;
  for (const auto& [name, bytes] : files) used += bytes.size();
  return capacity - std::min(capacity, used);
}

void SimDisk::lose_process() {
  pending_.resize(random_.below(pending_.size() + 1));
  dying_ = true;
  for (const Callback& operation : std::exchange(pending_, {})) operation();
  dying_ = false;
  removing_.clear();
  busy_until_ = {};
  due_ = 0;
  ++crashes_;
}

void SimDisk::lose_power() {
  pending_.clear();
  unsynced.clear();
  cached_.clear();
  lose_process();
  for (const Removed& removed : std::exchange(removed_, {})) {
    if (removed.time + removal_synced_after >= clock_.now()) {
      files.emplace(removed.name, removed.bytes);
    }
  }
}

SimDisk::Files SimDisk::removed_since(Duration time) const {
  Files found;
  for (const Removed& removed : removed_) {
    if (removed.time >= time) found.insert_or_assign(removed.name, removed.bytes);
  }
  return found;
}

void SimDisk::replace(Files others) {
  files = std::move(others);
  unsynced.clear();
  cached_.clear();
}

void SimDisk::damage(const std::string& name) {
  std::string bytes(files.at(name).view());
  if (bytes.empty()) return;
  const std::size_t place = random_.below(bytes.size());
  if (random_.chance(0.8)) {
    bytes[place] = static_cast<char>(bytes[place] ^ (1 << random_.below(8)));
  } else {
    bytes.resize(place);
  }
  files[name] = Bytes::copy(bytes);
}

}  // namespace adhex::sim
