#include "setup/velocities/tuner.hpp"

#include <algorithm>
#include <cmath>

#include "fit/fibre.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/cutters/time_step.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/doubts/tissue.hpp"
#include "setup/velocities/velocities.hpp"

namespace adhex::setup {
namespace {

/// m/s. No heart tissue is half as fast.
constexpr double fastest = 10;
/// For fibres that a fit moves. It is about as oblique as a random direction in a plane.
constexpr Point unknown_fibre{2, 1, 0};
/// Speeds that differ by no more lie within 1% of their middle.
constexpr double widest_span = 0.02;
/// Default ten Tusscher cells gain up to 2.1%, but the first of it before a front has formed.
constexpr double widest_span_of_cells = 0.022;
/// Where fibres turn, their angle to the grid alone makes more of a difference than this.
constexpr double widest_span_among_fibres = 0.03;
/// ms. By then, cells that are left alone have nearly come to rest.
constexpr double usual_wait = 500;
/// Of the conductivities, in any heart tissue.
constexpr double most_anisotropy = 25;
/// mm. In thinner tissue no plane front forms.
constexpr double least_room = 2;

/// mm: the longest line in a unit direction that fits the grid.
double room_along(const Point& direction, const Grid& grid) {
  double room = INFINITY;
  for (int axis = 0; axis < 3; ++axis) {
    const double length = (grid.shape[axis] - 1) * grid.spacing[axis];
    if (std::abs(direction[axis]) > 1e-6) room = std::min(room, length / std::abs(direction[axis]));
  }
  return room;
}

void check_velocity(const std::string& key, double velocity) {
  if (velocity <= fastest) return;
  bad_input(
      "{} has {:.4g}, but it is in m/s, and no heart tissue reaches {} m/s; cm/s must be "
      "divided by 100",
      key, velocity, fastest);
}

/// A conductivity's own, as the file gives them; null if it has none.
const std::array<double, 2>* bounds_in(const JobFile& file, const std::string& name) {
  const fit::Unknown* unknown = unknown_for(file, name);
  if (unknown == nullptr) return nullptr;
  if (!unknown->is_factor()) return &unknown->bounds;
  const auto own = file.fit.target_bounds.find(name);
  return own == file.fit.target_bounds.end() ? nullptr : &own->second;
}

std::vector<Conduction> ends_of(const Spread& spread, bool is_velocity) {
  if (spread.count == 0) return {};
  return {{spread.least, is_velocity}, {spread.most, is_velocity}};
}

double middle_of(const Spread& speeds) { return (speeds.least + speeds.most) / 2; }

std::string describe_span(const Spread& speeds) {
  const double span = span_of(speeds);
  return span < 10 ? fmt::format("by {:.1f}%", 100 * span) : "so much that a front may stop";
}

}  // namespace

const fit::Unknown* unknown_for(const JobFile& file, const std::string& parameter) {
  for (const fit::Unknown& unknown : file.fit.settings.unknowns) {
    if (std::ranges::count(unknown.targets, parameter) > 0) return &unknown;
  }
  return nullptr;
}

Tuner::Tuner(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem, int threads)
    : file_(file),
      problem_(problem),
      infos_(equation_of(problem).info().parameters),
      values_(file, shelf, problem, threads) {
  sample_tissue();
  sample_fibres();
  const auto converged = Membrane(equation_of(problem), tissue_).converged_speed();
  if (!converged) return;
  converged_ = *converged;
  const Point fibre =
      fit::normalised({tissue_[at_fibre], tissue_[at_fibre + 1], tissue_[at_fibre + 2]});
  model::Problem within_mask = problem;
  Grid& box = within_mask.grid;
  box.shape = values_.extent();
  const bool both_sides =
      uniform_fibres_ && room_along(heading_of(Course::aside, fibre, box), box) > least_room;
  fronts_.emplace(std::move(within_mask), tissue_, *converged,
                  uniform_fibres_ ? Aim::close : Aim::rough, both_sides,
                  file_.fit.tunes_as_before ? Course::aside : Course::other_diagonal, threads);
  if (!settle()) fronts_.reset();
  if (fronts_) tune_to_middle();
}

/// A field that an earlier fit found counts as it did in that fit, here and for the fibres. So a
/// velocity that was not fitted stands for the same conductivity in both jobs.
void Tuner::sample_tissue() {
  for (const model::ParameterInfo& info : infos_) {
    const std::size_t place = tissue_.size();
    const auto found = file_.parameters.find(info.name);
    const FieldSpec own = found == file_.parameters.end() ? FieldSpec{} : found->second;
    const FieldSpec spec = first_guess(file_, own);
    const double value = values_.typical(spec);
    tissue_.push_back(allows(info.sign, value) ? value : 1);  // It is refused when it is cut.
    const fit::Unknown* unknown = unknown_for(file_, info.name);
    if (place >= at_chi && unknown != nullptr) {
      rivals_[place] = {2, unknown->bounds[0], unknown->bounds[1]};
    } else if (place >= at_chi && file_.fit.earlier_bounds.contains(info.name)) {
      const auto [lower, upper] = file_.fit.earlier_bounds.at(info.name);
      rivals_[place] = {2, lower, upper};
    } else if (place >= at_chi && own.array() != nullptr) {
      const Spread ends = values_.extremes(own, info.sign);
      if (ends.count > 0) rivals_[place] = ends;
    } else if (place <= at_sigma_t) {
      if (spec.is_velocity) check_velocity(describe(spec), value);
      if (file_.fit.velocity_bounds.contains(info.name)) {
        check_velocity("fit.bounds." + velocity_names.at(info.name),
                       bounds_in(file_, info.name)->back());
      }
      given_[place] = {tissue_.back(), spec.is_velocity};
      if (spec.is_velocity) tissue_.back() *= tissue_.back();
      given_ends_[place] = ends_of(values_.extremes(spec, info.sign), spec.is_velocity);
      given_ends_[place].push_back(given_[place]);
      if (unknown == nullptr && own.value != spec.value)
        earlier_ends_[place] = ends_of(values_.extremes(own, info.sign), false);
    }
  }
}

/// The typical one lies as obliquely to the grid as most do.
void Tuner::sample_fibres() {
  const bool fitted =
      unknown_for(file_, fibre_names[0]) != nullptr || holds_fitted(file_, fit::fibres_name);
  if (!fitted && !file_.fibres) return;
  const std::vector<Point> fibres = fitted ? std::vector<Point>() : values_.fibres(*file_.fibres);
  const auto alignment = [](const Point& f) {
    return std::pair(std::max({std::abs(f[0]), std::abs(f[1]), std::abs(f[2])}), f);
  };
  const Point typical = fibres.empty() ? unknown_fibre : quantile(fibres, 0.5, alignment);
  std::ranges::copy(typical, &tissue_[at_fibre]);
  uniform_fibres_ = !fibres.empty() && std::ranges::all_of(fibres, [&](const Point& fibre) {
    return std::abs(fit::dot(fibre, typical)) > 0.999;
  });
}

/// The conductivities depend on the tables, and the ratios that those need on the conductivities.
bool Tuner::settle() {
  const auto rough = [&](const Conduction& one) {
    const double root = one.value / converged_;
    return one.is_velocity ? tissue_[at_chi] * tissue_[at_cm] * root * root : one.value;
  };
  const auto has_curves = [&] {
    return !tables()[0].curves.empty() && !tables()[1].curves.empty();
  };
  fronts_->cover({{rough(given_[0]), rough(given_[1])}});
  if (!has_curves()) fronts_->cover({{rough(given_[0]), rough(given_[0])}});
  if (!has_curves()) return false;
  for (bool grown = true; grown; grown = fronts_->cover(reach_)) {
    typical_ = conductivities_for(given_, tables());
    const fit::Unknown* unknown = unknown_for(file_, conductivity_names[0]);
    const bool scaled = unknown != nullptr && unknown->is_factor();
    reach_ = scaled ? reach_of_scale(corners(given_ends_)) : reach_of_fit(corners(given_ends_));
    reach_.push_back(typical_);
  }
  return true;
}

std::vector<Conductivities> Tuner::corners(const BothWays<Ends>& ends) const {
  std::vector<Conductivities> pairs;
  for (const Conduction& along : ends[0]) {
    for (const Conduction& across : ends[1])
      pairs.push_back(conductivities_for({along, across}, tables()));
  }
  return pairs;
}

/// A factor keeps each cell's ratio.
std::vector<Conductivities> Tuner::reach_of_scale(const std::vector<Conductivities>& guesses) {
  auto [least, most] = unknown_for(file_, conductivity_names[0])->bounds;
  for (const int way : {0, 1}) {
    const std::array<double, 2>* own = bounds_in(file_, conductivity_names[way]);
    if (own == nullptr) continue;
    Spread ends;
    for (const double bound : *own) {
      const bool is_velocity = file_.fit.velocity_bounds.contains(conductivity_names[way]);
      for (const Conductivities& pair : guesses)
        ends.add(is_velocity ? tables()[way].conductivity(bound, ratio_for(way, pair)) : bound);
    }
    bounds_[way] = {ends.least, ends.most};
    least = std::max(least, ends.least / spread_of(guesses, way).least);
    most = std::min(most, ends.most / spread_of(guesses, way).most);
  }
  std::vector<Conductivities> reach;
  for (const Conductivities& pair : guesses) {
    for (const double factor : {least, most}) reach.push_back({factor * pair[0], factor * pair[1]});
  }
  return reach;
}

std::vector<Conductivities> Tuner::reach_of_fit(const std::vector<Conductivities>& guesses) {
  BothWays<Ends> ends;
  for (const int way : {0, 1}) {
    const std::string& name = conductivity_names[way];
    if (const std::array<double, 2>* own = bounds_in(file_, name)) {
      ends[way] = ends_of({2, own->front(), own->back()}, file_.fit.velocity_bounds.contains(name));
    } else {
      ends[way] = earlier_ends_[way];
      if (ends[way].empty()) ends[way] = ends_of(spread_of(guesses, way), false);
    }
  }
  const std::vector<Conductivities> within = corners(ends);
  for (const int way : {0, 1}) {
    Spread all = spread_of(within, way);
    // Beside any other conductivity at all, the lowest velocity might need none of its own.
    if (ends[way].front().is_velocity && bounds_in(file_, conductivity_names[1 - way]) != nullptr) {
      double ratio = most_anisotropy;
      for (const Conductivities& pair : guesses) ratio = std::max(ratio, ratio_for(way, pair));
      const double least = tables()[way].conductivity(ends[way].front().value, ratio);
      all.least = std::min(std::max(all.least, least), all.most);
    }
    bounds_[way] = {all.least, all.most};
    ends[way] = ends_of(all, false);
  }
  return corners(ends);
}

/// A front has crossed the tissue long before the end of some runs. A mask may lead it round about.
std::array<double, 2> Tuner::window() const {
  const double diagonals = file_.grid.mask ? 8 : 1.5;
  const TimeSpec& time = file_.time;
  const double end =
      problem_.dt * (time.steps ? *time.steps : steps_in(*time.duration, problem_.dt));
  Spread paced;
  for (const BeatSpec& beat : file_.beats) {
    if (beat.finds_sites || beat.stimuli.empty()) return {0, end};
    for (const StimulusSpec& spec : beat.stimuli) {
      paced.add({2, spec.start, spec.start + spec.duration});
      if (spec.wavelet || spec.frequency) paced.add(end);
    }
  }
  double slowest = INFINITY;
  for (const Conductivities& pair : reach_) {
    for (const int way : {0, 1})
      slowest = std::min(slowest, tables()[way].speed(pair[way], ratio_for(way, pair)));
  }
  const double crossing = diagonal_of(problem_.grid) / slowest;
  return {std::clamp(paced.least, 0.0, end),
          slowest > 0 ? std::min(end, paced.most + diagonals * crossing) : end};
}

double Tuner::widest_in_time() const {
  return uniform_fibres_ ? widest_span_of_cells : widest_span_among_fibres;
}

std::string Tuner::unrest() const {
  const Membrane membrane(equation_of(problem_), tissue_);
  const auto [first, last] = window();
  std::set<Values> tried{membrane.initial_state()};
  for (const BeatSpec& beat : file_.beats) {
    if (beat.states.initial.empty()) continue;
    const Values start = membrane.typical_unexcited(values_.states(beat.states.initial));
    if (!tried.insert(start).second) continue;
    const Spread speeds = fronts_->relative_speeds(0, typical_, {tissue_}, {start, first, last});
    const double furthest = middle_of(speeds) < middles_[0] ? speeds.least : speeds.most;
    if (std::abs(furthest / middles_[0] - 1) <= widest_in_time()) continue;
    return fmt::format(
        "velocities are those of rested cells, and the initial state of {} gives a front {:.0f}% "
        "of their speed",
        beat.key, 100 * furthest / middles_[0]);
  }
  return {};
}

/// Each rival is tried at its two ends, and then all at their slow ends and at their fast ends.
Spread Tuner::relative_speeds(int way, const TypicalFronts::Wait& wait, std::string& cause) const {
  const auto speeds_in = [&](const std::vector<Values>& tissues) {
    return fronts_->relative_speeds(way, typical_, tissues, wait);
  };
  Spread speeds = speeds_in({tissue_});
  if (span_of(speeds) > widest_span_among_fibres || rivals_.empty()) {
    cause = fmt::format(
        "these cells do not start at rest, so a front's speed changes {} between {:.4g} and {:.4g} "
        "ms",
        describe_span(speeds), wait.first, wait.last);
    return speeds;
  }
  std::vector<Values> corners(2, tissue_);
  std::pair<double, std::size_t> strongest{-1, 0};
  for (const auto& [place, ends] : rivals_) {
    std::vector<Values> tissues(2, tissue_);
    std::tie(tissues[0][place], tissues[1][place]) = std::pair(ends.least, ends.most);
    Spread found = speeds_in({tissues[0]});
    const Spread upper = speeds_in({tissues[1]});
    const int slower = found.least + found.most < upper.least + upper.most ? 0 : 1;
    corners[0][place] = tissues[slower][place];
    corners[1][place] = tissues[1 - slower][place];
    found.add(upper);
    speeds.add(found);
    strongest = std::max(strongest, std::pair(span_of(found), place));
  }
  if (rivals_.size() > 1) speeds.add(speeds_in(corners));
  cause = fmt::format(
      "{} sets the front's speed too, and is a field or is fitted, so that speed differs {}",
      infos_[strongest.second].name, describe_span(speeds));
  return speeds;
}

/// The model's usual speed is taken wherever it is near enough. A velocity then stands for the same
/// conductivity whatever the run's length and stimuli.
void Tuner::tune_to_middle() {
  const double widest = widest_in_time();
  const Values initial = Membrane(equation_of(problem_), tissue_).initial_state();
  const auto [first, last] = window();
  for (const int way : {0, 1}) {
    if (!given_[way].is_velocity && unknown_for(file_, conductivity_names[way]) == nullptr)
      continue;
    std::string cause;
    const Spread speeds = relative_speeds(way, {initial, first, last}, cause);
    if (span_of(speeds) > widest) {
      unsteadiness_ = cause;
      return;
    }
    const double usual = middle_of(relative_speeds(way, {initial, 0, usual_wait}, cause));
    const bool is_near = std::max(speeds.most - usual, usual - speeds.least) <= usual * widest / 2;
    middles_[way] = is_near && !file_.fit.tunes_as_before ? usual : middle_of(speeds);
  }
  for (const int way : {0, 1}) fronts_->scale(way, middles_[way]);
  settle();
}

std::string Tuner::unevenness() const {
  const Conductivities slowest{typical_[0], spread_of(reach_, 1).least};
  const fit::Unknown* unknown = unknown_for(file_, conductivity_names[1]);
  const bool scaled = unknown != nullptr && unknown->is_factor();
  // Any grid stops the slowest fronts sooner on its diagonals.
  for (auto [pair, last] :
       {std::pair(typical_, Course::other_diagonal), {slowest, Course::aside}}) {
    if (scaled) pair[0] *= pair[1] / typical_[1];
    const Spread speeds = fronts_->speeds_across(pair, last);
    if (speeds.count == 0 || span_of(speeds) <= widest_span) continue;
    return fmt::format(
        "on this grid one sigma_t gives {:.3g} m/s in one direction across the fibres, and {:.3g} "
        "in another",
        speeds.least, speeds.most);
  }
  return {};
}

bool Tuner::depends_on(std::size_t parameter) const {
  Values changed = tissue_;
  changed[parameter] += changed[parameter] == 0 ? 0.01 : changed[parameter] / 100;
  return !fronts_->has_typical_speed(0, typical_, changed);
}

}  // namespace adhex::setup
