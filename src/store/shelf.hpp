// The copies on this node's disk. A piece is listed only while its file is synced and has not
// failed its checksum.
#pragma once

#include <deque>
#include <map>

#include "store/copy.hpp"

namespace adhex::store {

/// Gets nothing for success, or else the reason, in words for the user.
using Stored = std::function<void(std::optional<std::string> error)>;
using Loaded = std::function<void(std::optional<Copy>)>;

class Shelf {
 public:
  struct Entry {
    Worth worth = Worth::recomputable;
    std::uint64_t size = 0;
    std::uint64_t serial = 0;  ///< Tells a file from a later one of the same name.
    Duration wanted_at{};      ///< When it was last put or found for a job, here or elsewhere.
    Duration review_due{};
    std::optional<Duration> sound_at;  ///< When it was written, or last passed its checksum.
    bool leaving = false;  ///< It may be about to go as surplus, so no one else may count on it.
  };
  using Entries = std::map<PieceId, Entry>;

  /// `damaged` hears of each copy that was dropped as unsound.
  Shelf(Host& host, std::function<void(const PieceId&)> damaged);

  /// Runs `callback` once the disk has been listed, which is now except at the start.
  void when_listed(Callback callback);
  bool listed() const { return listed_; }
  Entries& entries() { return entries_; }
  const Entries& entries() const { return entries_; }
  Entry* find(const PieceId& id);

  /// Checkpoints leave room for precious pieces, and those leave room for the cluster's records.
  std::uint64_t room(Worth worth) const;
  std::optional<std::string> refusal(std::uint64_t size, Worth worth) const;

  /// The piece must be neither listed nor being written.
  void write(const PieceId& id, const Copy& copy, Stored done);
  /// Gives a copy only if it is sound, and still listed when `done` runs.
  void read(const PieceId& id, Loaded done);
  void remove(const PieceId& id);

 private:
  struct Reading {
    PieceId id;
    Entry entry;
    Loaded done;
  };
  void take_listing(const std::vector<Disk::Entry>& files);
  void add(const FileName& name, std::uint64_t size);
  void start_reads();
  void check(const Reading& reading, const std::optional<Bytes>& file);
  void end_read(const Reading& reading, std::optional<Copy> copy, bool readable);

  Host& host_;
  std::function<void(const PieceId&)> damaged_;
  bool listed_ = false;
  std::vector<Callback> waiting_for_listing_;
  Entries entries_;
  std::uint64_t serials_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_writing_ = 0;
  std::uint64_t bytes_reading_ = 0;
  std::deque<Reading> reads_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
