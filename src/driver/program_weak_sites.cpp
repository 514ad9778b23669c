// Slow tissue drains less of a stimulus's charge. So where a given stimulus is too weak for the
// true tissue, a fit lowers the conductivity until it fires, and delays the beat's other fronts to
// match. No residual shows that.
//
// A beat that begins on such a patch is run once more, with the tissue at its stimuli healed.
// Faster tissue delays no front unless a stimulus fails there, or any one piece of a region does.
#include <algorithm>
#include <set>

#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

/// Of the usual conductivity, at a cell whose nearness to the stimulus is over `at_the_site`.
constexpr double lowered_below = 0.8;
constexpr double at_the_site = 0.75;
/// The nearness below which a cell shows what tissue surrounds the stimulus.
constexpr double at_the_rim = 0.25;
/// ms. A sound stimulus also fires a little later in faster tissue.
constexpr double most_delay = 2;
constexpr double fewest_late_cells = 3;

const std::string near_name = "weak.near";
const std::string patch_name = "weak.patch";
const std::string usual_name = "weak.usual";
const std::string late_name = "weak.late";
const std::string spare_name = "weak.spare";

fit::Drop drop_scratch() { return {{near_name, patch_name, usual_name, late_name, spare_name}}; }

struct Conductivity {
  std::string name;
  std::optional<double> most;  ///< Its bound, unless that is on a factor.
};

std::vector<Conductivity> fitted_conductivities(const fit::Settings& settings) {
  std::vector<Conductivity> found;
  for (const fit::Unknown& unknown : settings.unknowns) {
    for (const std::string& target : unknown.targets) {
      if (!model::is_conductivity(target)) continue;
      found.push_back({target});
      if (!unknown.is_factor()) found.back().most = unknown.bounds[1];
    }
  }
  return found;
}

/// Marks as the patch the farthest of the cells that are near the site.
void add_rim(const sweep::MarkSite& site, sweep::Ops& ops) {
  ops.insert(ops.end(), {site, Combine{patch_name, {{-1, near_name}}, at_the_rim},
                         Pair{patch_name, Pair::least, patch_name, near_name},
                         Map{Map::positive, patch_name}});
}

/// The guess, which has any known scar, times a site's factor.
void add_usual(const Conductivity& field, double factor, sweep::Ops& ops) {
  ops.emplace_back(Combine{usual_name, {{factor, fit::guess_name(field.name)}}});
  if (!field.most) return;
  ops.insert(ops.end(), {Combine{spare_name, {}, *field.most},
                         Pair{usual_name, Pair::least, usual_name, spare_name}});
}

/// Marks in `into` the cells in which `name` is positive too. `name` is left as such a mark.
void add_marks(const std::string& name, const std::string& into, sweep::Ops& ops) {
  ops.insert(ops.end(), {Map{Map::positive, name}, Combine{into, {{1, into}, {1, name}}},
                         Map{Map::positive, into}});
}

/// Two sums, of which the first counts the `marked` cells that are nearer to the site than that.
void add_count(const sweep::MarkSite& site, double nearness, const std::string& marked,
               sweep::Ops& ops) {
  ops.insert(ops.end(),
             {site, Combine{near_name, {{1, near_name}}, -nearness}, Map{Map::positive, near_name},
              Pair{spare_name, Pair::product, near_name, marked}, fit::SumRegions{spare_name}});
}

/// Marks the cells that the beat's last run has activated later than the fitted one, or not at all.
void add_late(int beat, sweep::Ops& ops) {
  const std::string now = model::activation_name(beat);
  const std::string fitted = sweep::fitted_name(now);
  ops.insert(ops.end(),
             {Combine{late_name, {{1, fitted}, {-1, now}}, most_delay},
              Map{Map::positive, late_name}, sweep::Copy{fitted, spare_name},
              Map{Map::known, spare_name}, Combine{late_name, {{1, spare_name}, {-1, late_name}}}});
}

}  // namespace

/// Those that the user gave, where the search has left them. It makes the others wider.
std::map<saves::SiteNumber, sweep::MarkSite> Program::given_sites() const {
  model::Problem placed = problem_;
  if (!ending().history.back().sources.empty())
    place_sources(ending().history.back().sources, placed);
  std::map<saves::SiteNumber, sweep::MarkSite> sites;
  for (int number = 0; number < std::ssize(placed.beats); ++number) {
    const model::Beat& beat = placed.beats[number];
    for (int i = 0; beat.timed() && i < std::ssize(beat.stimuli); ++i) {
      const model::Stimulus& site = beat.stimuli[i];
      if (!model::enters(site) && !(site.smooth && site.smooth->found))
        sites[{number, i}] = {number, site, near_name};
    }
  }
  return sites;
}

/// What the fit has done to a whole field, or to the patch if that is less. Near half of the patch
/// lies above its factor, so neither a scar nor fast tissue on one side sets it. Slow tissue that
/// goes on beyond a stimulus's reach was not made for its sake.
Routine Program::find_usual_factor(std::string field, double& factor) {
  constexpr int halvings = 7;
  constexpr double share_above = 0.4;
  const std::string fitted = sweep::fitted_name(field);
  const std::string guess = fit::guess_name(field);
  Ops ops;
  for (const std::string& name : {fitted, guess, patch_name})
    ops.insert(ops.end(), {sweep::Copy{name, spare_name}, fit::SumRegions{spare_name}});
  Values sums;
  co_await add_up(std::exchange(ops, {}), sums);
  factor = sums[2] > 0 ? sums[0] / sums[2] : 0;
  const double cells = sums[4];
  double below = 0;
  for (int halving = 0; halving < halvings; ++halving) {
    const double middle = (below + factor) / 2;
    ops.insert(ops.end(),
               {Combine{spare_name, {{1, fitted}, {-middle, guess}}},
                Map{Map::positive, spare_name}, fit::SumRegions{spare_name, 0, patch_name}});
    co_await add_up(std::exchange(ops, {}), sums);
    (sums[0] >= share_above * cells ? below : factor) = middle;
  }
}

Routine Program::suspect_sites() {
  const std::vector<Conductivity> fields = fitted_conductivities(assignment_.job.fit);
  if (!is_heart() || fields.empty() || ending().history.empty()) co_return;
  const auto sites = given_sites();
  if (sites.empty()) co_return;
  Ops ops;
  Values sums;
  std::map<saves::SiteNumber, Values> factors;
  for (const auto& [number, site] : sites) {
    add_rim(site, ops);
    co_await add_up(std::exchange(ops, {}), sums);
    for (const Conductivity& field : fields)
      co_await find_usual_factor(field.name, factors[number].emplace_back());
  }
  for (const auto& [number, site] : sites) {
    ops.emplace_back(Combine{patch_name});
    for (auto factor = factors[number].begin(); const Conductivity& field : fields) {
      add_usual(field, *factor++, ops);
      ops.emplace_back(
          Combine{usual_name, {{lowered_below, usual_name}, {-1, sweep::fitted_name(field.name)}}});
      add_marks(usual_name, patch_name, ops);
    }
    add_count(site, at_the_site, patch_name, ops);
  }
  ops.emplace_back(drop_scratch());
  co_await add_up(std::move(ops), sums);
  std::set<int> beats;
  for (std::size_t next = 0; const auto& [number, site] : sites) {
    if (sums[2 * next++] > 0) beats.insert(site.beat);
  }
  saves::SiteTrial trial;
  for (const auto& [number, site] : sites) {
    if (!beats.contains(site.beat)) continue;
    trial.sites.push_back(number);
    std::ranges::copy(factors[number], std::back_inserter(trial.factors));
  }
  if (!trial.sites.empty()) ending().site_trial = std::move(trial);
}

Routine Program::try_sites(bool restored) {
  const saves::SiteTrial trial = ending().site_trial.value();
  const auto sites = given_sites();
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  co_await substitute(std::exchange(ops, {}), {});
  auto factor = trial.factors.begin();
  for (const saves::SiteNumber& number : trial.sites) {
    ops.insert(ops.end(), {sites.at(number), Map{Map::positive, near_name}});
    for (const Conductivity& field : fitted_conductivities(assignment_.job.fit)) {
      add_usual(field, *factor++, ops);
      ops.insert(ops.end(),
                 {Pair{usual_name, Pair::product, usual_name, near_name},
                  Pair{spare_name, Pair::least, usual_name, field.name},
                  Combine{field.name, {{1, usual_name}, {-1, spare_name}, {1, field.name}}}});
    }
  }
  ops.emplace_back(drop_scratch());
  co_await evaluate(std::exchange(ops, {}), false);

  for (const saves::SiteNumber& number : trial.sites) {
    add_late(number.first, ops);
    add_count(sites.at(number), 0, late_name, ops);
  }
  ops.emplace_back(drop_scratch());
  Values sums;
  co_await add_up(std::move(ops), sums);
  ending().site_trial.reset();
  std::size_t worst = 0;
  for (std::size_t i = 0; i < trial.sites.size(); ++i) {
    if (sums[2 * i] > sums[2 * worst]) worst = i;
  }
  if (sums[2 * worst] < fewest_late_cells) co_return;
  const auto [beat, stimulus] = trial.sites[worst];
  ending().verdict = with_fault(ending().verdict, cure_of_site({beat, stimulus, true}));
  ending().has_weak_site = true;
}

}  // namespace adhex::driver
