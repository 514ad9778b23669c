#include "fit/starts.hpp"

#include <algorithm>

#include "model/problem.hpp"

namespace adhex::fit {
namespace {

/// Of a beat's part of the loss. See journal/bugs/fits-5.md.
constexpr double least_gain_of_entering = 0.02;

InsideBeats starts_where(const Settings& settings, const auto& test) {
  InsideBeats start;
  for (const InsideStart& inside : settings.inside) {
    if (test(inside)) start.insert(inside.beat);
  }
  return start;
}

/// With an equal share of the regulariser.
double loss_of_beat(const Tried& tried, int beat) {
  double regulariser = tried.loss;
  for (const double misfit : tried.misfits) regulariser -= misfit;
  return tried.misfits[beat] + regulariser / static_cast<double>(tried.misfits.size());
}

/// The share of a beat's loss that its front saved by entering, in the first two searches.
double gain_of_entering(const InsideStart& way, std::span<const Tried> tried) {
  const double inside = loss_of_beat(tried[way.goes_first ? 0 : 1], way.beat);
  const double entering = loss_of_beat(tried[way.goes_first ? 1 : 0], way.beat);
  return inside > 0 ? 1 - entering / inside : 0;
}

std::vector<InsideBeats> candidates(const Settings& settings, std::span<const Tried> tried) {
  if (tried.size() < 2)
    return {starts_where(settings, [&](auto& way) { return way.goes_first == tried.empty(); })};
  std::vector<std::pair<double, int>> by_gain;
  for (const InsideStart& way : settings.inside)
    by_gain.emplace_back(gain_of_entering(way, tried), way.beat);
  std::ranges::sort(by_gain);
  const InsideBeats& best = tried[best_of(settings, tried)].start;
  InsideBeats own;
  InsideBeats one_more = best;
  InsideBeats one_less = best;
  for (const auto& [gain, beat] : by_gain) {
    if (gain <= least_gain_of_entering) own.insert(beat);
    if (one_more == best) one_more.insert(beat);
  }
  for (auto way = by_gain.rbegin(); way != by_gain.rend() && one_less == best; ++way)
    one_less.erase(way->second);
  return {own, one_more, one_less};
}

}  // namespace

std::vector<std::string> inputs_of_start(int beat) {
  return {model::observed_name(beat), model::weights_name(beat), model::centres_name(beat)};
}

Settings started_from(Settings settings, const InsideBeats& start) {
  for (const InsideStart& inside : settings.inside) {
    if (start.contains(inside.beat))
      std::ranges::copy(inside.sources, settings.sources.begin() + inside.first_number);
  }
  return settings;
}

void add_rival(const Settings& settings, const Tried& best, Tried last, std::vector<Tried>& tried) {
  if (tried.size() == 1) {
    tried.front() = best;
  } else if (best.loss > 0) {
    last.loss *= tried[best_of(settings, tried)].loss / best.loss;
  }
  tried.push_back(std::move(last));
}

std::optional<InsideBeats> next_start(const Settings& settings, std::span<const Tried> tried) {
  for (const InsideBeats& start : candidates(settings, tried)) {
    if (std::ranges::count(tried, start, &Tried::start) == 0) return start;
  }
  return std::nullopt;
}

double searches_counted(const Settings& settings, double searches) {
  constexpr double usual = 3;
  const auto in_doubt = static_cast<double>(settings.inside.size());
  if (in_doubt < 2) return std::min(searches, in_doubt + 1);
  return searches <= usual ? searches : usual + 1 - 1 / (1 + searches - usual);
}

double score(const Settings& settings, const InsideBeats& start, double loss) {
  const auto entering = static_cast<double>(settings.inside.size() - start.size());
  const double beats = std::max<double>(settings.timed_beats, std::max(entering, 1.0));
  return loss / (1 - least_gain_of_entering * entering / beats);
}

std::size_t best_of(const Settings& settings, std::span<const Tried> tried) {
  const auto score_of = [&](const Tried& one) { return score(settings, one.start, one.loss); };
  return std::ranges::min_element(tried, {}, score_of) - tried.begin();
}

}  // namespace adhex::fit
