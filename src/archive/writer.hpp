// Writes a job's states to its archive, one at a time, and removes what they replace. It follows
// the rules in catalogue.hpp.
//
// Two entries are kept, and they share no pack, so one damaged object costs at most the last entry.
// A new entry replaces the older one, and does not write again the items which that one has.
//
// Another writer's entry stands in for a write only once it has been read back, with all its
// pieces.
#pragma once

#include "archive/shelf.hpp"

namespace adhex::archive {

class Writer {
 public:
  /// `origin` is the entry that the job went on from. `shelf` must outlive the writer.
  Writer(Shelf& shelf, const Catalogue& found, const std::optional<Stamp>& origin);

  struct Written {
    std::optional<ArchiveError> error;  ///< Without one, the archive has this state or a later one.
    std::optional<ArchiveError> untidy;  ///< Why something that it replaces is still there.
    std::uint64_t bytes = 0;
    std::size_t pieces = 0;
    std::size_t objects = 0;
  };
  /// The store must keep the state's pieces until `done` runs.
  void write(State state, double job_seconds, std::function<void(const Written&)> done,
             StoredRecords records = {});

  /// Marks the steps of this evaluation that have been written, or are being, as not to be used.
  void distrust(const Rank& evaluation_start, Archive::Done done);

 private:
  struct Attempt {
    std::shared_ptr<Entry> entry;
    std::function<void(const Written&)> done;
    std::optional<Stamp> base;  ///< The entry whose packs it uses, if any.
    Written written;
    std::shared_ptr<void> errands;
    std::optional<Stamp> rival;  ///< As it began.
  };
  /// An entry that may have been put. It counts once a later listing has shown it to be sound.
  struct Unconfirmed {
    std::shared_ptr<const Entry> entry;
    std::optional<Stamp> base;
  };
  /// Which of the new items' pieces each node packs.
  struct Deal {
    std::map<NodeName, Bytes> errands;
    /// For each piece of a node's errand: its item's place in the entry, and its block.
    std::map<NodeName, std::vector<std::pair<std::size_t, std::size_t>>> places;
  };

  std::optional<Stamp> rival_in(const Catalogue& listed) const;
  void begin(const Catalogue& before);
  void rely_on_rival(const Catalogue& before);
  void reuse_from_base(const Catalogue& before);
  static Deal deal(Entry& entry, const Job& job, const std::vector<NodeName>& nodes);
  void pack(const Catalogue& before);
  void take_extents(const Deal& dealt, const Couriers::Results& results);
  void put_entry();
  void list_then(void (Writer::*next)(const Catalogue&));
  bool confirm(const Unconfirmed& last, const Catalogue& after);
  void forget_unsafe_bases(const Catalogue& listed);
  void keep(const Entry& entry);
  void conclude(const Catalogue& after);
  void free_and_end(const Catalogue& listed);
  void end(const std::optional<ArchiveError>& error);

  Shelf& shelf_;
  WriterId id_;
  std::uint32_t serial_ = 0;
  std::vector<Kept> kept_;
  /// Those of the kept saves whose packs a later entry may use.
  std::map<Stamp, std::shared_ptr<const Entry>> bases_;
  std::optional<Stamp> sound_rival_;  ///< The last entry that it has read back.
  std::optional<Unconfirmed> unconfirmed_;
  std::optional<Attempt> attempt_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
