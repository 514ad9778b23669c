#include "fit/cell_op.hpp"

#include <algorithm>

#include "base/numerics.hpp"
#include "fit/marginal.hpp"
#include "fit/registers.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

/// Calls visit(the function), so that a loop over the cells need not choose it for each.
void with_function(Map::Function function, const auto& visit) {
  switch (function) {
    case Map::square:
      return visit([](double value) { return value * value; });
    case Map::root:
      return visit([](double value) { return std::sqrt(std::max(value, 0.0)); });
    case Map::log_size:
      return visit([](double value) { return model::log(std::max(std::abs(value), 1e-6)); });
    case Map::saturation:
      return visit([](double value) { return 1 - 1 / (1 + std::max(value, 0.0)); });
    case Map::positive:
      return visit([](double value) { return static_cast<double>(static_cast<int>(value > 0)); });
    case Map::known:
      return visit([](double value) { return std::isnan(value) ? 0.0 : 1.0; });
    case Map::share:
      break;
  }
  visit([](double value) { return std::min(std::max(value, 0.0), 1.0); });
}

class CellBlock {
 public:
  CellBlock(const Cells& cells, Registers& registers) : cells_(cells), registers_(registers) {}

  void operator()(const Combine& op) {
    std::vector<std::pair<double, const double*>> terms;
    for (const auto& [factor, name] : op.multiples) terms.emplace_back(factor, read(name).data());
    write(op.into, [&terms, constant = op.constant](std::size_t i) {
      double sum = constant;
      for (const auto& [factor, values] : terms) sum += factor * values[i];
      return sum;
    });
  }

  void operator()(const Pair& op) {
    const Values& left = read(op.left);
    const Values& right = read(op.right);
    if (op.function == Pair::quotient) {
      write(op.into, [&](std::size_t i) { return left[i] / right[i]; });
    } else if (op.function == Pair::product) {
      write(op.into, [&](std::size_t i) { return left[i] * right[i]; });
    } else {
      write(op.into, [&](std::size_t i) { return std::min(left[i], right[i]); });
    }
  }

  void operator()(const Map& op) {
    const Values& values = read(op.name);
    with_function(op.function, [&](const auto& function) {
      write(op.name, [&](std::size_t i) { return function(values[i]); });
    });
  }

  void operator()(const Scatter& op) {
    Values& signs = registers_[op.into] = Values(cells_.owned_count());
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
      signs[i] = seeded_sign(op.seed, cells_.grid().box().index(cell));
    });
  }

  void operator()(const MarkBeyond& op) {
    Values& marks = registers_[op.into] = Values(cells_.owned_count());
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t i) {
      marks[i] = op.patches.are_near(cells_.grid().position(cell)) ? 0 : 1;
    });
  }

  void operator()(const TakeLevels& op) {
    const Range range(op.unknown);
    const Values& values = read(op.unknown.targets.front());
    const Values& guess = read(guess_name(op.unknown.targets.front()));
    const bool factor = op.unknown.is_factor();
    write(op.into,
          [&](std::size_t i) { return range.level(factor ? values[i] / guess[i] : values[i]); });
  }

  void operator()(const TakeTorque& op) {
    const std::string& next = op.fibre.targets.at((op.axis + 1) % 3);
    const std::string& last = op.fibre.targets.at((op.axis + 2) % 3);
    const Values& x = read(next);
    const Values& y = read(last);
    const Values& by_x = read(model::gradient_name(next));
    const Values& by_y = read(model::gradient_name(last));
    write(op.into, [&](std::size_t i) { return x[i] * by_y[i] - y[i] * by_x[i]; });
  }

  void operator()(const Marginalise& op) {
    std::vector<const Values*> products;
    std::vector<Values*> curvatures;
    for (const std::string& name : op.products) products.push_back(&read(name));
    for (const std::string& name : op.curvatures) curvatures.push_back(&registers_.at(name));
    Marginals marginals(op.parts);
    Values mixed(products.size());
    Values own(curvatures.size());
    for (std::size_t i = 0; i < cells_.owned_count(); ++i) {
      for (std::size_t k = 0; k < mixed.size(); ++k) mixed[k] = (*products[k])[i];
      for (std::size_t k = 0; k < own.size(); ++k) own[k] = (*curvatures[k])[i];
      marginals.reduce(mixed, own);
      for (std::size_t k = 0; k < own.size(); ++k) (*curvatures[k])[i] = own[k];
    }
  }

 private:
  const Values& read(const std::string& name) const {
    const Values& values = registers_.read(name);
    ADHEX_CHECK(values.size() == cells_.owned_count());
    return values;
  }

  void write(const std::string& name, const auto& value_at) {
    Values& values = registers_[name];
    values.resize(cells_.owned_count());
    for (std::size_t i = 0; i < values.size(); ++i) values[i] = value_at(i);
  }

  const Cells& cells_;
  Registers& registers_;
};

}  // namespace

void apply(const CellOp& op, const Cells& cells, Registers& registers) {
  const FlushSubnormals flush;
  std::visit(CellBlock(cells, registers), op);
}

}  // namespace adhex::fit
