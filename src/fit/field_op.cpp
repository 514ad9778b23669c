#include "fit/field_op.hpp"

#include "base/numerics.hpp"
#include "fit/memory.hpp"
#include "fit/registers.hpp"
#include "fit/regulariser.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

using Sums = std::vector<ExactSum>;

/// One block's ops.
class Block {
 public:
  Block(const Cells& cells, Fields& registers, const Values& padded)
      : cells_(cells), registers_(registers), padded_(padded), count_(cells.owned_count()) {}

  Sums operator()(const Drop& op) {
    for (const std::string& name : op.names) registers_.erase(name);
    return {};
  }

  Sums operator()(const Copy& op) {
    write(op.to) = read(op.from);
    return {};
  }

  Sums operator()(const Start& op) {
    const Range range(op.unknown);
    Values& level = write(level_name(op.unknown));
    if (op.unknown.is_factor()) {
      const Values& guess = read(guess_name(op.unknown.targets.front()));
      const Values& start = registers_.contains(continued_name) ? read(continued_name) : guess;
      for (std::size_t i = 0; i < count_; ++i) {
        level[i] = range.nearest_level(model::log(start[i] / guess[i]));
      }
      return (*this)(Expand{op.unknown});
    }
    const Values& guess = read(guess_name(op.unknown.name));
    Values& target = write(op.unknown.name);
    for (std::size_t i = 0; i < count_; ++i) {
      target[i] = range.nearest_value(guess[i]);
      level[i] = range.nearest_level(model::log(target[i]));
    }
    return {};
  }

  Sums operator()(const SumRegions& op) {
    const Values& values = read(op.name);
    const Values* labels = op.regions > 0 ? &read(regions_name) : nullptr;
    Sums sums(2 * static_cast<std::size_t>(std::max(op.regions, 1)));
    for (std::size_t i = 0; i < count_; ++i) {
      const std::size_t r = labels == nullptr ? 0 : region((*labels)[i], op.regions);
      sums[2 * r].add(values[i]);
      sums[2 * r + 1].add(1.0);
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

  Sums operator()(const Expand& op) {
    const Range range(op.unknown);
    Values values = read(level_name(op.unknown));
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

  Sums operator()(const Differentiate& op) {
    Penalty penalty{ExactSum{}, Values(count_)};
    if (op.cell_weight > 0) penalty = regularise(op.regulariser, op.cell_weight, cells_, padded_);
    for (const std::string& name : op.unknown.targets) {
      const Values& target = read(name);
      const Values& gradient = read(model::gradient_name(name));
      for (std::size_t i = 0; i < count_; ++i) penalty.slopes[i] += gradient[i] * target[i];
    }
    registers_[slope_name(op.unknown)] = std::move(penalty.slopes);
    return {penalty.value};
  }

  Sums operator()(const Record& op) {
    const Values& level = read(level_name(op.unknown));
    const Values& slope = read(slope_name(op.unknown));
    Values& iterates = write(iterate_name(op.unknown, op.evaluation));
    for (std::size_t i = 0; i < count_; ++i) {
      iterates[i] = Iterate{static_cast<float>(level[i]), static_cast<float>(slope[i])}.pack();
    }
    return compare(Range(op.unknown), read(iterate_name(op.unknown, op.previous)), iterates);
  }

  Sums operator()(const Products& op) { return products(op, registers_); }

  Sums operator()(const Move& op) {
    move_levels(op, registers_, write(level_name(op.unknown)));
    return {};
  }

 private:
  const Values& read(const std::string& name) const {
    const Values& values = read_register(registers_, name);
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
  Fields& registers_;
  const Values& padded_;
  std::size_t count_;
};

}  // namespace

std::optional<std::string> reads_ghosts_of(const FieldOp& op) {
  const auto* differentiate = std::get_if<Differentiate>(&op);
  if (differentiate == nullptr || differentiate->cell_weight <= 0) return std::nullopt;
  return level_name(differentiate->unknown);
}

std::vector<ExactSum> apply(const FieldOp& op, const Cells& cells, Fields& registers,
                            const Values& padded) {
  const FlushSubnormals flush;
  return std::visit(Block(cells, registers, padded), op);
}

}  // namespace adhex::fit
