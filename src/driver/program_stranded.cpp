// The cheapest way for a search to be rid of a surplus site is to push it out of the tissue. There
// it would mean nothing, and no job could take it as a stimulus. So the result has it dropped: it
// is back where it began, and never starts.
#include <algorithm>

#include "driver/program.hpp"
#include "fit/lbfgs.hpp"
#include "fit/site_fronts.hpp"
#include "model/sources.hpp"

namespace adhex::driver {

/// It settles no ledger, since a recovery repeats it.
Routine Program::drop_stranded_sites(fit::Iteration& last, Stranded which) {
  if (last.sources.empty()) co_return;
  const std::string near = "stranded.near";
  model::Problem placed = problem_;
  place_sources(last.sources, placed);
  const std::vector<fit::Front>& fronts = last.evaluated.fronts;
  std::vector<std::size_t> idle;  // The place of each one's first number.
  Ops ops;
  std::size_t front = placed.beats.size();
  for (int beat = 0; beat < std::ssize(placed.beats); ++beat) {
    if (!fit::has_several_sites(placed.beats[beat])) continue;
    std::size_t next = first_number(placed, beat);
    for (model::Stimulus site : placed.beats[beat].stimuli) {
      const bool is_idle = front < fronts.size() && fronts[front].reach == 0;
      ++front;
      if (!site.smooth) continue;
      const std::size_t first = std::exchange(next, next + model::source_numbers);
      if (!is_idle || model::enters(site)) continue;
      idle.push_back(first);
      if (which == Stranded::without_charge) site.radius = model::reach_of(site);
      // The nearness is 1 only within the radius.
      ops.insert(ops.end(), {sweep::MarkSite{beat, site, near},
                             fit::Combine{near, {{1, near}}, -std::nextafter(1.0, 0.0)},
                             fit::Map{fit::Map::positive, near}, fit::SumRegions{near}});
    }
  }
  if (idle.empty()) co_return;
  ops.emplace_back(fit::Drop{{near}});
  sweep::Totals covered;
  co_await stages_.run(std::move(ops), covered, saves_.first_tick());
  const Values given = fit::first_sources(fit::started_from(assignment_.job.fit, start()));
  for (std::size_t i = 0; i < idle.size(); ++i) {
    if (covered.sums[2 * i].value() > 0) continue;
    std::ranges::copy(std::span(given).subspan(idle[i], model::source_numbers),
                      &last.sources[idle[i]]);
    last.sources[idle[i] + model::source_start] = model::never;
  }
}

/// The search's last run is made without them.
Routine Program::add_sites_in_tissue(Ops& ops) {
  if (iterations_done() == 0) co_return;
  fit::Iteration last = optimiser_->history().back();
  co_await drop_stranded_sites(last, Stranded::beside_the_tissue);
  if (last.sources != optimiser_->history().back().sources)
    ops.emplace_back(fit::Write{model::sources_name, last.sources});
}

}  // namespace adhex::driver
