#include "fit/trust.hpp"

#include <algorithm>
#include <cmath>

#include "fit/marginal.hpp"
#include "fit/smoother.hpp"
#include "fit/sweeps.hpp"

namespace adhex::fit {
namespace {

// The figures behind these are in journal/trust.md.

/// The change of a patch's level that is to show.
constexpr double contrast = 0.5;
/// A patch is at least this share of the tissue's radius.
constexpr double patch_share = 0.125;
/// What a recorded point within reach counts for. A cell has one at most, or a dense map would
/// reach far beyond its edge.
constexpr double point_worth = 2;

// Those behind these are in journal/earned-trust.md.

/// mm: the deviation over which an electrogram places a front, and the points that it is worth.
constexpr double hearing = 2;
constexpr double electrode_worth = 3;
/// The points within reach that a beat's electrodes must be worth before they place anything. All
/// of an ECG's are worth less: see journal/faint-nearness.md.
constexpr double faint_points = 0.1;
/// mm: that over which neighbours repolarise together.
constexpr double coupling = 2;
/// ms^2: the variance of the activation times of a region that sets half of its own duration.
constexpr double coupling_variance = 100;

constexpr int most_probes = 8;

int paid_for(int gradients) { return std::min(gradients / 8, most_probes); }

double widest_spacing(const Grid& grid) {
  double widest = 0;
  for (int axis = 0; axis < 3; ++axis) {
    if (!grid.thin(axis)) widest = std::max(widest, grid.spacing[axis]);
  }
  return widest;
}

/// Holds one part's blurred slopes until a probe's products are made.
std::string part_name(const Unknown& unknown, int part) {
  return fmt::format("trust.slopes.{}.{}", unknown.name, part);
}

/// As Trust::squares_name(), for the part of the slopes that is sharper than the coupling.
std::string sharp_squares_name(const Unknown& unknown, int probes) {
  return fmt::format("trust.sharp.{}.{}", unknown.name, probes);
}

int parts_of(const Unknown& unknown) { return static_cast<int>(unknown.components().size()); }

std::vector<std::string> part_names(const Settings& settings) {
  std::vector<std::string> names;
  for (const Unknown& unknown : settings.unknowns) {
    for (int part = 0; part < parts_of(unknown); ++part) names.push_back(part_name(unknown, part));
  }
  return names;
}

/// On their squares after so many probes, and their own products.
Marginalise marginalising(const std::vector<Unknown>& unknowns, int probes) {
  Marginalise op{.products = Trust::own_product_names(unknowns)};
  for (const Unknown& unknown : unknowns) {
    op.curvatures.push_back(Trust::squares_name(unknown, probes));
    op.parts.push_back(parts_of(unknown));
  }
  return op;
}

}  // namespace

// A front's speed and the reach of the coupling both go as the conductivity's root.
double squared_effect(Phase phase, double variance) {
  if (phase == Phase::front) return variance / 4;
  constexpr double usual_duration = 200;  // ms
  const double effect = usual_duration * variance / (variance + coupling_variance);
  return effect * effect;
}

std::string trust_name_of(const Settings& settings, const Unknown& unknown) {
  return settings.unknowns.size() == 1 ? trust_name
                                       : fmt::format("{}_{}", trust_name, unknown.name);
}

std::vector<std::string> trust_names(const Settings& settings) {
  std::vector<std::string> names{trust_name};
  for (const Unknown& unknown : settings.unknowns) {
    if (settings.unknowns.size() > 1) names.push_back(trust_name_of(settings, unknown));
  }
  return names;
}

int probes_after(int gradients) { return std::max(paid_for(gradients), 1); }

Probes probes_for(std::span<const Iteration> history) {
  if (history.empty()) return {1};
  int runs = 0;
  for (const Iteration& iteration : history) {
    if (!iteration.has_gradient) runs = iteration.evaluations;
  }
  const int exact = paid_for(history.back().evaluations - runs);
  const int coarse = paid_for(history.back().coarse_evaluations);
  if (exact < 2 && coarse > 0) return {coarse, true};
  return {std::max(exact, 1)};
}

double probe_size(const model::Problem& problem) {
  double size = 1e-6;
  for (const model::Beat& beat : problem.beats) size = std::max(size, 1e-14 * std::abs(beat.clock));
  return size;
}

Trust::Trust(const Settings& settings, const Grid& grid, double radius, double probe_size,
             std::map<std::string, Phase> phases)
    : settings_(settings),
      grid_(grid),
      probe_size_(probe_size),
      phases_(std::move(phases)),
      grain_(std::max(settings.grain, widest_spacing(grid))),
      patch_(std::max(grain_, patch_share * radius)),
      reach_(std::max(2 * settings.grain,
                      std::clamp(patch_ / 2, widest_spacing(grid), 3 * widest_spacing(grid)))) {}

std::vector<Unknown> Trust::unknowns_of(Phase phase) const {
  std::vector<Unknown> unknowns = settings_.unknowns;
  std::erase_if(unknowns, [&](const Unknown& one) { return phases_.at(one.name) != phase; });
  return unknowns;
}

double Trust::cells_in(double width) const {
  constexpr double root_two_pi = 2.5066;
  double cells = 1;
  for (int axis = 0; axis < 3; ++axis)
    cells *= std::clamp<double>(root_two_pi * width / grid_.spacing[axis], 1, grid_.shape[axis]);
  return cells;
}

AnyOp Trust::slopes(const Unknown& unknown, int part) {
  if (unknown.is_fibre()) return TakeTorque{unknown, part, solution_name};
  return Chain{unknown};
}

std::string Trust::squares_name(const Unknown& unknown, int probes) {
  return fmt::format("trust.squares.{}.{}", unknown.name, probes);
}

std::vector<std::string> Trust::product_names(const Settings& settings, int probes) {
  const std::size_t parts = settings.unknowns.size() > 1 ? part_names(settings).size() : 0;
  std::vector<std::string> names;
  for (std::size_t place = 0; place < triangle_place(parts, 0); ++place)
    names.push_back(fmt::format("trust.products.{}.{}", place, probes));
  return names;
}

void Trust::add_slopes(const Unknown& unknown, int part, int probe, AnyOps& ops) const {
  if (settings_.regions == 0) ops.emplace_back(Blur{grain_});
  const auto add_squares = [&](std::string (*name)(const Unknown&, int)) {
    const std::string before = name(unknown, probe);
    Combine sum{name(unknown, probe + 1), {{1, solution_name}}};
    if (probe > 0 || part > 0) sum.multiples.push_back({1, part > 0 ? sum.into : before});
    ops.insert(ops.end(), {Map{Map::square, solution_name}, sum, Drop{{before}}});
  };
  if (is_smeared(unknown)) {
    const std::string whole = part_name(unknown, part);
    ops.emplace_back(Copy{solution_name, whole});
    ops.emplace_back(Blur{coupling});
    ops.emplace_back(Subtract{whole});
    add_squares(sharp_squares_name);
    ops.insert(ops.end(), {Copy{whole, solution_name}, Drop{{whole}}});
  }
  add_squares(squares_name);
  ops.emplace_back(drop_smoother());
}

bool Trust::is_smeared(const Unknown& unknown) const {
  return settings_.regions == 0 && phases_.at(unknown.name) == Phase::recovery;
}

std::vector<std::string> Trust::all_squares_names(int probes) const {
  std::vector<std::string> names;
  for (const Unknown& unknown : settings_.unknowns) {
    names.push_back(squares_name(unknown, probes));
    if (is_smeared(unknown)) names.push_back(sharp_squares_name(unknown, probes));
  }
  return names;
}

void Trust::add_products(int probe, AnyOps& ops) const {
  if (settings_.unknowns.size() == 1) return;
  for (const Unknown& unknown : settings_.unknowns) {
    for (int part = 0; part < parts_of(unknown); ++part) {
      ops.push_back(slopes(unknown, part));
      ops.emplace_back(Blur{grain_});
      ops.insert(ops.end(), {Copy{solution_name, part_name(unknown, part)}, drop_smoother()});
    }
  }
  const std::vector<std::string> parts = part_names(settings_);
  const std::vector<std::string> before = product_names(settings_, probe);
  const std::vector<std::string> after = product_names(settings_, probe + 1);
  for (std::size_t i = 0; i < parts.size(); ++i) {
    for (std::size_t j = 0; j <= i; ++j) {
      const std::size_t place = triangle_place(i, j);
      const std::string& sum = after[place];
      ops.emplace_back(Pair{sum, Pair::product, parts[i], parts[j]});
      if (probe > 0)
        ops.insert(ops.end(),
                   {Combine{sum, {{1, sum}, {1, before[place]}}}, Drop{{before[place]}}});
    }
  }
  ops.emplace_back(Drop{parts});
}

void Trust::add_smooth_products(int probes, AnyOps& ops) const {
  for (const std::string& products : product_names(settings_, probes)) {
    ops.emplace_back(Copy{products, solution_name});
    ops.emplace_back(Blur{4 * grain_});
    ops.emplace_back(Copy{solution_name, products});
  }
}

void Trust::add_beat(const AddSignatures& signatures, double mean, AnyOps& ops) const {
  constexpr double far_share = 0.01;
  ops.emplace_back(Combine{solution_name, {{1, signatures.weights}}, far_share * mean});
  ops.emplace_back(Blur{reach_});
  ops.insert(ops.end(), {Copy{solution_name, signatures.weights}, signatures,
                         Drop{{signatures.weights}}, drop_smoother()});
}

// Turns each unknown's squares into the marginal curvature by a patch's level. A wide blur would
// cost too much. Across a front's paths the slopes of a patch's grains are taken to be independent,
// and along them equal.
void Trust::add_curvatures(int probes, AnyOps& ops) const {
  const bool whole = settings_.regions > 0;
  const double gathered = whole ? 1 : cells_in(grain_) * cells_in(patch_) * patch_ / grain_;
  const double factor = contrast * contrast * gathered / (probe_size_ * probe_size_ * probes);
  Marginalise marginalise = marginalising(settings_.unknowns, probes);
  marginalise.products = product_names(settings_, probes);
  for (const std::string& squares : marginalise.curvatures)
    ops.emplace_back(Combine{squares, {{factor, squares}}});
  for (const Unknown& unknown : settings_.unknowns) {
    if (!is_smeared(unknown)) continue;
    const std::string sharp = sharp_squares_name(unknown, probes);
    ops.insert(ops.end(), {Combine{solution_name, {{factor, sharp}}}, Drop{{sharp}},
                           Map{Map::saturation, solution_name}});
    ops.emplace_back(Blur{2 * grain_});
    ops.insert(ops.end(),
               {Map{Map::square, solution_name},
                Pair{near_name(unknown), Pair::product, near_name(unknown), solution_name}});
  }
  if (marginalise.products.empty()) return;
  ops.insert(ops.end(), {marginalise, Drop{marginalise.products}});
}

void Trust::add_nearness(const std::string& density, AnyOps& ops) const {
  ops.insert(ops.end(), {Map{Map::share, density},
                         Combine{solution_name, {{point_worth * cells_in(reach_), density}}}});
  ops.emplace_back(Blur{reach_});
  ops.insert(ops.end(), {Map{Map::saturation, solution_name}, Copy{solution_name, density}});
}

double Trust::cells_heard() const { return cells_in(hearing); }

void Trust::add_hearing(const std::string& density, AnyOps& ops) const {
  const double worth = electrode_worth * cells_heard() / cells_in(reach_);
  ops.emplace_back(Combine{solution_name, {{worth, density}}});
  ops.emplace_back(Blur{hearing});
  ops.emplace_back(Copy{solution_name, density});
}

void Trust::drop_faint_hearing(const std::string& density, AnyOps& ops) const {
  if (settings_.regions > 0) return;
  ops.insert(ops.end(), {Combine{density, {{1, density}}, -faint_points / cells_in(reach_)},
                         Map{Map::share, density}});
}

// For two equal fronts, 1 - |M|^2 / trace(M)^2 is half the square of the sine between them.
void Trust::add_crossing(const Unknown& fibre, AnyOps& ops) {
  constexpr double gain = 8;  // 30 degrees are enough.
  const std::vector<std::string> products = own_product_names({fibre});
  Combine trace{part_name(fibre, 0), {}, 1e-100};
  Combine norm{part_name(fibre, 1), {}, 1e-200};
  for (std::size_t i = 0; i < 3; ++i) {
    trace.multiples.push_back({1, products[triangle_place(i, i)]});
    for (std::size_t j = 0; j <= i; ++j)
      norm.multiples.push_back({i == j ? 1.0 : 2.0, products[triangle_place(i, j)]});
  }
  ops.insert(ops.end(), {trace, Map{Map::square, trace.into}});
  for (const std::string& name : products) ops.emplace_back(Map{Map::square, name});
  const std::string& share = norm.into;
  ops.insert(ops.end(), {norm, Pair{share, Pair::quotient, share, trace.into},
                         Combine{share, {{-gain, share}}, gain}, Map{Map::share, share},
                         Pair{near_name(fibre), Pair::product, near_name(fibre), share},
                         Drop{products}, Drop{{trace.into, share}}});
}

void Trust::add_rating(int probes, const std::vector<Unknown>& rivals, AnyOps& ops) const {
  ops.emplace_back(Combine{trust_name, {}, 1});
  add_curvatures(probes, ops);
  if (!rivals.empty())
    ops.insert(ops.end(), {marginalising(rivals, probes), Drop{own_product_names(rivals)}});
  for (const Unknown& unknown : settings_.unknowns) {
    const std::string curvature = squares_name(unknown, probes);
    ops.insert(ops.end(), {Copy{curvature, solution_name}, Drop{{curvature}},
                           Map{Map::saturation, solution_name}});
    if (settings_.regions == 0) ops.emplace_back(Blur{2 * grain_});
    const std::string own = trust_name_of(settings_, unknown);
    ops.insert(ops.end(),
               {Combine{own, {{0.5, near_name(unknown)}}, 0.5},
                Pair{own, Pair::product, own, solution_name}, Map{Map::share, own},
                Pair{trust_name, Pair::least, trust_name, own}, Drop{{near_name(unknown)}}});
  }
  ops.emplace_back(drop_smoother());
}

std::vector<std::string> Trust::own_product_names(const std::vector<Unknown>& unknowns) {
  std::size_t parts = 0;
  for (const Unknown& unknown : unknowns) parts += parts_of(unknown);
  std::vector<std::string> names;
  for (std::size_t place = 0; place < triangle_place(parts, 0); ++place)
    names.push_back(fmt::format("trust.own.{}", place));
  return names;
}

void Trust::add_limit(const std::vector<Unknown>& unknowns, AnyOps& ops) const {
  constexpr double factor = contrast * contrast;
  const Marginalise marginalise = marginalising(unknowns, 0);
  std::size_t row = 0;
  for (const Unknown& unknown : unknowns) {
    Combine diagonal{squares_name(unknown, 0)};
    for (int part = 0; part < parts_of(unknown); ++part, ++row)
      diagonal.multiples.push_back({factor, marginalise.products[triangle_place(row, row)]});
    ops.emplace_back(std::move(diagonal));
  }
  ops.insert(ops.end(), {marginalise, Drop{marginalise.products}});
  for (const Unknown& unknown : unknowns) {
    const std::string most = squares_name(unknown, 0);
    const std::string own = trust_name_of(settings_, unknown);
    ops.insert(ops.end(),
               {Map{Map::saturation, most}, Combine{most, {{1, most}}, -0.5}, Map{Map::share, most},
                Combine{most, {{1, most}}, 0.5}, Pair{own, Pair::least, own, most},
                Pair{trust_name, Pair::least, trust_name, own}, Drop{{most}}});
  }
}

}  // namespace adhex::fit
