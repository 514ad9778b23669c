// What the cutters of a job's inputs share. Each cutter takes a Block on any thread, checks its
// values, and emits its pieces; what it learns of the whole job it keeps in Tallies.
#pragma once

#include <cmath>
#include <functional>
#include <mutex>
#include <string>
#include <vector>

#include "formats/inputs/field.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

using Notes = std::vector<std::string>;

struct Block {
  BlockId id;
  const Cells& cells;
  std::function<void(const std::string& input, Bytes piece)> emit;
};

/// Calls its argument for each block that has simulated cells, on several threads.
using ForEachBlock = std::function<void(const std::function<void(const Block&)>&)>;

/// The count and range of some numbers, which their order does not change.
struct Spread {
  std::uint64_t count = 0;
  double least = INFINITY;
  double most = -INFINITY;

  void add(double value) { add({1, value, value}); }
  void add(const Spread& other) {
    count += other.count;
    least = std::min(least, other.least);
    most = std::max(most, other.most);
  }
};

/// A Spread that threads add to.
class Tally {
 public:
  void add(const Spread& part) {
    const std::lock_guard lock(mutex_);
    total_.add(part);
  }
  Spread total() const {
    const std::lock_guard lock(mutex_);
    return total_;
  }

 private:
  mutable std::mutex mutex_;
  Spread total_;
};

/// Refuses the value at the `index`-th simulated cell of `box`.
[[noreturn]] inline void reject_value(const Field& field, const Cells& cells, const Box& box,
                                      std::size_t index, const std::string& cause) {
  Index culprit{};
  cells.for_each(box, [&](Index cell, std::size_t i) {
    if (i == index) culprit = cell;
  });
  bad_input("{}: the tissue's {} {}", field.name(), describe(cells.grid(), culprit), cause);
}

/// Emits a field's piece as `input`. `what` says what it holds, should a value not be finite.
inline Spread cut_finite(const Field& field, std::string_view what, const std::string& input,
                         const Block& block) {
  Values values = field.read(block.cells, block.cells.owned());
  const auto bad = std::ranges::find_if_not(values, [](double v) { return std::isfinite(v); });
  if (bad != values.end()) {
    reject_value(field, block.cells, block.cells.owned(), bad - values.begin(),
                 fmt::format("has {}, but {} must be finite", *bad, what));
  }
  Spread spread;
  for (const double value : values) spread.add(value);
  block.emit(input, Bytes::adopt(std::move(values)));
  return spread;
}

}  // namespace adhex::setup
