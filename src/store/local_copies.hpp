// The copies on this node's disk. A piece is listed once its file is synced. It is dropped only
// when it has failed its checksum twice: a read that fails leaves it listed, and in doubt.
//
// Only the files of the cluster's present life are listed. Others are neither read nor removed.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/view.hpp"
#include "store/copy.hpp"

namespace adhex::store {

/// Gets nothing for success, or else the reason, in words for the user.
using Stored = std::function<void(std::optional<std::string> error)>;
using Loaded = std::function<void(std::optional<Copy>)>;

class LocalCopies {
 public:
  enum class Health : std::uint8_t {
    sound,
    unreadable,  ///< The last read ended in an error.
    missing,     ///< The disk has lately begun to say that there is no such file.
    gone,        ///< It has said so for long enough to be believed. Each read still looks.
  };
  struct Entry {
    Worth worth = Worth::recomputable;
    std::uint64_t size = 0;
    std::uint64_t serial = 0;  ///< Tells a file from a later one of the same name.
    Duration wanted_at{};      ///< When it was last put or found for a job, here or elsewhere.
    Duration review_due{};
    std::optional<Duration> sound_at;  ///< When it was written, or last passed its checksum.
    bool leaving = false;    ///< It may be about to go as surplus, so no one else may count on it.
    std::uint64_t life = 0;  ///< In its file's name.
    Health health = Health::sound;
    Duration missing_since{};
    bool has_third = false;      ///< As last heard. It only picks the pieces that may make room.
    std::uint64_t surveyed = 0;  ///< See Survey::mark_of().

    bool sound() const { return health == Health::sound; }
    bool gone() const { return health == Health::gone; }
  };
  using Entries = std::map<PieceId, Entry>;

  /// `damaged` hears of each copy that has just been found damaged, unreadable or missing.
  LocalCopies(Host& host, std::function<void(const PieceId&)> damaged);

  /// `removed` hears of each copy that is no longer listed.
  void watch_removals(std::function<void(const PieceId&)> removed) {
    removed_ = std::move(removed);
  }
  /// Whether the listed copies can be counted on. If not, they are still served.
  bool counts() const { return names_synced_ && !host_.disk().fails(); }
  std::uint64_t last_serial() const { return serials_; }

  /// Runs `callback` once the disk has been listed, which is now except at the start, and for a
  /// moment after enter().
  void when_listed(Callback callback);
  /// The same, but it waits for only one try of the listing, and not for long.
  void when_listed_or_late(Callback callback);
  bool listed() const { return listed_; }
  void enter(const ClusterLife& life);
  const ClusterLife& life() const { return life_; }
  Entries& entries() { return entries_; }
  const Entries& entries() const { return entries_; }
  Entry* find(const PieceId& id);

  void limit_to(std::uint64_t bytes) { most_bytes_ = bytes; }
  /// Checkpoints leave room for precious pieces, and those leave room for the cluster's records.
  std::uint64_t room(Worth worth) const;
  /// The room for precious pieces if the disk were empty; 0 if that is not known.
  std::uint64_t most_room() const;
  /// The room if it held no piece, beside the other files that are on its disk now.
  std::uint64_t room_without_pieces(Worth worth) const;
  /// The bytes of each job's recomputable pieces.
  const std::map<JobId, std::uint64_t>& checkpoints() const { return checkpoints_; }
  void note_third(const PieceId& id, bool has_third);
  /// Its share of the room that third copies take: any one of the three may go.
  std::uint64_t yieldable() const { return bytes_with_third_ / 3; }
  /// The room for precious pieces that checkpoints must leave.
  std::uint64_t kept_from_saves() const;
  /// The room for checkpoints if so many bytes were `freed`.
  std::uint64_t room_for_saves_after(std::uint64_t freed) const;
  std::optional<std::string> refusal(std::uint64_t size, Worth worth) const;

  /// Replaces any copy that is listed. The piece must not be being written. A copy that was in
  /// doubt stays so until it is read, or a disk that can't read would have it fetched for ever.
  void write(const PieceId& id, const Copy& copy, Stored done);
  /// Whether a write with this error fails for its file alone, however often it is tried.
  static bool is_lasting(std::string_view error);
  /// Gives a copy only if it is sound, and still listed when `done` runs.
  void read(const PieceId& id, Loaded done);
  /// The same, but never from the cache: for a read that vouches for the copy.
  void read_afresh(const PieceId& id, Loaded done);
  /// Does nothing while the piece is being written, which would list it again without its file.
  void remove(const PieceId& id);

 private:
  struct Reading {
    PieceId id;
    Entry entry;
    Loaded done;
    bool afresh = false;
    bool again = false;  ///< The last read failed its checksum.
  };
  enum class Listing : std::uint8_t { awaited, late, failed, given };
  struct File {
    FileName name;
    std::uint64_t size;
  };
  std::uint64_t free_bytes() const;
  void sync_names(const Callback& tried);
  void list();
  void stop_waiting(Listing why);
  void take_listing(Disk::Listing files);
  void sort_out();
  void warn_of_other_lives() const;
  bool is_ours(const FileName& name) const;
  void add(const FileName& name, std::uint64_t size);
  /// Takes its bytes out of the sums.
  void uncount(const PieceId& id, const Entry& entry);
  void read(const PieceId& id, bool afresh, Loaded done);
  void start_reads();
  void check(const Reading& reading, const Disk::Contents& file);
  void end_read(const Reading& reading, std::optional<Copy> copy, Health file);
  void doubt(const PieceId& id, Entry& entry, Health file);

  Host& host_;
  std::function<void(const PieceId&)> damaged_;
  std::function<void(const PieceId&)> removed_;
  bool names_synced_ = false;
  bool listed_ = false;
  Listing listing_ = Listing::awaited;
  std::uint64_t failed_listings_ = 0;
  // Still to be sorted out.
  std::vector<Disk::Entry> unparsed_;
  std::vector<File> unsorted_;
  std::vector<Callback> waiting_for_listing_;
  std::vector<Callback> waiting_briefly_;
  ClusterLife life_;
  Entries entries_;
  std::vector<File> of_other_lives_;
  std::uint64_t serials_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t bytes_with_third_ = 0;
  std::map<JobId, std::uint64_t> checkpoints_;
  std::uint64_t most_bytes_ = UINT64_MAX;
  std::set<PieceId> newer_;  ///< Files of a newer format, which stay as they are.
  std::set<PieceId> writing_;
  std::uint64_t bytes_writing_ = 0;
  std::uint64_t bytes_reading_ = 0;
  std::deque<Reading> reads_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
