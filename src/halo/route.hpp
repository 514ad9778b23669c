// A box of cells, compiled to runs of memory, and the loops that move values along it. Each loop
// tallies what it really moved, with the global cell that its own side worked out.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "grid/cells.hpp"

namespace adhex::halo {

/// A count, and a hash of (salt, global cell, value) that no order changes.
struct Tally {
  std::uint64_t count = 0;
  std::uint64_t hash = 0;
  ADHEX_FIELDS(count, hash)

  void add(const Tally& other) {
    count += other.count;
    hash += other.hash;
  }
  bool operator==(const Tally&) const = default;
};

/// Where a simulated cell's value lies in an array.
using Layout = std::function<std::size_t(Index cell)>;

/// The simulated cells of a box, in C order.
class Route {
 public:
  Route() = default;
  Route(const Cells& cells, const Box& box, const Layout& layout);

  std::size_t size() const { return size_; }

  Tally hash(const double* field, std::uint64_t salt) const;
  /// values = field
  Tally read(const double* field, double* values, std::uint64_t salt) const;
  /// field = values
  Tally write(double* field, const double* values, std::uint64_t salt) const;
  /// values = field, field = 0: the transpose of write().
  Tally take(double* field, double* values, std::uint64_t salt) const;
  /// field += values: the transpose of read(). Tests can plant a bug in it where `exposed`.
  Tally add(double* field, const double* values, std::uint64_t salt, bool exposed) const;

 private:
  struct Run {
    std::uint32_t offset;
    std::uint32_t count;
    std::uint64_t cell;
  };

  template <class Field, class Move>
  Tally walk(Field* field, const double* values, std::uint64_t salt, Move move) const;
  template <class Field, class Move>
  Tally walk_part(std::size_t part, Field* field, const double* values, std::uint64_t salt,
                  Move move) const;

  std::vector<Run> runs_;
  /// A long route is cut into parts, which idle threads may walk. The last ends with the runs.
  std::vector<std::size_t> part_ends_;
  std::size_t size_ = 0;
};

}  // namespace adhex::halo
