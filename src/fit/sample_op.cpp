#include "fit/sample_op.hpp"

#include <algorithm>
#include <cmath>

#include "base/numerics.hpp"
#include "fit/error_bars.hpp"
#include "fit/register_file.hpp"

namespace adhex::fit {
namespace {

/// Of the interval's half width. The fit itself may be right where its samples all lie to one side.
constexpr double room_round_own = 1.0 / 3;

enum Moment : std::uint8_t { sum, squares, missing, moments };

class SampleBlock {
 public:
  SampleBlock(const Cells& cells, Registers& registers) : cells_(cells), registers_(registers) {}

  void operator()(const Vary& op) {
    const auto read = std::bind_front(&Registers::read, &registers_);
    for (auto& [name, values] : varied(op.changes, op.skew, op.number, cells_.grid(), read))
      registers_[varied_name(name)] = std::move(values);
  }

  void operator()(const Twist& op) {
    const Values& by = registers_.read(op.by);
    std::vector<Point> fibres = vectors_in(op.fibre.targets);
    for (std::size_t i = 0; i < fibres.size(); ++i)
      fibres[i] = turned(fibres[i], {by[i] * op.axis[0], by[i] * op.axis[1], by[i] * op.axis[2]});
    write(fibres, op.fibre.targets);
  }

  void operator()(const TakeTurns& op) {
    std::vector<Point> turns = vectors_in(op.from);
    std::ranges::transform(turns, vectors_in(op.fibre.targets), turns.begin(), turn_between);
    write(turns, op.into);
  }

  void operator()(const AddMoments& op) {
    const Values& values = registers_.read(op.output);
    std::array<Values, moments> sums = take_moments(op, values.size());
    for (std::size_t i = 0; i < values.size(); ++i) {
      const double value = std::isnan(values[i]) ? op.end : values[i];
      sums[sum][i] += value;
      sums[squares][i] += value * value;
      sums[missing][i] += std::isnan(values[i]) ? 1 : 0;
    }
    const std::vector<std::string> names = moment_names(op.output, op.samples + 1);
    for (std::size_t k = 0; k < moments; ++k) registers_[names[k]] = std::move(sums.at(k));
  }

  void operator()(const TakeInterval& op) {
    const Values& own = registers_.read(op.of.output);
    const std::array<Values, moments> sums = take_moments(op.of, own.size());
    const double count = op.of.samples;
    const double quantile = normal_quantile * widening_for(count - 1) * std::sqrt(1 + 1 / count);
    Values low(own.size(), NAN);
    Values high = low;
    Values means = low;
    for (std::size_t i = 0; i < own.size(); ++i) {
      const bool is_late = std::isnan(own[i]);
      if (is_late && sums[missing][i] == count) continue;
      const double mean = sums[sum][i] / count;
      if (sums[missing][i] == 0) means[i] = mean;
      const double variance = (sums[squares][i] - mean * sums[sum][i]) / (count - 1);
      const double half = quantile * std::sqrt(std::max(variance, 0.0));
      low[i] = std::min(mean - half, is_late ? op.of.end : own[i] - room_round_own * half);
      if (op.of_times) low[i] = std::max(low[i], 0.0);
      if (!is_late && sums[missing][i] == 0)
        high[i] = std::max(mean + half, own[i] + room_round_own * half);
    }
    registers_[mean_name(op.of.output)] = std::move(means);
    registers_[low_name(op.of.output)] = std::move(low);
    registers_[high_name(op.of.output)] = std::move(high);
  }

 private:
  std::array<Values, moments> take_moments(const AddMoments& op, std::size_t size) {
    const std::vector<std::string> names = moment_names(op.output, op.samples);
    std::array<Values, moments> sums;
    for (std::size_t k = 0; k < moments; ++k) {
      sums.at(k) = op.samples > 0 ? registers_.read(names[k]) : Values(size);
      ADHEX_CHECK(sums.at(k).size() == size);
      registers_.erase(names[k]);
    }
    return sums;
  }

  std::vector<Point> vectors_in(const std::vector<std::string>& names) const {
    std::vector<Point> vectors(cells_.owned_count());
    for (int axis = 0; axis < 3; ++axis) {
      const Values& part = registers_.read(names.at(axis));
      for (std::size_t i = 0; i < vectors.size(); ++i) vectors[i][axis] = part[i];
    }
    return vectors;
  }

  void write(const std::vector<Point>& vectors, const std::vector<std::string>& names) {
    for (int axis = 0; axis < 3; ++axis) {
      Values& part = registers_[names.at(axis)] = Values(vectors.size());
      for (std::size_t i = 0; i < vectors.size(); ++i) part[i] = vectors[i][axis];
    }
  }

  const Cells& cells_;
  Registers& registers_;
};

}  // namespace

std::vector<std::string> moment_names(const std::string& output, int samples) {
  std::vector<std::string> names;
  for (const char* moment : {"sum", "squares", "missing"})
    names.push_back(fmt::format("moment.{}.{}.{}", moment, output, samples));
  return names;
}

void apply(const SampleOp& op, const Cells& cells, Registers& registers) {
  const FlushSubnormals flush;
  std::visit(SampleBlock(cells, registers), op);
}

}  // namespace adhex::fit
