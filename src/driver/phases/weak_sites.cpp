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
#include <numeric>

#include "band/tiles.hpp"
#include "driver/phases/probes.hpp"
#include "driver/phases/rival_search.hpp"
#include "driver/phases/side_search.hpp"
#include "fit/judgement.hpp"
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
/// Two fields tell different stories beyond this factor.
constexpr double contrary_ratio = 1.5;
constexpr double fewest_cells = 3;
/// Twice the logarithm of the odds at which the recordings decide between two fits.
constexpr double decisive = 6;

const std::string marks_name = "weak.marks";
const std::string spare_name = "weak.spare";

fit::Drop drop_scratch() { return {{marks_name, spare_name}}; }

/// Those of the `sites` with marked cells near them, from each one's two sums.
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

/// Those that the user gave, where the search has left them. It makes the others wider. Each counts
/// the marked cells near it.
std::map<saves::SiteNumber, sweep::SumNearSite> given_sites(const Fitted& fitted) {
  model::Problem placed = fitted.problem;
  if (!fitted.sources().empty()) place_sources(fitted.sources(), placed);
  std::map<saves::SiteNumber, sweep::SumNearSite> sites;
  for (int number = 0; number < std::ssize(placed.beats); ++number) {
    const model::Beat& beat = placed.beats[number];
    for (int i = 0; beat.timed() && i < std::ssize(beat.stimuli); ++i) {
      const model::Stimulus& site = beat.stimuli[i];
      if (!model::enters(site) && !(site.smooth && site.smooth->found))
        sites[{number, i}] = {number, site, marks_name};
    }
  }
  return sites;
}

class SuspectingSites : public FitPhase {
 public:
  using FitPhase::FitPhase;

  Routine run() override {
    std::vector<saves::SiteNumber> suspects;
    if (!fitted_.ending.has_weak_site) co_await find(suspects);
    if (suspects.empty()) co_return fit_.become(saves::Probing{});
    fit_.become(saves::HalvingSites{std::move(suspects)});
  }
  Part part() const override { return Part::sites; }
  Saving saving() const override { return Saving::never; }

 private:
  Routine find(std::vector<saves::SiteNumber>& suspects);

  Fitted fitted_{fit_};
};

/// A beat needs no trial if the search was free, and has done no more at its sites than to the
/// whole field.
Routine SuspectingSites::find(std::vector<saves::SiteNumber>& suspects) {
  const sweep::Names fields = fitted_conductivities(fit_.settings);
  if (!fitted_.is_heart() || fields.empty() || fitted_.ending.history.empty()) co_return;
  const auto sites = given_sites(fitted_);
  if (sites.empty()) co_return;
  Ops ops{Combine{marks_name}};
  Values sums;
  for (const std::string& field : fields) {
    const std::string guess = fit::guess_name(field);
    ops.insert(ops.end(), {fit::SumRegions{sweep::fitted_name(field)}, fit::SumRegions{guess}});
    co_await fit_.add_up(std::exchange(ops, {}), sums);
    add_differing(field, {sums[2] > 0 ? sums[0] / sums[2] : 0, guess}, agreeing_ratio, marks_name,
                  ops);
  }
  for (const auto& [number, site] : sites) {
    suspects.push_back(number);
    ops.emplace_back(site);
  }
  ops.emplace_back(drop_scratch());
  co_await fit_.add_up(std::move(ops), sums);
  const std::vector<saves::SiteNumber> bent = marked(suspects, sums);
  if (!fitted_.ending.was_held_back)
    std::erase_if(suspects, [&](const auto& site) { return !has_beat(bent, site.first); });
}

class HalvingSites : public FitPhase {
 public:
  HalvingSites(Fit& fit, const saves::HalvingSites& saved) : FitPhase(fit), saved_(saved) {}

  Routine run() override {
    fitted_.bring_back();
    int steps = 0;
    co_await find_brief_run(steps);
    if (steps == 0) co_await fit_.runner.evaluate(fit_.rough_run());
    Ops ops = steps > 0 ? brief_run(steps) : Ops();
    for (std::size_t i = 0; i < saved_.sites.size(); ++i) {
      const saves::SiteNumber& number = saved_.sites[i];
      if (needs_other_marks(i)) add_late(number.first, delay_of(number), ops);
      if (needs_other_marks(i) && steps > 0) {
        add_decided(number, steps, spare_name, ops);
        ops.emplace_back(fit::Pair{marks_name, fit::Pair::product, marks_name, spare_name});
      }
      ops.emplace_back(sites_.at(number));
    }
    ops.emplace_back(drop_scratch());
    Values sums;
    co_await fit_.add_up(std::move(ops), sums);
    std::vector<saves::SiteNumber> weak = marked(saved_.sites, sums);
    if (weak.empty()) co_return fit_.become(saves::Probing{});
    fit_.become(saves::DoublingSites{std::move(weak)});
  }
  Part part() const override { return Part::sites; }
  double fraction(double run) const override { return fit_.if_evaluating(run) / 2; }
  StandIns stand_ins() const override {
    return {fitted_.start().inside, {}, saved_.sites, 1 / safe_factor};
  }

 private:
  double delay_of(const saves::SiteNumber& number) const {
    const model::Stimulus& site = sites_.at(number).site;
    return (site.end_step - site.first_step) * fit_.problem.dt + most_delay;
  }
  /// Than the site before it. A beat may have dozens of sites, and marks are made for all cells.
  bool needs_other_marks(std::size_t site) const {
    const std::vector<saves::SiteNumber>& all = saved_.sites;
    return site == 0 || all[site].first != all[site - 1].first ||
           delay_of(all[site]) != delay_of(all[site - 1]);
  }
  /// Marks the cells of which a run of so many steps tells whether they are late.
  void add_decided(const saves::SiteNumber& number, int steps, const std::string& into,
                   Ops& ops) const;
  /// The steps that decide most cells around each site. They stay 0 if that takes so long that the
  /// run needs saves.
  Routine find_brief_run(int& steps);
  Ops brief_run(int steps) const;

  const saves::HalvingSites& saved_;
  Fitted fitted_{fit_};
  std::map<saves::SiteNumber, sweep::SumNearSite> sites_ = given_sites(fitted_);
};

void HalvingSites::add_decided(const saves::SiteNumber& number, int steps, const std::string& into,
                               Ops& ops) const {
  const std::string fitted = sweep::fitted_name(model::activation_name(number.first));
  const double latest = (steps - band::period_steps) * fit_.problem.dt - delay_of(number);
  ops.insert(ops.end(), {Combine{into, {{-1, fitted}}, latest}, Map{Map::positive, into}});
}

Routine HalvingSites::find_brief_run(int& steps) {
  const int unit = std::lcm(fit_.problem.round_steps, band::period_steps);
  for (const int share : {12, 6, 3}) {
    const int tried = fit_.problem.steps / share / unit * unit;
    Ops ops;
    for (std::size_t i = 0; i < saved_.sites.size(); ++i) {
      if (needs_other_marks(i)) add_decided(saved_.sites[i], tried, marks_name, ops);
      sweep::SumNearSite around = sites_.at(saved_.sites[i]);
      around.skips_site = true;  // Cells there fire even if no front leaves it.
      ops.emplace_back(std::move(around));
    }
    ops.emplace_back(drop_scratch());
    Values sums;
    co_await fit_.add_up(std::move(ops), sums);
    bool suffices = true;
    for (std::size_t i = 0; i < sums.size(); i += 2) suffices &= 2 * sums[i] > sums[i + 1];
    if (!suffices) continue;
    steps = tried;
    co_return;
  }
}

Ops HalvingSites::brief_run(int steps) const {
  const model::Problem& problem = fit_.problem;
  sweep::Forward pass{.shape = fit_.runner.plan.whole().shape, .coarse = true, .stops_at = steps};
  const std::optional<model::BandWidth> width = fit_.rough_width();
  pass.dense = !width;
  pass.width = width.value_or(pass.width);
  Ops ops{sweep::Prepare{fit_.runner.state.evaluations}};
  for (; pass.beat < std::ssize(problem.beats); ++pass.beat) {
    if (has_beat(saved_.sites, pass.beat)) ops.emplace_back(pass);
  }
  return ops;
}

class DoublingSites : public FitPhase {
 public:
  DoublingSites(Fit& fit, saves::DoublingSites& saved) : FitPhase(fit), saved_(saved) {}

  Routine run() override;
  Part part() const override { return Part::sites; }
  double fraction(double run) const override { return (1 + search_.fraction(run)) / 2; }
  const Search* search() const override { return &search_; }
  StandIns stand_ins() const override {
    return {fitted_.start().inside, {}, saved_.sites, safe_factor};
  }

 private:
  /// With its own fields in place.
  Routine compare_searches(double preference);

  saves::DoublingSites& saved_;
  Fitted fitted_{fit_};
  Search search_{fit_, fitted_.start(), saved_.optimiser};
};

Routine DoublingSites::run() {
  SideEnd end = SideEnd::not_yet;
  co_await step_aside(fit_, search_, end);
  if (end == SideEnd::not_yet) co_return;
  search_.drop_registers();
  co_await fit_.settle(Ops());
  const auto [beat, stimulus] = saved_.sites.front();
  if (end != SideEnd::decided) {
    const std::string bent = fmt::format(
        "stimulus {} of beat {}, which fails if halved, has bent the fields", stimulus, beat);
    leave_open({Concern::weak_site, bent, "make that stimulus wider"}, end, fitted_.ending);
  } else if (search_.optimiser().was_held_back() && !search_.optimiser().converged()) {
    fitted_.ending.has_weak_site = true;
    fitted_.ending.verdict.fail(
        Concern::weak_site,
        fmt::format("Stimulus {} of beat {} fails if halved, and even a doubled one holds the "
                    "search back. It may have bent the fields, so nothing has any trust: make it "
                    "wider.",
                    stimulus, beat));
  } else {
    co_await compare_searches(preference_for(search_, fitted_));
  }
  fit_.become(saves::Probing{});
}

Routine DoublingSites::compare_searches(double preference) {
  Ops ops;
  const auto mark = [&](double ratio) {
    ops.emplace_back(Combine{marks_name});
    for (const std::string& field : fitted_conductivities(fit_.settings))
      add_differing(field, {1, field}, ratio, marks_name, ops);
  };
  std::vector<saves::SiteNumber> compared;
  if (preference > -decisive) {
    mark(agreeing_ratio);
    ops.emplace_back(Combine{agreed_name, {{-1, marks_name}}, 1});
    fitted_.ending.has_rival = true;
    mark(contrary_ratio);
    for (const auto& [number, site] : given_sites(fitted_)) {
      compared.push_back(number);
      ops.emplace_back(site);
    }
  }
  ops.emplace_back(drop_scratch());
  Values sums;
  co_await fit_.add_up(std::move(ops), sums);
  const std::vector<saves::SiteNumber> disputed = marked(compared, sums);
  std::vector<saves::SiteNumber> weak = saved_.sites;
  if (!fitted_.ending.was_held_back || preference <= decisive)
    std::erase_if(weak, [&](const auto& site) { return !has_beat(disputed, site.first); });
  if (weak.empty()) co_return;
  const auto [beat, stimulus] = weak.front();
  fitted_.ending.has_weak_site = preference > decisive;
  std::string fault = fmt::format(
      "Stimulus {} of beat {} barely suffices. A stronger one explains the recordings as well with "
      "other tissue around the sites, so that has no trust: check its amplitude and size.",
      stimulus, beat);
  if (fitted_.ending.has_weak_site) fault = fit::cure_of_site({beat, stimulus, true});
  if (weak.size() > 1) fault += fmt::format(" The same may go for {} more.", weak.size() - 1);
  fitted_.ending.verdict.fail(Concern::weak_site, fault);
}

}  // namespace

PhasePointer make_phase(Fit& fit, saves::SuspectingSites& /*saved*/) {
  return std::make_unique<SuspectingSites>(fit);
}

PhasePointer make_phase(Fit& fit, saves::HalvingSites& saved) {
  return std::make_unique<HalvingSites>(fit, saved);
}

PhasePointer make_phase(Fit& fit, saves::DoublingSites& saved) {
  return std::make_unique<DoublingSites>(fit, saved);
}

}  // namespace adhex::driver
