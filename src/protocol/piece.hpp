// A piece is one block's part of an array or a checkpoint. It never changes once written.
#pragma once

#include <compare>
#include <cstdint>
#include <string>
#include <vector>

#include "protocol/host.hpp"
#include "protocol/job.hpp"

namespace adhex {

/// The first 128 bits of the SHA-256, so that no user can pass one array off as another's.
Hash content_hash(const Bytes& bytes);

inline constexpr std::size_t longest_short_sum = 8;
/// The first `length` bytes of a checksum(), and at most `longest_short_sum`.
std::string short_sum(const Hash& whole, std::size_t length);

/// One thing that one save wrote for every block. No id is ever used again, so an item that was
/// once garbage stays garbage, and even an old leader's word for that is safe to act on.
struct ItemId {
  JobId job = 0;
  Epoch epoch = 0;
  std::uint32_t save = 0;  ///< Counts up within the epoch.
  std::string name;        ///< Letters, digits, '_' and '.'; made by the engine.
  ADHEX_FIELDS(job, epoch, save, name)
  auto operator<=>(const ItemId&) const = default;

  /// Whether it is precious, and of an epoch up to `spared`. Records that were set back may name
  /// it.
  bool is_spared(Epoch spared) const;
};

/// An input, by its key in `content` alone (see input_piece()); or else a block's part of an item.
struct PieceId {
  Hash content;
  ItemId item;
  std::uint32_t block = 0;  ///< Its place in the Placement.
  /// The node that computed it. Its copies belong on nodes that follow from this name.
  NodeName home;
  /// Of the Placement under which it was computed. In a saved step a node's blocks count up from
  /// there, and so take turns among the holders.
  std::uint64_t nonce = 0;
  /// The short_sum() of a computed piece's bytes, so no other bytes can go by its name. It is empty
  /// in records of formats 1 and 2.
  std::string sum;
  ADHEX_FIELDS(content, item, block, home, nonce, sum)
  bool is_input() const { return item.job == 0; }
  /// Whether bytes with this checksum() may be this piece.
  bool admits(const Hash& whole) const { return sum == short_sum(whole, sum.size()); }
  auto operator<=>(const PieceId&) const = default;
};

/// The piece that holds an input with this content_hash(). Each `owner` has pieces of their own, so
/// a hash tells nobody whether another user has that array.
PieceId input_piece(const std::string& owner, const Hash& content);
/// For the `content` of each of the job's input pieces, the content_hash() that it stands for.
std::map<Hash, Hash> input_keys(const Job& job);

/// Which node computes each block: those of the first team, then of each other (see
/// sweep/team.hpp).
struct Placement {
  std::vector<NodeName> nodes;
  std::vector<std::uint32_t> node_of_block;
  /// Drawn at random for each epoch, and part of its pieces' ids. Jobs and epochs are counted, so
  /// their numbers recur if the records ever go back. It is 0 in records of formats 1 and 2.
  std::uint64_t nonce = 0;
  ADHEX_FIELDS(nodes, node_of_block, nonce)
  const NodeName& of(std::size_t block) const { return nodes[node_of_block[block]]; }
  PieceId piece(const ItemId& item, std::uint32_t block, std::string sum) const;
  int teams(std::size_t blocks) const { return static_cast<int>(node_of_block.size() / blocks); }
};

/// The `sum` of each piece of one item, by its place in the Placement.
struct ItemSums {
  std::uint8_t length = 0;  ///< Of each.
  Bytes joined;
  ADHEX_FIELDS(length, joined)
  std::string of(std::size_t block) const;
};

/// Items, with the placements under which they were written and their pieces' contents.
struct Manifest {
  std::vector<ItemId> items;
  std::map<Epoch, Placement> placements;
  std::map<std::string, ItemSums> sums;  ///< By the item's name.
  /// For the items of a pass that an epoch wrote: the beat that its first team ran, unless that is
  /// the save's first beat too.
  std::map<Epoch, int> first_beats;
  ADHEX_FIELDS(items, placements, sums, first_beats)

  /// Null if there is none of this name.
  const ItemId* find(std::string_view name) const;
  PieceId piece(const ItemId& item, std::uint32_t block) const;
  /// The same with only those of its items that have these names.
  Manifest only(const std::vector<std::string>& names) const;
};

}  // namespace adhex
