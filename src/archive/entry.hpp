// An entry of an archive: one state of a job, and where each of its pieces lies. It is written
// after those pieces, and has their hashes.
#pragma once

#include <set>
#include <variant>
#include <vector>

#include "archive/catalogue.hpp"
#include "protocol/archive.hpp"
#include "protocol/outcome.hpp"

namespace adhex::archive {

/// Raised by a change that an older build would misread.
inline constexpr std::uint32_t entry_format = 1;

/// A hash of all in the job that can change a bit of its result. It names the job's folder.
std::string key_of(Job job);

/// A job with its inputs, a save, or a result.
using State = std::variant<Job, Progress, Outcome>;

Rank rank_of(const State& state, const Job& job);
/// For the user, such as "iteration 12" or "reverse step 3000".
std::string describe(const State& state, const Job& job);

/// The items that a state needs. An input is an item of job 0.
std::vector<ItemId> items_of(const State& state);
/// The pieces of one of those, by block.
std::vector<PieceId> pieces_of(const State& state, const ItemId& item, const Job& job);

/// Where one piece lies among the packs of one stamp.
struct Extent {
  std::uint32_t packer = 0;  ///< As in Stamp::pack_name().
  std::uint32_t part = 0;
  std::uint64_t first = 0;
  std::uint64_t size = 0;
  Hash sum;  ///< The checksum() of its bytes.
  ADHEX_FIELDS(packer, part, first, size, sum)
};

struct PackedItem {
  ItemId id;
  Stamp stamp;                    ///< Of its packs.
  std::uint32_t packed_with = 0;  ///< How many items those packs hold in all.
  std::vector<Extent> pieces;     ///< By block.
  ADHEX_FIELDS(id, stamp, packed_with, pieces)
};

/// Values of the cluster's records, by their keys.
using StoredRecords = std::map<std::string, Bytes>;

struct Entry {
  std::string key;
  Stamp stamp;
  State state;
  std::vector<PackedItem> items;
  double seconds = 0;     ///< For which the job has run, on all its clusters.
  StoredRecords records;  ///< Only in a lasting cluster's archive.
  ADHEX_FIELDS(key, stamp, state, items, seconds, records)

  /// Null if it has no such item.
  const PackedItem* find(const ItemId& id) const;
  std::set<Stamp> pack_stamps() const;
  std::set<std::string> pack_names() const;
};

/// Gives an object's body the formats' versions and a checksum.
std::vector<Bytes> wrap(Bytes body);
/// Checks those, and gives the body to `read`, which may throw a Failure.
std::optional<ArchiveError> unwrap(const Bytes& object, const std::string& name,
                                   const std::function<void(const Bytes&)>& read);

std::vector<Bytes> to_object(const Entry& entry);
/// An object that is not the whole entry with this key and stamp is `damaged`. One of a later
/// release is `unusable`.
std::variant<Entry, ArchiveError> from_object(const Bytes& object, const std::string& key,
                                              const Stamp& stamp);
/// The same, and it is `missing` unless all its packs are listed.
std::variant<Entry, ArchiveError> whole_entry(const Bytes& object, const std::string& key,
                                              const Stamp& stamp, const Catalogue& listed);

}  // namespace adhex::archive
