#include "sweep/gradient_parts.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

#include "base/planted.hpp"
#include "halo/lattice.hpp"
#include "sweep/field_codec.hpp"
#include "sweep/saves.hpp"

namespace adhex::sweep {
namespace {

Strides strides_of(const model::Problem& problem, const Cells& cells) {
  return problem.sleeps ? Strides() : Strides::of(cells.padded());
}

/// The order of its terms is fixed.
double root_mean_square(std::span<const double> values) {
  std::array<double, halo::lane_count> sums{};
  std::size_t i = 0;
  for (; i + sums.size() <= values.size(); i += sums.size()) {
    for (std::size_t lane = 0; lane < sums.size(); ++lane)
      sums[lane] += values[i + lane] * values[i + lane];
  }
  for (; i < values.size(); ++i) sums[0] += values[i] * values[i];
  return std::sqrt(std::accumulate(sums.begin(), sums.end(), 0.0) /
                   static_cast<double>(values.size()));
}

/// Most runs are a tile's row, which needs no call of the library.
void copy_run(const double* from, std::size_t count, double* to) {
  constexpr std::size_t row = band::tile_side;
  count == row ? std::memcpy(to, from, row * sizeof *to)
               : std::memcpy(to, from, count * sizeof *to);
}

std::uint64_t bytes_of(const GradientParts::Change& change) {
  std::uint64_t bytes = 0;
  for (const auto& [name, coded] : change.coded) bytes += coded.size();
  return bytes;
}

}  // namespace

const halo::Route& GradientParts::route() {
  const auto layout = [this](Index cell) { return cells_.padded_index(cell); };
  if (route_) return *route_;
  route_.emplace(cells_, cells_.padded(), layout, problem_.sleeps);
  route_tables_.add(route_->runs());
  route_tables_.add(route_->parts());
  route_tables_.parity = route_tables_.actual_parity();
  if (planted("flip-in-the-gradients-route"))
    const_cast<halo::Route::Runs&>(route_->parts().front()).key ^= 1;
  return *route_;
}

halo::Selection GradientParts::tiles_of(int first, int end) const {
  return band_.awake_in(first * problem_.round_steps, end * problem_.round_steps);
}

void GradientParts::for_each_run(const halo::Selection& tiles, const auto& visit) {
  const halo::Route& all = route();
  std::size_t place = 0;
  for (const halo::Route::Runs& part : all.parts()) {
    if (!tiles.has(part.tile)) continue;
    for (const halo::Route::Run& run : all.runs(part)) {
      visit(part.offset + run.offset, place, run.count);
      place += run.count;
    }
  }
  route_tables_.check();
}

void GradientParts::begin_beat() {
  restart_chain();
  chain_bytes_ = 0;
}

void GradientParts::restart_chain() {
  base_.clear();
  base_parity_ = 0;
  base_round_ = problem_.rounds();
}

GradientParts::Change GradientParts::extend_chain(const Fields& gradient, int round,
                                                  std::uint64_t longest) {
  if (chain_bytes_ >= longest * gradient.size() * cells_.padded_count() * sizeof(double)) return {};
  Change change = code(gradient, round, true);
  base_round_ = change.round;
  chain_bytes_ += bytes_of(change);
  return change;
}

/// Between two folds the gradient is still that of the last.
GradientParts::Change GradientParts::code(const Fields& gradient, int round, bool extends_chain) {
  const int fold = (round + schedule::fold_rounds - 1) / schedule::fold_rounds;
  Change change{std::min(fold * schedule::fold_rounds, problem_.rounds()), base_round_};
  if (change.round == change.since) return change;
  if (planted("save-forgets-tiles")) change.since = change.round + 1;
  const halo::Selection tiles = tiles_of(change.round, change.since);
  const std::size_t size = route().size(tiles);
  const std::size_t guessed = base_.empty() ? 0 : size;
  const auto [room, start] = Bytes::allocate<double>(size + guessed);
  const std::span values(start, size);
  const std::span guesses(start + size, guessed);
  for (const auto& [name, field] : gradient) {
    if (extends_chain) base_[name].resize(field.size());
    double* base = base_.empty() ? nullptr : base_.at(name).data();
    if (guessed > 0) plant_flip("flip-in-the-gradients-base", base_.at(name));
    const double* now = field.data();
    for_each_run(tiles, [&](std::size_t offset, std::size_t place, std::size_t count) {
      copy_run(now + offset, count, &values[place]);
      if (guessed > 0) copy_run(base + offset, count, &guesses[place]);
      if (extends_chain) copy_run(now + offset, count, base + offset);
    });
    // The base has taken the values in place of the guesses, or of zeros.
    if (extends_chain) base_parity_ ^= parity_of(std::as_bytes(std::span(start, size + guessed)));
    change.coded[name] = encode_field(values, strides_of(problem_, cells_), guesses);
  }
  guarded().check();
  return change;
}

void GradientParts::apply(const Change& change, Fields& gradient) {
  if (change.coded.empty()) return;
  const halo::Selection tiles = tiles_of(change.round, change.since);
  Values values(route().size(tiles));
  const auto guesses =
      std::span(values).first(change.since < problem_.rounds() ? values.size() : 0);
  for (const auto& [name, bytes] : change.coded) {
    double* field = gradient.at(name).data();
    for_each_run(tiles, [&](std::size_t offset, std::size_t place, std::size_t count) {
      copy_run(field + offset, count, &values[place]);
    });
    decode_field(bytes, values, strides_of(problem_, cells_), guesses);
    for_each_run(tiles, [&](std::size_t offset, std::size_t place, std::size_t count) {
      copy_run(&values[place], count, field + offset);
    });
  }
}

void GradientParts::restore(std::span<const Change> chain, const Change& rest, Fields& gradient) {
  begin_beat();
  for (const Change& change : chain) {
    apply(change, gradient);
    if (!change.coded.empty()) base_round_ = change.round;
    chain_bytes_ += bytes_of(change);
  }
  if (base_round_ < problem_.rounds()) base_ = gradient;
  base_parity_ = guarded().actual_parity();
  apply(rest, gradient);
}

/// Values too large to be rounded by the shift are multiples of the grain already.
Parity GradientParts::round_off(Fields& gradient, int round) {
  constexpr int bits = 50;
  const halo::Selection tiles =
      tiles_of(round, std::min(round + schedule::fold_rounds, problem_.rounds()));
  Parity changes = 0;
  for (auto& [name, field] : gradient) {
    const double size = root_mean_square(field);
    if (!std::isnormal(size) || std::abs(std::ilogb(size)) > halo::Lattice::widest_exponent - bits)
      continue;
    const double large = halo::power_of_two(std::ilogb(size) - bits + 52);
    double* const cells = field.data();
    for_each_run(tiles, [&](std::size_t offset, std::size_t /*place*/, std::size_t count) {
      Parity of_run = 0;
      for (double& value : std::span(cells + offset, count)) {
        const double shift = std::abs(value) < large ? std::copysign(large, value) : 0;
        replace(value, (value + shift) - shift, of_run);
      }
      changes ^= of_run;
    });
  }
  return changes;
}

model::Guarded GradientParts::guarded() const {
  model::Guarded base{"saved gradient", base_parity_};
  for (const auto& [name, values] : base_) base.add(values);
  return base;
}

std::uint64_t GradientParts::hash(const Fields& gradient) {
  std::uint64_t hash = 0;
  std::uint64_t key = 1;
  for (const auto& [name, field] : gradient) {
    for (const double value : field) {
      const auto bits = std::bit_cast<std::uint64_t>(value + 0.0);
      hash += (bits ^ bits >> 32) * (key += 2);
    }
  }
  return hash;
}

}  // namespace adhex::sweep
