#include "fit/memory.hpp"

#include <cmath>
#include <cstring>

#include "fit/smoother.hpp"

namespace adhex::fit {
namespace {

/// Cells are taken this many at a time, so that all their pairs stay in the cache.
constexpr std::size_t chunk = 128;
using Row = std::array<double, chunk>;

/// In a fixed order, which a compiler may vectorise without changing a bit.
double row_dot(const Row& a, const Row& b) {
  constexpr std::size_t lanes = 8;
  std::array<double, lanes> sum{};
  for (std::size_t i = 0; i < chunk; i += lanes) {
#pragma GCC unroll 8
    for (std::size_t lane = 0; lane < lanes; ++lane) sum[lane] += a[i + lane] * b[i + lane];
  }
  return ((sum[0] + sum[1]) + (sum[2] + sum[3])) + ((sum[4] + sum[5]) + (sum[6] + sum[7]));
}

Row times(Row a, const Row& b) {
  for (std::size_t i = 0; i < chunk; ++i) a[i] *= b[i];
  return a;
}

Row combination(const Values& factors, const std::vector<Row>& rows) {
  Row sum{};
  for (std::size_t k = 0; k < factors.size(); ++k) {
    const double factor = factors[k];
    for (std::size_t i = 0; i < chunk; ++i) sum[i] += factor * rows[k][i];
  }
  return sum;
}

/// Beyond the block's last cell it is zero.
Row chunk_of(const Values& values, std::size_t first) {
  Row row{};
  std::copy_n(&values[first], std::min(chunk, values.size() - first), row.begin());
  return row;
}

/// The Iterates of one chunk. Beyond the block's last cell they are zero.
struct Iterates {
  Row level;
  Row slope;

  Iterates(const Values& packed, std::size_t first) {
    std::array<Iterate, chunk> iterates{};
    std::memcpy(iterates.data(), &packed[first],
                std::min(chunk, packed.size() - first) * sizeof(Iterate));
    for (std::size_t i = 0; i < chunk; ++i) {
      level[i] = iterates[i].level;
      slope[i] = iterates[i].slope;
    }
  }

  /// 0 where a bound holds the cell, and otherwise 1.
  Row freedom(const Range& range) const {
    Row free;
    for (std::size_t i = 0; i < chunk; ++i) {
      free[i] = range.holds({static_cast<float>(level[i]), static_cast<float>(slope[i])}) ? 0 : 1;
    }
    return free;
  }
};

Row change(const Row& earlier, Row later) {
  for (std::size_t i = 0; i < chunk; ++i) later[i] -= earlier[i];
  return later;
}

void write_free_change(const Row& earlier, const Row& later, const Row& free,
                       double* __restrict changes) {
  for (std::size_t i = 0; i < chunk; ++i) changes[i] = (later[i] - earlier[i]) * free[i];
}

/// A Memory's vectors, for one chunk after another. They are zero where a bound holds a cell.
class Pairs {
 public:
  std::vector<Row> s;
  std::vector<Row> y;  ///< The last is the newest slope.
  Row diagonal{};
  Row level{};
  Row free{};

  Pairs(const Range& range, const std::string& component, const Memory& memory,
        const Registers& registers)
      : s(memory.weights.size()), y(memory.evaluations.size()), range_(range), memory_(memory) {
    ADHEX_CHECK(y.size() == s.size() + 1);
    for (const int evaluation : memory.evaluations) {
      packed_.push_back(&registers.read(iterate_name(component, evaluation)));
    }
  }

  std::size_t cells() const { return packed_.back()->size(); }

  void load(std::size_t first) {
    Iterates later(*packed_.back(), first);
    free = later.freedom(range_);
    level = later.level;
    y.back() = times(later.slope, free);
    for (std::size_t k = s.size(); k-- > 0;) {
      const Iterates earlier(*packed_[k], first);
      write_free_change(earlier.level, later.level, free, s[k].data());
      write_free_change(earlier.slope, later.slope, free, y[k].data());
      later = earlier;
    }
    const Row s_size = weighted_squares(s, memory_.s_floor);
    const Row y_size = weighted_squares(y, memory_.y_floor);
    for (std::size_t i = 0; i < chunk; ++i) diagonal[i] = std::sqrt(s_size[i] / y_size[i]);
  }

 private:
  Row weighted_squares(const std::vector<Row>& rows, double floor) const {
    Row sum;
    sum.fill(floor);
    for (std::size_t k = 0; k < s.size(); ++k) {
      const double weight = memory_.weights[k];
      for (std::size_t i = 0; i < chunk; ++i) sum[i] += weight * rows[k][i] * rows[k][i];
    }
    return sum;
  }

  Range range_;
  const Memory& memory_;
  std::vector<const Values*> packed_;
};

}  // namespace

std::vector<ExactSum> compare(const Range& range, const Values& earlier, const Values& later) {
  std::vector<ExactSum> sums(Record::sums);
  for (std::size_t first = 0; first < later.size(); first += chunk) {
    const Iterates from(earlier, first);
    const Iterates to(later, first);
    const Row s = change(from.level, to.level);
    const Row y = change(from.slope, to.slope);
    sums[Record::sg].add(row_dot(s, to.slope));
    sums[Record::sy].add(row_dot(s, y));
    sums[Record::ss].add(row_dot(s, s));
    sums[Record::yy].add(row_dot(y, y));
    sums[Record::free_gg].add(row_dot(times(to.slope, to.freedom(range)), to.slope));
    Row ones{};
    Row on_bound{};
    for (std::size_t i = 0; i < std::min(chunk, later.size() - first); ++i) {
      ones[i] = 1;
      on_bound[i] = range.on_bound(to.level[i]) ? 1 : 0;
    }
    sums[Record::level].add(row_dot(ones, to.level));
    sums[Record::slope].add(row_dot(ones, to.slope));
    sums[Record::on_bound].add(row_dot(ones, on_bound));
  }
  return sums;
}

std::vector<ExactSum> products(const Products& op, const std::string& component,
                               const Registers& registers) {
  Pairs pairs(Range(op.unknown), component, op.memory, registers);
  const std::size_t rows = pairs.y.size();
  std::vector<ExactSum> sums(rows * (rows + 1) - 1);
  for (std::size_t first = 0; first < pairs.cells(); first += chunk) {
    pairs.load(first);
    auto sum = sums.begin();
    const auto add_row = [&](const Row& left, std::size_t i) {
      for (std::size_t j = i; j < rows; ++j) (sum++)->add(row_dot(left, pairs.y[j]));
    };
    for (std::size_t i = 0; i + 1 < rows; ++i) add_row(pairs.s[i], i);
    for (std::size_t i = 0; i < rows; ++i) add_row(times(pairs.y[i], pairs.diagonal), i);
  }
  return sums;
}

void pose(const Pose& op, Registers& registers) {
  Pairs pairs(Range(op.unknown), op.component, op.memory, registers);
  Values& source = registers[source_name] = Values(pairs.cells());
  Values& mass = registers[mass_name] = Values(pairs.cells());
  registers[solution_name] = Values(pairs.cells());
  for (std::size_t first = 0; first < pairs.cells(); first += chunk) {
    pairs.load(first);
    const Row along_y = combination(op.by_y, pairs.y);
    for (std::size_t i = 0; i < std::min(chunk, pairs.cells() - first); ++i) {
      source[first + i] = along_y[i];
      mass[first + i] = pairs.free[i] == 0 ? INFINITY : op.mass / pairs.diagonal[i];
    }
  }
}

std::vector<ExactSum> step_products(const StepProducts& op, const std::string& component,
                                    const Registers& registers) {
  Pairs pairs(Range(op.unknown), component, op.memory, registers);
  const Values& steps = registers.read(step_name(component, op.step));
  std::vector<ExactSum> sums(pairs.y.size());
  for (std::size_t first = 0; first < pairs.cells(); first += chunk) {
    pairs.load(first);
    const Row step = chunk_of(steps, first);
    for (std::size_t k = 0; k < sums.size(); ++k) sums[k].add(row_dot(pairs.y[k], step));
  }
  return sums;
}

void move_levels(const Move& op, const std::string& component, const Registers& registers,
                 Values& levels) {
  const Range range(op.unknown);
  const double longest = range.longest_move();
  const double lift = op.unknown.lift() * op.direction.lift + op.shift;
  const Values* steps = op.step ? &registers.read(step_name(component, *op.step)) : nullptr;
  Pairs pairs(range, component, op.memory, registers);
  for (std::size_t first = 0; first < pairs.cells(); first += chunk) {
    pairs.load(first);
    const Row along_s = combination(op.direction.by_s, pairs.s);
    const Row along_y = steps != nullptr
                            ? chunk_of(*steps, first)
                            : times(combination(op.direction.by_y, pairs.y), pairs.diagonal);
    for (std::size_t i = 0; i < std::min(chunk, pairs.cells() - first); ++i) {
      const double move = std::clamp(along_s[i] + along_y[i], -longest, longest);
      levels[first + i] = range.nearest_level(pairs.level[i] + op.length * (move + lift));
    }
  }
}

}  // namespace adhex::fit
