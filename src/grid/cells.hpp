// Which cells of one block, and of its ghosts, are simulated.
//
// Whatever is stored, sent or hashed holds one value for each simulated cell of a box, in C order.
// Such a vector is called "owned" for the block's own box and "padded" with the ghosts.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "grid/grid.hpp"

namespace adhex {

using Values = std::vector<double>;
using Fields = std::map<std::string, Values, std::less<>>;

/// Simulated cells that follow each other along z.
struct CellRun {
  Index first;
  int count;
};

class Cells {
 public:
  /// `mask` has one bit (lowest first) for each cell of mask_box(), in C order, and is set for
  /// tissue. If it is empty, all is tissue. A mask of another size is bad input.
  Cells(const Grid& grid, const Box& owned, int depth, const Bytes& mask);

  /// Whether a ghost is simulated depends on the cells one step beyond it.
  static Box mask_box(const Grid& grid, const Box& owned, int depth) {
    return grid.pad(owned, depth + 1);
  }

  /// The mask for the constructor, from tissue(cell) at cells of the grid.
  template <class Tissue>
  static Bytes pack_mask(const Grid& grid, const Box& owned, int depth, Tissue&& tissue) {
    const Box box = mask_box(grid, owned, depth);
    std::vector<std::uint8_t> bits((box.size() + 7) / 8);
    std::size_t bit = 0;
    box.for_each([&](Index cell) {
      if (tissue(grid.wrap(cell))) bits[bit / 8] |= 1U << bit % 8;
      ++bit;
    });
    return Bytes::adopt(std::move(bits));
  }

  const Grid& grid() const { return grid_; }
  int depth() const { return depth_; }
  const Box& owned() const { return owned_; }
  const Box& padded() const { return padded_; }
  std::size_t owned_count() const { return owned_rows_.count; }
  std::size_t padded_count() const { return padded_rows_.count; }

  /// Whether the element whose lowest corner is the padded `cell` is active. Its other corners may
  /// lie beyond padded(); along a thin axis they are the same cells.
  bool element_active(Index cell) const { return (flags_[padded_.index(cell)] & active_bit) != 0; }
  /// How many corners of active elements the padded `cell` is, 0 to 8.
  int corners(Index cell) const { return flags_[padded_.index(cell)] & (active_bit - 1); }
  /// False outside padded().
  bool simulated(Index cell) const { return padded_.contains(cell) && corners(cell) != 0; }

  /// The place of a simulated cell in an owned or a padded vector.
  std::size_t owned_index(Index cell) const { return owned_rows_.index(owned_, cell); }
  std::size_t padded_index(Index cell) const { return padded_rows_.index(padded_, cell); }

  /// Calls visit(CellRun) for the simulated cells of `box`, in C order.
  template <class Visit>
  void for_each_run(const Box& box, Visit&& visit) const {
    const Box part = box.intersect(padded_);
    for (int x = part.lo[0]; x < part.hi[0]; ++x) {
      for (int y = part.lo[1]; y < part.hi[1]; ++y) {
        const std::size_t row = Rows::row(padded_, x, y);
        for (auto s = padded_rows_.starts[row]; s < padded_rows_.starts[row + 1]; ++s) {
          const int lo = std::max(padded_rows_.spans[s].lo, part.lo[2]);
          const int hi = std::min(padded_rows_.spans[s].hi, part.hi[2]);
          if (lo < hi) visit(CellRun{{x, y, lo}, hi - lo});
        }
      }
    }
  }

  /// Calls visit(cell, i) for the i-th simulated cell of `box`, in C order.
  template <class Visit>
  void for_each(const Box& box, Visit&& visit) const {
    std::size_t i = 0;
    for_each_run(box, [&](const CellRun& run) {
      for (int z = 0; z < run.count; ++z) visit(run.first + Index{0, 0, z}, i++);
    });
  }

  /// A padded vector with these owned values and zero ghosts, and the owned part of a padded one.
  Values pad(const Values& owned) const;
  Values unpad(const Values& padded) const;

  /// Calls visit(array) for each of its arrays and bounds, none of which ever changes.
  void for_each_array(const auto& visit) const {
    visit(flags_);
    for (const Rows* rows : {&owned_rows_, &padded_rows_}) {
      visit(rows->starts);
      visit(rows->spans);
      visit(std::span(&rows->count, 1));
    }
    for (const Box* box : {&owned_, &padded_}) visit(std::span(box, 1));
    visit(std::span(&depth_, 1));
  }

 private:
  static constexpr std::uint8_t active_bit = 16;

  /// The runs of simulated cells in each row of a box.
  struct Rows {
    struct Span {
      int lo;
      int hi;
      std::size_t index;
    };
    std::vector<std::uint32_t> starts;
    std::vector<Span> spans;
    std::size_t count = 0;

    static std::size_t row(const Box& box, int x, int y) {
      return static_cast<std::size_t>(x - box.lo[0]) * box.extent(1) + (y - box.lo[1]);
    }
    std::size_t index(const Box& box, Index cell) const {
      const Span* span = &spans[starts[row(box, cell[0], cell[1])]];
      while (span->hi <= cell[2]) ++span;
      return span->index + (cell[2] - span->lo);
    }
  };

  Rows find_rows(const Box& box) const;

  Grid grid_;
  int depth_;
  Box owned_;
  Box padded_;
  std::vector<std::uint8_t> flags_;
  Rows owned_rows_;
  Rows padded_rows_;
};

}  // namespace adhex
