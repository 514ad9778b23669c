#include "store/local_copies.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"
#include "base/sizes.hpp"
#include "protocol/limits.hpp"

namespace adhex::store {
namespace {

using limits::mebibyte;

constexpr std::uint64_t most_bytes_reading = 128 * mebibyte;
constexpr Duration try_again_after = std::chrono::seconds(1);
constexpr Duration longest_wait_for_sync = std::chrono::seconds(2);
constexpr Duration wait_for_listing = std::chrono::seconds(5);
constexpr Duration wait_for_repeated_listing = std::chrono::milliseconds(100);
constexpr int files_sorted_at_once = 4096;
/// A file may be away for a moment, as while an operator moves a folder.
constexpr Duration missing_until_gone = std::chrono::seconds(10);

constexpr const char* is_newer = "it has that piece in a newer format";

FileName file_of(const PieceId& id, const LocalCopies::Entry& entry) {
  return {id, entry.worth, entry.life};
}

/// The bytes that pieces of this worth leave free, of the `usable` that pieces could fill.
std::uint64_t reserve(Worth worth, std::uint64_t usable) {
  return worth == Worth::precious ? std::min(usable / 32, 1024 * mebibyte)
                                  : std::min(usable / 8, 8192 * mebibyte);
}

}  // namespace

LocalCopies::LocalCopies(Host& host, std::function<void(const PieceId&)> damaged)
    : host_(host), damaged_(std::move(damaged)) {
  const Callback list_once = lifetime_.bind([this, begun = std::make_shared<bool>()] {
    if (!std::exchange(*begun, true)) list();
  });
  sync_names(list_once);
  host_.after(longest_wait_for_sync, list_once);  // A disk that can't sync may still read.
}

void LocalCopies::sync_names(const Callback& tried) {
  host_.disk().sync(pieces_folder, lifetime_.bind([this, tried](const auto& error) {
    names_synced_ = !error;
    tried();
    if (error) host_.after(try_again_after, lifetime_.bind([this, tried] { sync_names(tried); }));
  }));
}

void LocalCopies::list() {
  listing_ = Listing::awaited;
  host_.disk().list(pieces_folder, lifetime_.bind([this](Disk::Listing files) {
    take_listing(std::move(files));
  }));
  const Duration patience = failed_listings_ == 0 ? wait_for_listing : wait_for_repeated_listing;
  host_.after(patience, lifetime_.bind([this, failed = failed_listings_] {
    if (listing_ == Listing::awaited && failed == failed_listings_) stop_waiting(Listing::late);
  }));
}

void LocalCopies::take_listing(Disk::Listing files) {
  if (!files) {
    if (++failed_listings_ == 1)
      spdlog::warn("cannot list {}, so this node serves no piece yet", pieces_folder);
    host_.after(try_again_after, lifetime_.bind([this, failed = failed_listings_] {
      if (listing_ == Listing::failed && failed == failed_listings_) list();
    }));
    return stop_waiting(Listing::failed);
  }
  listing_ = Listing::given;
  unparsed_ = std::move(*files);
  sort_out();
}

void LocalCopies::stop_waiting(Listing why) {
  listing_ = why;
  for (const Callback& callback : std::exchange(waiting_briefly_, {})) callback();
}

void LocalCopies::enter(const ClusterLife& life) {
  if (life == life_) return;
  life_ = life;
  if (unsorted_.size() < of_other_lives_.size()) std::swap(unsorted_, of_other_lives_);
  std::ranges::move(std::exchange(of_other_lives_, {}), std::back_inserter(unsorted_));
  for (const auto& [id, entry] : entries_) unsorted_.push_back({file_of(id, entry), entry.size});
  entries_.clear();
  bytes_ = bytes_with_third_ = 0;
  checkpoints_.clear();
  if (std::exchange(listed_, false)) sort_out();
}

/// There may be millions of files, so it takes a slice at a time.
void LocalCopies::sort_out() {
  for (int count = 0; !unparsed_.empty() || !unsorted_.empty(); ++count) {
    if (count == files_sorted_at_once)
      return host_.after({}, lifetime_.bind([this] { sort_out(); }));
    if (!unsorted_.empty()) {
      add(unsorted_.back().name, unsorted_.back().size);
      unsorted_.pop_back();
      continue;
    }
    const std::optional<FileName> name = FileName::parse(unparsed_.back().name);
    if (name && name->id != PieceId()) add(*name, unparsed_.back().size);  // Not the test file.
    unparsed_.pop_back();
  }
  unparsed_.shrink_to_fit();
  unsorted_.shrink_to_fit();
  warn_of_other_lives();
  listed_ = true;
  for (Callback& callback : std::exchange(waiting_for_listing_, {}))
    when_listed(std::move(callback));
  for (Callback& callback : std::exchange(waiting_briefly_, {}))
    when_listed_or_late(std::move(callback));
}

void LocalCopies::warn_of_other_lives() const {
  if (life_.id == 0 || of_other_lives_.empty()) return;
  std::uint64_t bytes = 0;
  for (const File& file : of_other_lives_) bytes += file.size;
  spdlog::warn(
      "{} files in {} ({}) are from another life of the cluster, and are left alone: those whose "
      "names lack @{:016x}",
      of_other_lives_.size(), pieces_folder, format_bytes(bytes), life_.id);
}

bool LocalCopies::is_ours(const FileName& name) const {
  return name.life == life_.id || (name.life == 0 && life_.inherited);
}

void LocalCopies::when_listed(Callback callback) {
  if (listed_) return callback();
  waiting_for_listing_.push_back(std::move(callback));
}

void LocalCopies::when_listed_or_late(Callback callback) {
  if (listed_ || listing_ == Listing::late) return callback();
  waiting_briefly_.push_back(std::move(callback));
  if (listing_ == Listing::failed) list();
}

LocalCopies::Entry* LocalCopies::find(const PieceId& id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void LocalCopies::add(const FileName& name, std::uint64_t size) {
  if (!is_ours(name)) return of_other_lives_.push_back({name, size});
  note_third(name.id, false);
  Entry& entry = entries_[name.id];
  uncount(name.id, entry);
  bytes_ += size;
  if (name.worth == Worth::recomputable) checkpoints_[name.id.item.job] += size;
  entry = {name.worth, size, ++serials_, host_.now(), host_.now()};
  entry.life = name.life;
}

void LocalCopies::uncount(const PieceId& id, const Entry& entry) {
  bytes_ -= entry.size;
  if (entry.worth != Worth::recomputable) return;
  std::uint64_t& of_job = checkpoints_[id.item.job];
  of_job -= entry.size;
  if (of_job == 0) checkpoints_.erase(id.item.job);
}

void LocalCopies::remove(const PieceId& id) {
  if (writing_.contains(id)) return;
  note_third(id, false);
  const auto removed = entries_.extract(id);
  if (!removed) return;
  uncount(removed.key(), removed.mapped());
  if (!newer_.contains(id)) host_.disk().remove(file_of(removed.key(), removed.mapped()).text());
  if (removed_) removed_(removed.key());
}

void LocalCopies::note_third(const PieceId& id, bool has_third) {
  Entry* entry = find(id);
  if (entry == nullptr) return;
  if (std::exchange(entry->has_third, has_third)) bytes_with_third_ -= entry->size;
  if (has_third) bytes_with_third_ += entry->size;
}

std::uint64_t LocalCopies::free_bytes() const {
  return std::min(host_.disk().free_bytes(), most_bytes_ - std::min(most_bytes_, bytes_));
}

std::uint64_t LocalCopies::room(Worth worth) const {
  const std::uint64_t free = free_bytes();
  return free - std::min(free, bytes_writing_ + reserve(worth, free + bytes_));
}

std::uint64_t LocalCopies::kept_from_saves() const {
  const std::uint64_t usable = free_bytes() + bytes_;
  return reserve(Worth::recomputable, usable) - reserve(Worth::precious, usable);
}

std::uint64_t LocalCopies::room_for_saves_after(std::uint64_t freed) const {
  const std::uint64_t free = free_bytes();
  if (free == 0) return 0;  // Other files may want the pieces' room too.
  const std::uint64_t taken = bytes_writing_ + reserve(Worth::recomputable, free + bytes_);
  return free + freed - std::min(free + freed, taken);
}

std::uint64_t LocalCopies::most_room() const {
  const std::uint64_t size = std::min(host_.disk().size(), most_bytes_);
  return size - reserve(Worth::precious, size);
}

std::uint64_t LocalCopies::room_without_pieces(Worth worth) const {
  // With no byte free, other files may want the pieces' room too.
  const std::uint64_t size = free_bytes() == 0 ? 0 : free_bytes() + bytes_;
  return size - std::min(size, reserve(worth, size));
}

std::optional<std::string> LocalCopies::refusal(std::uint64_t size, Worth worth) const {
  if (size < room(worth)) return std::nullopt;
  return fmt::format("its disk is full ({} free, and {} of pieces)", format_bytes(free_bytes()),
                     format_bytes(bytes_));
}

void LocalCopies::write(const PieceId& id, const Copy& copy, Stored done) {
  const Entry* held = find(id);
  const std::uint64_t life = copy.lifeless && life_.inherited ? 0 : life_.id;
  const FileName name = held != nullptr ? file_of(id, *held) : FileName{id, copy.worth, life};
  const std::uint64_t size = copy.size();
  if (newer_.contains(id)) return done(is_newer);
  if (auto reason = refusal(size, copy.worth)) return done(std::move(reason));
  if (planted("ack-before-sync")) {
    add(name, size);
    host_.disk().write(name.text(), to_file(id, copy), [](const auto& /*error*/) {});
    return done(std::nullopt);
  }
  bytes_writing_ += size;
  writing_.insert(id);
  const bool in_doubt = held != nullptr && !held->sound();
  const auto synced = [=, this](const std::optional<std::string>& error) {
    bytes_writing_ -= size;
    writing_.erase(id);
    if (error) {
      // The file may be there all the same, and nothing would ever free it.
      if (listed_ && name.life == life_.id && find(id) == nullptr) host_.disk().remove(name.text());
      return done(error == Disk::parts_changed ? *error : "its disk failed: " + *error);
    }
    add(name, size);
    if (Entry* entry = find(id); entry != nullptr && in_doubt) {
      entry->health = Health::unreadable;
    } else if (entry != nullptr) {
      entry->sound_at = host_.now();
    }
    done(std::nullopt);
  };
  host_.disk().write_checked(name.text(), to_file(id, copy), std::bind_front(is_sound_file, id),
                             lifetime_.bind(synced));
}

bool LocalCopies::is_lasting(std::string_view error) {
  return error == is_newer || error.ends_with(Disk::file_hangs);
}

void LocalCopies::read(const PieceId& id, Loaded done) { read(id, false, std::move(done)); }

void LocalCopies::read_afresh(const PieceId& id, Loaded done) { read(id, true, std::move(done)); }

void LocalCopies::read(const PieceId& id, bool afresh, Loaded done) {
  const Entry* entry = find(id);
  if (entry == nullptr) return done(std::nullopt);
  reads_.push_back({id, *entry, std::move(done), afresh});
  start_reads();
}

void LocalCopies::start_reads() {
  while (!reads_.empty() && bytes_reading_ < most_bytes_reading) {
    const Reading reading = std::move(reads_.front());
    reads_.pop_front();
    bytes_reading_ += reading.entry.size;
    const std::string name = file_of(reading.id, reading.entry).text();
    if (reading.afresh) host_.disk().evict(name);
    host_.disk().read(name,
                      lifetime_.bind([this, reading](const auto& file) { check(reading, file); }));
  }
}

void LocalCopies::check(const Reading& reading, const Disk::Contents& file) {
  if (!file.bytes)
    return end_read(reading, {}, file.missing ? Health::missing : Health::unreadable);
  if (const auto format = newer_format_of(*file.bytes)) {
    if (newer_.insert(reading.id).second) {
      spdlog::error("{} is of the newer format {}", file_of(reading.id, reading.entry).text(),
                    *format);
    }
    return end_read(reading, {}, Health::unreadable);
  }
  process(
      host_, file.bytes->size(),
      [id = reading.id, bytes = *file.bytes] { return from_file(id, bytes); },
      lifetime_.bind(
          [this, reading](auto copy) { end_read(reading, std::move(copy), Health::sound); }));
}

void LocalCopies::end_read(const Reading& reading, std::optional<Copy> copy, Health file) {
  bytes_reading_ -= reading.entry.size;
  start_reads();
  Entry* entry = find(reading.id);
  if (entry == nullptr || entry->serial != reading.entry.serial) {
    return read(reading.id, reading.afresh, reading.done);
  }
  if (copy) {
    copy->lifeless = entry->life == 0;
    entry->health = Health::sound;
    entry->sound_at = host_.now();
  } else if (file != Health::sound) {
    doubt(reading.id, *entry, file);
  } else if (!reading.again) {  // The bytes may have been harmed on their way from the disk.
    reads_.push_front({reading.id, *entry, reading.done, true, true});
    return start_reads();
  } else if (!counts()) {  // Its fault may pass.
    doubt(reading.id, *entry, Health::unreadable);
  } else {
    spdlog::warn("{} is damaged", file_of(reading.id, *entry).text());
    remove(reading.id);
    damaged_(reading.id);
  }
  reading.done(std::move(copy));
}

void LocalCopies::doubt(const PieceId& id, Entry& entry, Health file) {
  const Health before = std::exchange(entry.health, file);
  if (file == Health::missing) {
    if (before < Health::missing) entry.missing_since = host_.now();
    if (host_.now() - entry.missing_since >= missing_until_gone) entry.health = Health::gone;
  }
  if (before != Health::sound) return;
  if (counts()) {
    spdlog::warn("{} is {}", file_of(id, entry).text(),
                 file == Health::missing ? "missing" : "unreadable");
  }
  damaged_(id);
}

}  // namespace adhex::store
