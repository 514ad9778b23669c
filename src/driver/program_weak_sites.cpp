// Slow tissue drains less of a stimulus's charge. So the time that a barely sufficient stimulus
// takes to fire depends on the tissue under it, and a fit bends that tissue, or delays the beat's
// other fronts, to explain a latency. No residual shows that, and nor does the field: a true scar
// may lie at a site.
//
// So the fitted tissue is run with its stimuli halved. Those that then fail are doubled, which
// leaves them no latency to speak of, and the search is made again. Unless the recordings rule that
// second fit out, the first is trusted only where the two agree.
//
// Such a stimulus also starts no front in faster tissue. So it may hold the whole search back,
// without bending anything. The same trial shows that.
#include <algorithm>

#include "driver/freedom.hpp"
#include "driver/program.hpp"
#include "driver/verdict.hpp"
#include "fit/search.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;

// The figures behind these are in journal/bugs/pulls-3.md.

/// A stimulus is barely sufficient if it is under so many times its threshold.
constexpr double safe_factor = 2;
/// ms. A halved stimulus has failed if it is later than by its own duration and this.
constexpr double most_delay = 2;
/// Two fields agree within the first factor, and tell different stories beyond the second.
constexpr double agreeing_ratio = 1.15;
constexpr double contrary_ratio = 1.5;
constexpr double fewest_cells = 3;
/// Twice the logarithm of the odds at which the recordings decide between two fits.
constexpr double decisive = 6;
/// What a point that is set aside costs of the same.
constexpr double cost_of_suspect = 9;

const std::string near_name = "weak.near";
const std::string marks_name = "weak.marks";
const std::string spare_name = "weak.spare";

fit::Drop drop_scratch() { return {{near_name, marks_name, spare_name}}; }

sweep::Names fitted_conductivities(const fit::Settings& settings) {
  sweep::Names found;
  for (const fit::Unknown& unknown : settings.unknowns)
    std::ranges::copy_if(unknown.targets, std::back_inserter(found), model::is_conductivity);
  return found;
}

/// Also marks the cells in which a fitted field is off `other` by over that ratio, either way.
void add_differing(const std::string& field, const fit::Multiple& other, double ratio,
                   sweep::Ops& ops) {
  const fit::Multiple fitted{1, sweep::fitted_name(field)};
  for (const auto& [high, low] : {std::pair(fitted, other), std::pair(other, fitted)}) {
    ops.insert(ops.end(), {Combine{spare_name, {high, {-ratio * low.factor, low.name}}},
                           Map{Map::positive, spare_name},
                           Combine{marks_name, {{1, marks_name}, {1, spare_name}}},
                           Map{Map::positive, marks_name}});
  }
}

/// Two sums, of which the first counts the marked cells near the site.
void add_count(const sweep::MarkSite& site, sweep::Ops& ops) {
  ops.insert(ops.end(),
             {site, Map{Map::positive, near_name}, fit::SumRegions{near_name, 0, marks_name}});
}

/// Those of the `sites` with marked cells near them, from the sums of each one's add_count().
std::vector<saves::SiteNumber> marked(const std::vector<saves::SiteNumber>& sites,
                                      const Values& sums) {
  std::vector<saves::SiteNumber> found;
  for (std::size_t i = 0; i < sites.size(); ++i) {
    if (sums[2 * i] >= fewest_cells) found.push_back(sites[i]);
  }
  return found;
}

bool has_beat(const std::vector<saves::SiteNumber>& sites, int beat) {
  return std::ranges::count(sites, beat, &saves::SiteNumber::first) > 0;
}

/// Marks the cells that the beat's last run has activated so much later than the fitted one, or not
/// at all.
void add_late(int beat, double delay, sweep::Ops& ops) {
  const std::string now = model::activation_name(beat);
  const std::string fitted = sweep::fitted_name(now);
  ops.insert(ops.end(),
             {Combine{marks_name, {{1, fitted}, {-1, now}}, delay}, Map{Map::positive, marks_name},
              sweep::Copy{fitted, spare_name}, Map{Map::known, spare_name},
              Combine{marks_name, {{1, spare_name}, {-1, marks_name}}}});
}

double suspects_in(std::span<const saves::BeatState> beats) {
  std::uint64_t suspects = 0;
  for (const saves::BeatState& beat : beats)
    suspects += beat.outcome.findings.value_or(fit::Findings()).suspects;
  return static_cast<double>(suspects);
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

/// A beat needs no trial if the search was free, and has done no more at its sites than to the
/// whole field.
Routine Program::suspect_sites() {
  const sweep::Names fields = fitted_conductivities(assignment_.job.fit);
  if (!is_heart() || fields.empty() || ending().history.empty()) co_return;
  const auto sites = given_sites();
  if (sites.empty()) co_return;
  Ops ops{Combine{marks_name}};
  Values sums;
  for (const std::string& field : fields) {
    const std::string guess = fit::guess_name(field);
    ops.insert(ops.end(), {fit::SumRegions{sweep::fitted_name(field)}, fit::SumRegions{guess}});
    co_await add_up(std::exchange(ops, {}), sums);
    add_differing(field, {sums[2] > 0 ? sums[0] / sums[2] : 0, guess}, agreeing_ratio, ops);
  }
  saves::SiteTrial trial{.gain = 1 / safe_factor};
  for (const auto& [number, site] : sites) {
    trial.sites.push_back(number);
    add_count(site, ops);
  }
  ops.emplace_back(drop_scratch());
  co_await add_up(std::move(ops), sums);
  const std::vector<saves::SiteNumber> bent = marked(trial.sites, sums);
  if (!ending().was_held_back)
    std::erase_if(trial.sites, [&](const auto& site) { return !has_beat(bent, site.first); });
  if (!trial.sites.empty()) ending().site_trial = std::move(trial);
}

/// Leaves the trial with the sites that fail, doubled; or ends it.
Routine Program::halve_stimuli(bool restored) {
  saves::SiteTrial& trial = ending().site_trial.value();
  const auto sites = given_sites();
  Ops ops;
  if (!restored) co_await commit(ops);
  add_fitted(ops);
  co_await substitute(std::exchange(ops, {}), {});
  co_await evaluate(Ops(), false);
  for (const saves::SiteNumber& number : trial.sites) {
    const model::Stimulus& site = sites.at(number).site;
    add_late(number.first, (site.end_step - site.first_step) * problem_.dt + most_delay, ops);
    add_count(sites.at(number), ops);
  }
  ops.emplace_back(drop_scratch());
  Values sums;
  co_await add_up(std::move(ops), sums);
  if (auto weak = marked(trial.sites, sums); weak.empty()) {
    ending().site_trial.reset();
  } else {
    trial = {std::move(weak), safe_factor, std::exchange(state_.set_aside, {}),
             std::exchange(state_.offset_gaps, {})};
  }
}

/// `preference` is how much the recordings prefer its fit to the job's own, as for `decisive`.
Routine Program::search_with_doubled_stimuli(bool restored, double& preference) {
  optimiser_ = fit::make_optimiser(started_settings(), state_.optimiser);
  co_await substitute(Ops(), {});
  co_await iterate(restored);
  const double own = ending().history.back().loss;
  const double other = optimiser_->history().empty() ? own : optimiser_->history().back().loss;
  // Each loss is about half of the noise's variance.
  const double saved = own + other > 0 ? 2 * (own - other) / (own + other) : 0;
  preference = saved * freedom_of(problem_, started_settings(), ending().beats).points +
               cost_of_suspect * (suspects_in(ending().beats) - suspects_in(beats_));
}

/// With the second search's fields in place, after `ops`.
Routine Program::compare_searches(std::vector<saves::SiteNumber> weak, double preference, Ops ops) {
  const auto mark = [&](double ratio) {
    ops.emplace_back(Combine{marks_name});
    for (const std::string& field : fitted_conductivities(assignment_.job.fit))
      add_differing(field, {1, field}, ratio, ops);
  };
  std::vector<saves::SiteNumber> compared;
  if (preference > -decisive) {
    mark(agreeing_ratio);
    ops.emplace_back(Combine{agreed_name, {{-1, marks_name}}, 1});
    ending().has_rival = true;
    mark(contrary_ratio);
    for (const auto& [number, site] : given_sites()) {
      compared.push_back(number);
      add_count(site, ops);
    }
  }
  ops.emplace_back(drop_scratch());
  Values sums;
  co_await add_up(std::move(ops), sums);
  const std::vector<saves::SiteNumber> disputed = marked(compared, sums);
  if (!ending().was_held_back || preference <= decisive)
    std::erase_if(weak, [&](const auto& site) { return !has_beat(disputed, site.first); });
  if (weak.empty()) co_return;
  const auto [beat, stimulus] = weak.front();
  ending().has_weak_site = preference > decisive;
  std::string fault = fmt::format(
      "Stimulus {} of beat {} barely suffices. A stronger one explains the recordings as well with "
      "other tissue around the sites, so that has no trust: check its amplitude and size.",
      stimulus, beat);
  if (ending().has_weak_site) fault = cure_of_site({beat, stimulus, true});
  if (weak.size() > 1) fault += fmt::format(" The same may go for {} more.", weak.size() - 1);
  ending().verdict = with_fault(ending().verdict, fault);
}

Routine Program::try_sites(bool restored) {
  if (ending().site_trial.value().gain < 1) co_await halve_stimuli(std::exchange(restored, false));
  if (ending().site_trial) {
    double preference = 0;
    std::string undecided;
    try {
      co_await search_with_doubled_stimuli(restored, preference);
      if (optimiser_->verdict().starts_with(fit::stopped_on_request))
        undecided = "the fit was stopped before it had tried a stronger one";
      else if (optimiser_->was_held_back() && !optimiser_->converged())
        undecided = "even a doubled one holds the search back";
    } catch (const Failure& failure) {
      // The job's own stimuli are sound. But nothing can follow a beat that is half run.
      if (failure.kind() != FailureKind::refused || saves_.first_save()) throw;
      undecided = "a trial with a stronger one blew up";
    }
    if (!undecided.empty()) {
      preference = -decisive;
      const auto [beat, stimulus] = ending().site_trial.value().sites.front();
      const std::string fault = fmt::format(
          "Stimulus {} of beat {} fails if halved, and {}. It may have bent the fields, so nothing "
          "has any trust: make it wider.",
          stimulus, beat, undecided);
      ending().verdict = with_fault(ending().verdict, fault);
      ending().has_weak_site = true;
    }
    Ops ops;
    end_search(ops);
    saves::SiteTrial trial = std::exchange(ending().site_trial, std::nullopt).value();
    state_.set_aside = std::move(trial.set_aside);
    state_.offset_gaps = std::move(trial.offset_gaps);
    co_await compare_searches(std::move(trial.sites), preference, std::move(ops));
  }
  co_await substitute(Ops(), {});
}

}  // namespace adhex::driver
