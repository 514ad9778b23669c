#include "fit/field_op.hpp"

#include <algorithm>
#include <functional>
#include <numeric>

#include "base/numerics.hpp"
#include "fit/bearings.hpp"
#include "fit/fibre.hpp"
#include "fit/memory.hpp"
#include "fit/neighbours.hpp"
#include "fit/registers.hpp"
#include "fit/regulariser.hpp"
#include "fit/signatures.hpp"
#include "fit/smoother.hpp"
#include "fit/turn.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

using Sums = std::vector<ExactSum>;
using Names = std::vector<std::string>;

Names level_names(const Unknown& unknown) {
  Names names = unknown.components();
  for (std::string& name : names) name = level_name(name);
  return names;
}

Sums over_components(const Unknown& unknown, const auto& sums_of) {
  Sums total;
  for (const std::string& name : unknown.components()) {
    const Sums sums = sums_of(name);
    total.resize(sums.size());
    for (std::size_t i = 0; i < sums.size(); ++i) total[i].add(sums[i]);
  }
  return total;
}

/// One block's ops.
class Block {
 public:
  Block(const Cells& cells, Registers& registers, Fields& padded)
      : cells_(cells), registers_(registers), padded_(padded), count_(cells.owned_count()) {}

  Sums operator()(const Drop& op) {
    for (const std::string& name : op.names) registers_.erase(name);
    return {};
  }

  Sums operator()(const Copy& op) {
    write(op.to) = read(op.from);
    return {};
  }

  Sums operator()(const Write& op) {
    registers_[op.name] = op.values;
    return {};
  }

  Sums operator()(const SumEntries& op) const {
    const Values& entries = registers_.read(op.name);
    return Sums(entries.begin(), entries.end());
  }

  Sums operator()(const Start& op) {
    for (const std::string& name : op.unknown.components()) {
      write(level_name(name)) = first_levels(op.unknown, name);
    }
    if (op.unknown.is_factor()) return (*this)(Expand{op.unknown});
    const Range range(op.unknown);
    for (const std::string& name : op.unknown.targets) {
      for (double& value : write(name) = read(guess_name(name))) value = range.nearest_value(value);
    }
    return {};
  }

  Sums operator()(const SumPlaces& /*op*/) {
    const Point& spacing = cells_.grid().spacing;
    Sums sums(SumPlaces::sums);
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t /*i*/) {
      const Point place{cell[0] * spacing[0], cell[1] * spacing[1], cell[2] * spacing[2]};
      for (int axis = 0; axis < 3; ++axis) sums[SumPlaces::x + axis].add(place[axis]);
      sums[SumPlaces::square].add(dot(place, place));
    });
    const auto count = static_cast<double>(count_);
    sums[SumPlaces::count].add(count);
    sums[SumPlaces::neighbourhood].add_product(count, neighbourhood(cells_.grid()));
    return sums;
  }

  /// One region after the other, since thousands of sums would take more memory than the block.
  PackedSums operator()(const SumRegions& op) {
    const Values& values = read(op.name);
    const Values* factors = op.times ? &read(*op.times) : nullptr;
    const auto [cells, ends] = by_region(op.regions);
    PackedSums sums;
    std::uint32_t first = 0;
    for (const std::uint32_t end : ends) {
      ExactSum sum;
      for (const std::uint32_t i : std::span(cells).subspan(first, end - first)) {
        const double term = factors == nullptr ? values[i] : values[i] * (*factors)[i];
        if (term != 0) sum.add(term);  // Most sums count a few marked cells.
      }
      sums.push_back(sum);
      sums.push_back(ExactSum(end - first));
      first = end;
    }
    return sums;
  }

  Sums operator()(const FillRegions& op) {
    const Values& labels = read(regions_name);
    Values& values = write(op.name);
    for (std::size_t i = 0; i < count_; ++i) {
      values[i] = op.values[region(labels[i], static_cast<int>(op.values.size()))];
    }
    return {};
  }

  Sums operator()(const Deviate& op) {
    std::ranges::transform(read(level_name(op.unknown.name)),
                           first_levels(op.unknown, op.unknown.name), write(solution_name).begin(),
                           std::minus());
    return {};
  }

  Sums operator()(const Expand& op) {
    if (op.unknown.is_fibre()) {
      normalise<double>(op.unknown, op.unknown.targets);
      return {};
    }
    const Range range(op.unknown);
    Values values =
        op.blurred ? first_levels(op.unknown, op.unknown.name) : read(level_name(op.unknown.name));
    if (op.blurred) add_solution_to(values);
    for (double& value : values) value = range.value(value);
    if (!op.unknown.is_factor()) {
      write(op.unknown.name) = values;
      return {};
    }
    for (const std::string& name : op.unknown.targets) {
      const Values& guess = read(guess_name(name));
      Values& target = write(name);
      for (std::size_t i = 0; i < count_; ++i) target[i] = guess[i] * values[i];
    }
    return {};
  }

  Sums operator()(const Chain& op) {
    std::vector slopes(1, Values(count_));
    add_misfit_slopes(op.unknown, slopes);
    write(solution_name) = std::move(slopes.front());
    return {};
  }

  Sums operator()(const Differentiate& op) {
    const Names components = op.unknown.components();
    const std::vector<Values> padded = take_padded(op);
    Penalty penalty = padded.empty() ? Penalty{{}, std::vector(components.size(), Values(count_))}
                                     : regularise(op.term, cells_, padded);
    if (op.blurred) {
      add_solution_to(penalty.slopes.front());
    } else {
      add_misfit_slopes(op.unknown, penalty.slopes);
    }
    for (std::size_t c = 0; c < components.size(); ++c) {
      registers_[slope_name(components[c])] = std::move(penalty.slopes[c]);
    }
    return {penalty.value};
  }

  Sums operator()(const Record& op) {
    return over_components(op.unknown, [&](const std::string& name) {
      const Values& level = read(level_name(name));
      const Values& slope = read(slope_name(name));
      Values& iterates = write(iterate_name(name, op.evaluation));
      for (std::size_t i = 0; i < count_; ++i) {
        iterates[i] = Iterate{static_cast<float>(level[i]), static_cast<float>(slope[i])}.pack();
      }
      return compare(Range(op.unknown), read(iterate_name(name, op.previous)), iterates);
    });
  }

  Sums operator()(const Products& op) {
    return over_components(op.unknown,
                           [&](const std::string& name) { return products(op, name, registers_); });
  }

  Sums operator()(const Move& op) {
    for (const std::string& name : op.unknown.components()) {
      move_levels(op, name, registers_, write(level_name(name)));
    }
    if (op.unknown.is_fibre()) normalise<float>(op.unknown, level_names(op.unknown));
    return {};
  }

  Sums operator()(const Pose& op) {
    pose(op, registers_);
    return {};
  }

  Sums operator()(const Stiffen& op) {
    const std::vector<Values> padded = take_padded(op);
    set_links(regularise(op.term, cells_, padded).stiffness,
              std::span(padded).first(op.unknown.is_fibre() ? 3 : 0), cells_, registers_);
    return {};
  }

  Sums operator()(const Blur& /*op*/) const {
    ADHEX_CHECK(false);
    return {};
  }

  Sums operator()(const Subtract& op) {
    Values& solution = registers_.at(solution_name);
    std::ranges::transform(registers_.read(op.from), solution, solution.begin(),
                           [&](double whole, double part) { return whole - op.share * part; });
    return {};
  }

  Sums operator()(const Sweep& op) {
    sweep(op, padded_.at(solution_name), registers_);
    return {};
  }

  Sums operator()(const StepProducts& op) {
    return over_components(
        op.unknown, [&](const std::string& name) { return step_products(op, name, registers_); });
  }

  Sums operator()(const SumTorque& op) { return sum_torque(op, registers_); }

  Sums operator()(const Rotate& op) {
    rotate(op, registers_);
    return {};
  }

  Sums operator()(const CountCrossed& op) { return {ExactSum(count_crossed(op, registers_))}; }

  Sums operator()(const TurnLevels& op) {
    turn_levels(op, cells_.grid(), registers_);
    return {};
  }

  Sums operator()(const TurnTargets& op) {
    turn_targets(op.of, cells_.grid(), registers_);
    return {};
  }

  Sums operator()(const Displace& op) {
    const Range range(op.unknown);
    Values levels = first_levels(op.unknown, op.unknown.name);
    const Values& changes = read(op.by);
    for (std::size_t i = 0; i < count_; ++i)
      levels[i] = range.nearest_level(levels[i] + changes[i]);
    registers_[level_name(op.unknown.name)] = std::move(levels);
    registers_.erase(op.by);
    return {};
  }

  Sums operator()(const Appraise& op) {
    if (op.unknown.is_fibre()) return {regularise(op.term, cells_, take_padded(op)).value, {}};
    const auto on_bound = std::ranges::count_if(
        read(level_name(op.unknown.name)), std::bind_front(&Range::on_bound, Range(op.unknown)));
    return {regularise(op.term, cells_, take_padded(op)).value,
            ExactSum(static_cast<double>(on_bound))};
  }

  Sums operator()(const AddSignatures& op) {
    add_signatures(op, padded_.at(op.times), cells_, registers_);
    return {};
  }

  PackedSums operator()(const SumBearings& op) const {
    return sum_bearings(op, padded_.at(op.times), cells_, registers_);
  }

  Sums operator()(const RegressOnBearings& op) const {
    return regress_on_bearings(op, padded_.at(op.times), cells_, registers_);
  }

  Sums operator()(const SquareLeadSlopes& op) {
    Values& squares = write(op.into);
    if (op.field) {
      for_each_slope(padded_.at(*op.field), cells_, [&](Index, std::size_t i, const Point& slope) {
        squares[i] = dot(slope, slope);
      });
      return {};
    }
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
      const double square =
          squared_gap(cells_.grid().position(cell), op.position) + op.radius * op.radius;
      squares[i] = 1 / (square * square);
    });
    return {};
  }

  Sums operator()(const TakeSlopes& op) {
    registers_[op.into] = slopes_along(op.axis, cells_.owned(), padded_.at(op.name), cells_);
    return {};
  }

  Sums operator()(const ListKnown& op) const {
    const Values& table = registers_.read(op.name);
    Sums sums(op.word_of(op.rows, 0));
    for (std::size_t i = 0; i < table.size(); ++i) {
      if (std::isnan(table[i])) continue;
      const auto column = static_cast<int>(i % op.columns);
      sums.at(op.word_of(static_cast<int>(i / op.columns), column))
          .add(1U << column % ListKnown::word_bits);
    }
    return sums;
  }

  Sums operator()(const ShiftLevels& op) {
    const Range range(op.unknown);
    for (double& level : registers_.at(level_name(op.unknown.name)))
      level = range.nearest_level(level + op.by);
    return {};
  }

  Sums operator()(const KeepWithin& op) {
    Values& values = write(op.name);
    const auto& times = read(op.times);
    for (std::size_t i = 0; i < count_; ++i) {
      const auto passed = std::ranges::upper_bound(op.spans, times[i]) - op.spans.begin();
      if (!std::isnan(times[i]) && passed % 2 == 0) values[i] = 0;
    }
    return {};
  }

 private:
  /// The cells in the order of their regions, and where each region's end. No regions are one.
  std::array<std::vector<std::uint32_t>, 2> by_region(int regions) const {
    std::vector<std::uint32_t> cells(count_);
    if (regions <= 0) {
      std::iota(cells.begin(), cells.end(), 0);
      return {std::move(cells), {static_cast<std::uint32_t>(count_)}};
    }
    const Values& labels = read(regions_name);
    std::vector<std::uint32_t> next(regions);
    for (const double label : labels) ++next[region(label, regions)];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), 0U);
    for (std::uint32_t i = 0; i < count_; ++i) cells[next[region(labels[i], regions)]++] = i;
    return {std::move(cells), std::move(next)};
  }

  /// A component's levels at the start of the fit.
  Values first_levels(const Unknown& unknown, const std::string& component) const {
    const Range range(unknown);
    const bool factor = unknown.is_factor();
    const Values& guess = read(guess_name(factor ? unknown.targets.front() : component));
    Values levels = factor && registers_.contains(continued_name) ? read(continued_name) : guess;
    for (std::size_t i = 0; i < count_; ++i) {
      const double value = factor ? levels[i] / guess[i] : range.nearest_value(guess[i]);
      levels[i] = range.nearest_level(range.level(value));
    }
    return levels;
  }

  void add_solution_to(Values& values) const {
    std::ranges::transform(values, read(solution_name), values.begin(), std::plus());
  }

  void add_misfit_slopes(const Unknown& unknown, std::vector<Values>& by_component) const {
    const Range range(unknown);
    for (std::size_t t = 0; t < unknown.targets.size(); ++t) {
      const Values& target = read(unknown.targets[t]);
      const Values& gradient = read(model::gradient_name(unknown.targets[t]));
      Values& slopes = by_component[unknown.is_fibre() ? t : 0];
      for (std::size_t i = 0; i < count_; ++i) slopes[i] += gradient[i] * range.rate(target[i]);
    }
  }

  /// Writes the unit fibres of the levels to three registers, rounded to a Number.
  template <class Number>
  void normalise(const Unknown& fibre, const Names& to) {
    const Names from = level_names(fibre);
    const std::array levels{read(from[0]).data(), read(from[1]).data(), read(from[2]).data()};
    const std::array parts{write(to[0]).data(), write(to[1]).data(), write(to[2]).data()};
    for (std::size_t i = 0; i < count_; ++i) {
      const Point f = normalised({levels[0][i], levels[1][i], levels[2][i]});
      for (int c = 0; c < 3; ++c) parts[c][i] = static_cast<Number>(f[c]);
    }
  }

  std::vector<Values> take_padded(const FieldOp& op) {
    std::vector<Values> padded;
    for (const std::string& name : reads_ghosts_of(op))
      padded.push_back(std::move(padded_.at(name)));
    return padded;
  }

  const Values& read(const std::string& name) const {
    const Values& values = registers_.read(name);
    if (values.size() != count_) bad_input("the field \"{}\" does not fit its block", name);
    return values;
  }

  Values& write(const std::string& name) {
    Values& values = registers_[name];
    values.resize(count_);
    return values;
  }

  static std::size_t region(double label, int regions) {
    if (!(label >= 0 && label < regions)) bad_input("the fit has no region {}", label);
    return static_cast<std::size_t>(label);
  }

  const Cells& cells_;
  Registers& registers_;
  Fields& padded_;
  std::size_t count_;
};

}  // namespace

std::vector<std::string> reads_ghosts_of(const FieldOp& op) {
  if (std::holds_alternative<Sweep>(op)) return {solution_name};
  if (const auto* signatures = std::get_if<AddSignatures>(&op)) return {signatures->times};
  if (const auto* bearings = std::get_if<SumBearings>(&op)) return {bearings->times};
  if (const auto* regression = std::get_if<RegressOnBearings>(&op)) return {regression->times};
  if (const auto* lead = std::get_if<SquareLeadSlopes>(&op); lead != nullptr && lead->field)
    return {*lead->field};
  if (const auto* slopes = std::get_if<TakeSlopes>(&op)) return {slopes->name};
  if (const auto* stiffen = std::get_if<Stiffen>(&op)) return level_names(stiffen->unknown);
  const auto regularised = [](const Unknown& unknown) {
    return unknown.is_fibre() ? unknown.targets : level_names(unknown);
  };
  if (const auto* appraise = std::get_if<Appraise>(&op)) return regularised(appraise->unknown);
  const auto* differentiate = std::get_if<Differentiate>(&op);
  if (differentiate == nullptr || differentiate->term.cell_weight <= 0) return {};
  return regularised(differentiate->unknown);
}

PackedSums apply(const FieldOp& op, const Cells& cells, Registers& registers, Fields padded) {
  const FlushSubnormals flush;
  Block block(cells, registers, padded);
  return std::visit([&](const auto& known) { return PackedSums(block(known)); }, op);
}

}  // namespace adhex::fit
