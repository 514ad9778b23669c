#include "setup/sites/site_search.hpp"

#include <cfloat>
#include <cstring>
#include <numeric>
#include <sstream>
#include "setup/cutters/distances.hpp"

#include "base/hash.hpp"
#include "base/numerics.hpp"
#include "formats/parallel.hpp"
#include "model/numbers/math.hpp"

namespace adhex::setup {
namespace {

double tune(const char* name, double usual) { return getenv(name) ? atof(getenv(name)) : usual; }

// The figures behind these are in journal/sites-from-an-ecg.md.

const int searches = tune("S_CHAINS", 16);
const int rounds_of_a_search = tune("S_ROUNDS", 4000);
const int tries_of_a_site = tune("S_TRIES", 16);
constexpr int tries_of_the_clock = 2;
const std::size_t most_sites = tune("S_MOST", 12);
/// These are in the misfit's logarithm.
const double price_of_a_site = tune("S_PRICE", 0.05);
const double price_of_speed = tune("S_PS", 0);
const double jumps = tune("S_JUMP", 0.2);
const double hottest = tune("S_HOT", 0.1);
const double coldest = tune("S_COLD", 0.01);
/// The coarse heart's own error is so large that a search that ends this much higher is as good.
const double as_good = tune("S_GOOD", 0.3);
constexpr std::size_t most_rivals = 8;
/// Of the misfit. The coarse heart can't tell lower ones apart.
const double least_misfit = tune("S_FLOOR", 0.005);

constexpr std::int16_t never_excited = 2 * TravelTimes::longest + 1;
using Ticks = std::vector<std::int16_t>;

struct TimedCandidate {
  int candidate = 0;
  int start = 0;  ///< In ticks, up to the longest travel time.
};

class Annealer {
 public:
  Annealer(const SiteQuestion& question, const std::vector<LeadValues>& weights, std::uint64_t seed)
      : question_(question), weights_(weights), seed_(seed) {
    constexpr int first_start = TravelTimes::longest / 4;
    const auto [slowest, quickest] = question.speeds;
    clock_.tick = question.travel.tick / std::clamp(1.0, slowest, quickest);
    clock_.zero = std::max(question.signals.middle() - 2.3 * first_start * clock_.tick,
                           question.earliest - (first_start - 1) * clock_.tick);
    sites_.resize(question.count.value_or(3));
    for (TimedCandidate& site : sites_) site = {below(candidates().size()), first_start};
  }

  void reseed(std::uint64_t seed) { seed_ = seed; }
  double price_ = price_of_a_site;
  void anneal(int rounds, double from, double to, std::size_t most) {
    sites_.resize(std::min(sites_.size(), most));
    cost_ = INFINITY;
    for (int round = 0; round < rounds; ++round) {
      temperature_ = from * model::exp(model::log(to / from) * round / rounds);
      const bool may_add = !question_.count && sites_.size() < most;
      try_site(below(sites_.size() + (may_add ? 1 : 0)));
    }
  }

  void oracle(const char* text) {
    std::istringstream in(text);
    sites_.clear();
    clock_ = {-1.5 - 20 * question_.travel.tick, question_.travel.tick};
    for (double x, y, z, t; in >> x >> y >> z >> t;) {
      auto it = std::ranges::min_element(candidates(), {}, [&](auto& c) { return distance(question_.heart.nodes[c.node].site, Point{x, y, z}); });
      sites_.push_back({int(it - candidates().begin()), 20 + int(t / clock_.tick)});
    }
  }
  std::size_t count() const { return sites_.size(); }
  double cost() const { return cost_; }
  /// Puts the sites first that excite the most nodes.
  void order_sites() {
    const Ticks all = ticks_without(sites_.size());
    std::vector<std::pair<int, std::size_t>> shares;
    for (std::size_t i = 0; i < sites_.size(); ++i) {
      const Ticks rest = ticks_without(i);
      shares.emplace_back(
          std::transform_reduce(all.begin(), all.end(), rest.begin(), 0, std::plus(), std::minus()), i);
    }
    std::ranges::sort(shares);
    const std::vector<TimedCandidate> before = std::exchange(sites_, {});
    for (const auto& share : shares) sites_.push_back(before[share.second]);
  }

  /// ms, on the recording's clock.
  Values map() const {
    Values times;
    for (const int ticks : ticks_without(sites_.size())) times.push_back(clock_.at(ticks));
    return times;
  }

  Explanation explanation() const {
    Explanation found{.speed = question_.travel.tick / clock_.tick,
                      .residual = std::sqrt(question_.signals.misfit(summed_, clock_))};
    for (const TimedCandidate& site : sites_) {
      const int node = candidates()[site.candidate].node;
      found.sites.push_back({question_.heart.nodes[node].site, clock_.at(site.start)});
    }
    std::ranges::stable_sort(found.sites, {}, &TimedPoint::time);
    return found;
  }

 private:
  const std::vector<TravelTimes::Candidate>& candidates() const {
    return question_.travel.candidates;
  }

  /// From -1 to 1.
  double draw() { return seeded_uniform(seed_, draws_++); }
  double share() { return (draw() + 1) / 2; }
  int below(std::size_t count) { return static_cast<int>(share() * static_cast<double>(count)); }
  /// Mostly far smaller than 1.
  double small() { return draw() * share() * share(); }

  Ticks ticks_without(std::size_t left_out) const {
    Ticks ticks(weights_.size(), never_excited);
    for (std::size_t i = 0; i < sites_.size(); ++i) {
      if (i == left_out) continue;
      for (std::size_t first = 0; first < ticks.size(); first += lanes) {
        const Eight own = ticks_of(sites_[i], first);
        const Eight least = own < eight_at(ticks, first) ? own : eight_at(ticks, first);
        std::memcpy(&ticks[first], &least, sizeof least);
      }
    }
    return ticks;
  }

  static constexpr std::size_t lanes = TravelTimes::padding;
  using Eight = std::int16_t __attribute__((vector_size(2 * lanes)));

  static Eight eight_at(const Ticks& ticks, std::size_t first) {
    Eight eight;
    std::memcpy(&eight, &ticks[first], sizeof eight);
    return eight;
  }
  Eight ticks_of(const TimedCandidate& site, std::size_t first) const {
    return eight_at(candidates()[site.candidate].ticks, first) + static_cast<std::int16_t>(site.start);
  }

  /// Moves the weights of the nodes that the site excites before the `rest` do.
  void add_site(const TimedCandidate& site, const Ticks& rest, Excitation& excitation) const {
    for (std::size_t first = 0; first < rest.size(); first += lanes) {
      const Eight before = eight_at(rest, first);
      const Eight own = ticks_of(site, first);
      const Eight is_earlier = own < before;
      if (std::bit_cast<__uint128_t>(is_earlier) == 0) continue;
      const Eight now = is_earlier ? own : before;
      for (std::size_t lane = 0; lane < lanes; ++lane) {
        excitation[before[lane]] -= weights_[first + lane];
        excitation[now[lane]] += weights_[first + lane];
      }
    }
  }

  double cost_of(const Excitation& summed, const TickClock& clock, std::size_t sites) const {
    const double ls = model::log(clock.tick / question_.travel.tick);
    return model::log(question_.signals.misfit(summed, clock) + least_misfit) +
           price_of_speed * ls * ls + price_ * static_cast<double>(sites);
  }

  bool accepts(double cost) {
    if (!(cost < cost_ - temperature_ * model::log(share()))) return false;
    cost_ = cost;
    return true;
  }

  /// Some other place or start for the site, or a new one ahead of the `rest`.
  TimedCandidate another(const std::optional<TimedCandidate>& site, const Ticks& rest) {
    const double kind = share();
    if (!site || kind < jumps) {
      const int candidate = below(candidates().size());
      const int passing = rest[candidates()[candidate].node];
      if (passing == never_excited) return {candidate, site.value().start};
      return {candidate, passing - 1 - static_cast<int>(50 * share() * share())};
    }
    const std::vector<int>& near = candidates()[site->candidate].near;
    const double outwards = kind < jumps + 0.15 ? 0 : share() * share();
    return {near[static_cast<std::size_t>(outwards * static_cast<double>(near.size()))],
            site->start + static_cast<int>(std::round(14 * small()))};
  }

  /// That of this number, or a new one. The others' excitation is summed only once for all tries.
  void try_site(std::size_t number) {
    const Ticks rest = ticks_without(number);
    Excitation others{};
    for (std::size_t node = 0; node < rest.size(); ++node) others[rest[node]] += weights_[node];
    std::optional<TimedCandidate> site;
    if (number < sites_.size()) {
      site = sites_[number];
      sites_.erase(sites_.begin() + static_cast<std::ptrdiff_t>(number));
    }
    const auto attempt = [&](const std::optional<TimedCandidate>& tried) {
      Excitation summed = others;
      if (tried) add_site(*tried, rest, summed);
      CoarseSignals::sum_up(summed);
      if (!accepts(cost_of(summed, clock_, sites_.size() + (tried ? 1 : 0)))) return;
      site = tried;
      summed_ = summed;
    };
    if (cost_ == INFINITY) attempt(site);
    for (int count = 0; count < tries_of_a_site; ++count) {
      const TimedCandidate tried = another(site, rest);
      if (tried.start >= 0 && tried.start <= TravelTimes::longest &&
          clock_.at(tried.start) >= question_.earliest)
        attempt(tried);
    }
    if (site && !question_.count && !sites_.empty()) attempt(std::nullopt);
    if (site) sites_.push_back(*site);
    for (int count = 0; count < tries_of_the_clock; ++count) try_clock();
  }

  /// It is stretched about the recording's middle.
  void try_clock() {
    const double stretch = 1 + 0.1 * small();
    const double middle = question_.signals.middle();
    const TickClock tried{middle + (clock_.zero - middle) * stretch + 4 * small() * clock_.tick,
                          clock_.tick * stretch};
    const double speed = question_.travel.tick / tried.tick;
    const int first = std::ranges::min(sites_, {}, &TimedCandidate::start).start;
    if (speed >= question_.speeds[0] && speed <= question_.speeds[1] &&
        tried.at(first) >= question_.earliest && accepts(cost_of(summed_, tried, sites_.size())))
      clock_ = tried;
  }

  const SiteQuestion& question_;
  const std::vector<LeadValues>& weights_;  ///< Of each node.
  std::uint64_t seed_;
  std::uint64_t draws_ = 0;
  double temperature_ = 0;
  std::vector<TimedCandidate> sites_;
  TickClock clock_;
  /// These two are of those sites, once a try has been accepted.
  Excitation summed_{};
  double cost_ = INFINITY;
};

/// They are scaled to suit floats.
std::vector<LeadValues> weights_of(const SiteQuestion& question) {
  double largest = DBL_MIN;
  for (const CoarseHeart::Node& node : question.heart.nodes) {
    for (const double weight : node.weights) largest = std::max(largest, std::abs(weight));
  }
  std::vector<LeadValues> weights;
  for (const CoarseHeart::Node& node : question.heart.nodes)
    weights.push_back(LeadValues::of([&](std::size_t lead) { return node.weights[lead] / largest; }));
  weights.resize(question.travel.candidates.front().ticks.size());
  return weights;
}

double rms_difference(const CoarseHeart& heart, const Values& one, const Values& other) {
  double square = 0;
  double mass = 0;
  for (std::size_t i = 0; i < heart.nodes.size(); ++i) {
    square += heart.nodes[i].mass * (one[i] - other[i]) * (one[i] - other[i]);
    mass += heart.nodes[i].mass;
  }
  return std::sqrt(square / mass);
}

}  // namespace

// Of those that are as good as the best, the one whose map is nearest to the others' is taken.
std::vector<Explanation> explain_signals(const SiteQuestion& question, int threads) {
  const std::vector<LeadValues> weights = weights_of(question);
  std::vector<Annealer> all;
  for (int seed = 0; seed < searches; ++seed) all.emplace_back(question, weights, seed);
  const int stages = tune("S_STAGES", 20);
  const auto temperature = [&](int stage) { return hottest * model::exp(model::log(coldest / hottest) * stage / stages); };
  for (int stage = 0; stage < stages; ++stage) {
    parallel_for(all.size(), threads, [&](std::size_t i) {
      const FlushSubnormals flush;
      if (getenv("S_ORACLE") && stage == 0) all[i].oracle(getenv("S_INIT"));
      all[i].price_ = std::lerp(tune("S_PRICE0", price_of_a_site), price_of_a_site, std::min(1.0, 1.5 * stage / stages));
      all[i].anneal(rounds_of_a_search / stages, temperature(stage), temperature(stage + 1), question.count.value_or(most_sites));
      all[i].order_sites();
    });
    std::vector<int> order(all.size());
    std::iota(order.begin(), order.end(), 0);
    std::ranges::stable_sort(order, {}, [&](int i) { return all[i].cost(); });
    if (getenv("S_TRACE")) fmt::print(stderr, "T {:.3f} {:.2f} {:.2f} {:.2f} K {}\n", temperature(stage), all[order[0]].cost(), all[order[all.size() / 2]].cost(), all[order.back()].cost(), all[order[0]].count());
    for (int k = 0; stage + 1 < stages && k < tune("S_CULL", 0); ++k) {
      Annealer* worst = &all[order[all.size() - 1 - k]];
      std::destroy_at(worst);
      std::construct_at(worst, all[order[k]])->reseed(1000 * (stage + 1) + k);
    }
  }
  if (const char* dump = getenv("S_DUMP")) {
    FILE* file = fopen(dump, "w");
    for (auto& n : question.heart.nodes) fmt::print(file, "{} {} {} {} ", n.place[0], n.place[1], n.place[2], n.mass);
    fmt::print(file, "\n");
    for (auto& one : all) {
      fmt::print(file, "{} {} {} {} ", one.cost(), one.count(), one.explanation().speed, one.explanation().residual);
      for (double t : one.map()) fmt::print(file, "{:.2f} ", t);
      fmt::print(file, "\n");
    }
    fclose(file);
  }
  std::vector<Annealer*> good;
  for (Annealer& one : all) good.push_back(&one);
  std::ranges::stable_sort(good, {}, &Annealer::cost);
  const double highest = good.front()->cost() + as_good;
  std::erase_if(good, [&](const Annealer* one) { return one->cost() > highest; });
  good.resize(std::min(good.size(), most_rivals + 1));

  const auto oddness = [&](const Annealer* one) {
    double sum = 0;
    for (const Annealer* other : good) sum += rms_difference(question.heart, one->map(), other->map());
    return sum;
  };
  const auto taken = std::ranges::min_element(good, {}, oddness);
  std::rotate(good.begin(), taken, taken + 1);
  const std::size_t count = good.front()->count();
  const Values map = good.front()->map();
  std::vector<Explanation> found(good.size());
  parallel_for(good.size(), threads, [&](std::size_t i) {
    const FlushSubnormals flush;
    if (good[i]->count() > count) good[i]->anneal(rounds_of_a_search / 8, 2 * coldest, coldest, count);
    found[i] = good[i]->explanation();
    found[i].apart = rms_difference(question.heart, map, good[i]->map());
  });
  return found;
}

}  // namespace adhex::setup
