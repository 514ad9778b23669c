#include "store/shelf.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/planted.hpp"
#include "base/sizes.hpp"
#include "protocol/limits.hpp"

namespace adhex::store {
namespace {

using limits::mebibyte;

constexpr std::uint64_t most_bytes_reading = 128 * mebibyte;

/// The bytes that pieces of this worth leave free, of the `usable` that pieces could fill.
std::uint64_t reserve(Worth worth, std::uint64_t usable) {
  return worth == Worth::precious ? std::min(usable / 32, 1024 * mebibyte)
                                  : std::min(usable / 8, 8192 * mebibyte);
}

}  // namespace

Shelf::Shelf(Host& host, std::function<void(const PieceId&)> damaged)
    : host_(host), damaged_(std::move(damaged)) {
  host_.disk().list(pieces_folder,
                    lifetime_.bind([this](const auto& files) { take_listing(files); }));
}

void Shelf::take_listing(const std::vector<Disk::Entry>& files) {
  for (const Disk::Entry& file : files) {
    const auto name = FileName::parse(file.name);
    if (name && !entries_.contains(name->id)) add(*name, file.size);
  }
  listed_ = true;
  for (const Callback& callback : std::exchange(waiting_for_listing_, {})) callback();
}

void Shelf::when_listed(Callback callback) {
  if (listed_) return callback();
  waiting_for_listing_.push_back(std::move(callback));
}

Shelf::Entry* Shelf::find(const PieceId& id) {
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? nullptr : &entry->second;
}

void Shelf::add(const FileName& name, std::uint64_t size) {
  entries_[name.id] = {name.worth, size, ++serials_, host_.now(), host_.now()};
  bytes_ += size;
}

void Shelf::remove(const PieceId& id) {
  const auto removed = entries_.extract(id);
  if (!removed) return;
  bytes_ -= removed.mapped().size;
  host_.disk().remove(FileName{removed.key(), removed.mapped().worth}.text());
}

std::uint64_t Shelf::room(Worth worth) const {
  const std::uint64_t free = host_.disk().free_bytes();
  return free - std::min(free, bytes_writing_ + reserve(worth, free + bytes_));
}

std::optional<std::string> Shelf::refusal(std::uint64_t size, Worth worth) const {
  if (size < room(worth)) return std::nullopt;
  return fmt::format("its disk is full ({} free, and {} of pieces)",
                     format_bytes(host_.disk().free_bytes()), format_bytes(bytes_));
}

void Shelf::write(const PieceId& id, const Copy& copy, Stored done) {
  const FileName name{id, copy.worth};
  const std::uint64_t size = copy.size();
  if (auto reason = refusal(size, copy.worth)) return done(std::move(reason));
  if (planted("ack-before-sync")) {
    add(name, size);
    host_.disk().write(name.text(), to_file(id, copy), [](const auto& /*error*/) {});
    return done(std::nullopt);
  }
  bytes_writing_ += size;
  const auto synced = [this, name, size, done](const std::optional<std::string>& error) {
    bytes_writing_ -= size;
    if (error) return done("its disk failed: " + *error);
    add(name, size);
    find(name.id)->sound_at = host_.now();
    done(std::nullopt);
  };
  host_.disk().write(name.text(), to_file(id, copy), lifetime_.bind(synced));
}

void Shelf::read(const PieceId& id, Loaded done) {
  const Entry* entry = find(id);
  if (entry == nullptr) return done(std::nullopt);
  reads_.push_back({id, *entry, std::move(done)});
  start_reads();
}

void Shelf::start_reads() {
  while (!reads_.empty() && bytes_reading_ < most_bytes_reading) {
    const Reading reading = std::move(reads_.front());
    reads_.pop_front();
    bytes_reading_ += reading.entry.size;
    host_.disk().read(FileName{reading.id, reading.entry.worth}.text(),
                      lifetime_.bind([this, reading](const auto& file) { check(reading, file); }));
  }
}

void Shelf::check(const Reading& reading, const std::optional<Bytes>& file) {
  if (!file) return end_read(reading, std::nullopt, false);
  process(
      host_, file->size(), [id = reading.id, file = *file] { return from_file(id, file); },
      lifetime_.bind([this, reading](auto copy) { end_read(reading, std::move(copy), true); }));
}

void Shelf::end_read(const Reading& reading, std::optional<Copy> copy, bool readable) {
  bytes_reading_ -= reading.entry.size;
  start_reads();
  Entry* entry = find(reading.id);
  if (entry == nullptr || entry->serial != reading.entry.serial) {
    return read(reading.id, reading.done);
  }
  if (copy) {
    entry->sound_at = host_.now();
  } else {
    spdlog::warn("{} is {}", FileName{reading.id, entry->worth}.text(),
                 readable ? "damaged" : "missing or unreadable");
    if (readable) {
      remove(reading.id);
    } else {  // The error may pass, so the file stays for the next start, or is written over.
      bytes_ -= entry->size;
      entries_.erase(reading.id);
    }
    damaged_(reading.id);
  }
  reading.done(std::move(copy));
}

}  // namespace adhex::store
