#include "setup/sites/site_search.hpp"

#include <numeric>

#include "base/numerics.hpp"
#include "formats/parallel.hpp"
#include "model/numbers/math.hpp"
#include "setup/sites/annealer.hpp"

namespace adhex::setup {
namespace {

// The figures behind these are in journal/sites-from-an-ecg.md.

constexpr std::size_t searches = 48;
constexpr std::size_t most_sites = 12;
/// Sites are free at first, since a search with few melts away from the recording.
constexpr Schedule exploring{2500, {0.03, 0.015}, {0, 0.06}};
/// A search is then drawn to the mean map, or has fewer sites.
constexpr Schedule settling{1000, {0.02, 0.003}, {0.01, 0.01}};
/// The cost of lying as far from the mean map as the searches do.
constexpr double pull_of_the_mean = 4;

/// A search that ends this much higher counts for 1/e in the mean map.
constexpr double telling_cost = 0.12;
/// The coarse heart's own error is so large that one that ends this much higher may be the truth.
constexpr double as_good = 0.5;
constexpr std::size_t most_rivals = 8;

/// `all` are in the order of their costs.
MeanMap mean_map(const SiteQuestion& question, const std::vector<Annealer>& all) {
  Values weights;
  for (const Annealer& one : all)
    weights.push_back(model::exp((all.front().cost() - one.cost()) / telling_cost));
  const double total = std::accumulate(weights.begin(), weights.end(), 0.0);
  MeanMap mean{Values(question.heart.nodes.size())};
  for (std::size_t i = 0; i < all.size(); ++i) {
    const Values map = all[i].map();
    for (std::size_t node = 0; node < map.size(); ++node)
      mean.times[node] += weights[i] / total * map[node];
  }
  // Even searches that agree are a few ticks from the truth.
  double variance = 4 * question.travel.tick * question.travel.tick;
  for (std::size_t i = 0; i < all.size(); ++i)
    variance += weights[i] / total * all[i].square_from(mean.times);
  mean.pull = pull_of_the_mean / variance;
  return mean;
}

}  // namespace

std::vector<Explanation> explain_signals(const SiteQuestion& question, int threads) {
  const std::vector<LeadValues> weights = weights_of(question);
  const auto anneal_each = [&](std::span<Annealer> some, const auto& anneal) {
    parallel_for(some.size(), threads, [&](std::size_t i) {
      const FlushSubnormals flush;
      anneal(some[i]);
    });
  };
  std::vector<Annealer> all;
  for (std::size_t seed = 0; seed < searches; ++seed) all.emplace_back(question, weights, seed);
  const std::size_t most = question.count.value_or(most_sites);
  anneal_each(all, [&](Annealer& one) { one.anneal(exploring, most); });
  std::ranges::stable_sort(all, {}, &Annealer::cost);
  const MeanMap mean = mean_map(question, all);
  std::erase_if(all, [highest = all.front().cost() + as_good](const Annealer& one) {
    return one.cost() > highest;
  });
  while (all.size() > most_rivals) all.pop_back();

  std::vector<Annealer> drawn = all;
  anneal_each(drawn, [&](Annealer& one) { one.anneal(settling, most, &mean); });
  const Annealer& taken = *std::ranges::min_element(drawn, {}, &Annealer::cost);
  anneal_each(all, [&](Annealer& one) {
    if (one.count() > taken.count()) one.anneal(settling, taken.count());
  });
  std::vector<Explanation> found{taken.explanation()};
  for (const Annealer& one : all)
    found.emplace_back(one.explanation()).apart = std::sqrt(one.square_from(taken.map()));
  return found;
}

}  // namespace adhex::setup
