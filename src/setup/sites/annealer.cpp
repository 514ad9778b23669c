#include "setup/sites/annealer.hpp"

#include <cfloat>
#include <cstring>
#include <numeric>

#include "base/hash.hpp"
#include "model/numbers/math.hpp"

namespace adhex::setup {
namespace {

// The figures behind these are in journal/sites-from-an-ecg.md.

constexpr int tries_of_a_site = 6;
constexpr int tries_of_the_clock = 2;
/// The shares of a site's tries that put it anywhere, and that change only its start.
constexpr double share_of_jumps = 0.3;
constexpr double share_of_delays = 0.15;
/// In ticks: the most by which a site jumps ahead of a front, its start changes, and the clock
/// does.
constexpr double longest_lead = 50;
constexpr double longest_delay = 14;
constexpr double longest_shift = 4;
constexpr double most_stretch = 0.1;
/// On the square of the speed's logarithm.
constexpr double price_of_speed = 3;
/// The coarse heart can't tell lower misfits apart.
constexpr double least_misfit = 0.005;

constexpr std::int16_t never_excited = 2 * TravelTimes::longest + 1;
constexpr std::size_t at_once = TravelTimes::padding;
using SomeTicks = std::int16_t __attribute__((vector_size(2 * at_once)));

SomeTicks some_of(const std::vector<std::int16_t>& ticks, std::size_t first) {
  SomeTicks some;
  std::memcpy(&some, &ticks[first], sizeof some);
  return some;
}

}  // namespace

std::vector<LeadValues> weights_of(const SiteQuestion& question) {
  double largest = DBL_MIN;
  for (const CoarseHeart::Node& node : question.heart.nodes) {
    for (const double weight : node.weights) largest = std::max(largest, std::abs(weight));
  }
  std::vector<LeadValues> weights;
  for (const CoarseHeart::Node& node : question.heart.nodes)
    weights.push_back(
        LeadValues::of([&](std::size_t lead) { return node.weights[lead] / largest; }));
  weights.resize(question.travel.candidates.front().ticks.size());
  return weights;
}

// The first sites start so long before the recording's middle, and leave room for earlier ones.
Annealer::Annealer(const SiteQuestion& question, std::span<const LeadValues> weights,
                   std::uint64_t seed)
    : question_(&question), weights_(weights), seed_(seed), sites_(question.count.value_or(3)) {
  constexpr int first_start = TravelTimes::longest / 4;
  constexpr int first_middle = first_start + TravelTimes::longest / 3;
  clock_.tick = question.travel.tick;
  clock_.zero = std::max(question.signals.middle() - first_middle * clock_.tick,
                         question.earliest - (first_start - 1) * clock_.tick);
  for (Site& site : sites_) site = {below(question.travel.candidates.size()), first_start};
}

void Annealer::anneal(const Schedule& schedule, std::size_t most, const MeanMap* drawn_to) {
  drawn_to_ = drawn_to;
  keep_sites(most);
  ticks_ = ticks_without(sites_.size());
  summed_ = {};
  for (std::size_t node = 0; node < ticks_.size(); ++node) summed_[ticks_[node]] += weights_[node];
  CoarseSignals::sum_up(summed_);
  cost_ = cost_of(summed_, ticks_, clock_);
  const auto [hottest, coldest] = schedule.temperature;
  const auto [first_price, last_price] = schedule.price_of_a_site;
  for (int round = 1; round <= schedule.rounds; ++round) {
    const double done = static_cast<double>(round) / schedule.rounds;
    temperature_ = hottest * model::exp(done * model::log(coldest / hottest));
    price_ = first_price + (last_price - first_price) * std::min(1.5 * done, 1.0);
    const bool may_add = !question_->count && sites_.size() < most;
    try_site(below(sites_.size() + (may_add ? 1 : 0)));
    for (int count = 0; count < tries_of_the_clock; ++count) try_clock();
  }
}

Values Annealer::map() const {
  Values times;
  for (const int ticks : ticks_without(sites_.size())) times.push_back(clock_.at(ticks));
  times.resize(question_->heart.nodes.size());
  return times;
}

double Annealer::square_from(const Values& map) const {
  return square_from(map, ticks_without(sites_.size()), clock_);
}

Explanation Annealer::explanation() const {
  Explanation found{
      .speed = question_->travel.tick / clock_.tick,
      .residual = std::sqrt(std::max(question_->signals.misfit(summed_, clock_), 0.0))};
  for (const Site& site : sites_)
    found.sites.push_back(
        {question_->heart.nodes[candidate(site.candidate).node].site, clock_.at(site.start)});
  std::ranges::stable_sort(found.sites, {}, &TimedPoint::time);
  return found;
}

double Annealer::share() { return (seeded_uniform(seed_, draws_++) + 1) / 2; }

int Annealer::below(std::size_t count) {
  return static_cast<int>(share() * static_cast<double>(count));
}

// The draws stand apart, since a compiler may take a product's factors in any order.
double Annealer::small() {
  double value = 2 * share() - 1;
  value *= share();
  return value * share();
}

void Annealer::lower(Ticks& ticks, const Site& site) const {
  const Ticks& travel = candidate(site.candidate).ticks;
  for (std::size_t first = 0; first < ticks.size(); first += at_once) {
    const SomeTicks own = some_of(travel, first) + static_cast<std::int16_t>(site.start);
    const SomeTicks least = own < some_of(ticks, first) ? own : some_of(ticks, first);
    std::memcpy(&ticks[first], &least, sizeof least);
  }
}

Annealer::Ticks Annealer::ticks_without(std::size_t left_out) const {
  Ticks ticks(weights_.size(), never_excited);
  for (std::size_t i = 0; i < sites_.size(); ++i) {
    if (i != left_out) lower(ticks, sites_[i]);
  }
  return ticks;
}

/// Moves the weights of the nodes that the site excites before the `rest` do.
void Annealer::add_site(const Site& site, const Ticks& rest, Excitation& excitation) const {
  const Ticks& travel = candidate(site.candidate).ticks;
  for (std::size_t first = 0; first < rest.size(); first += at_once) {
    const SomeTicks before = some_of(rest, first);
    const SomeTicks own = some_of(travel, first) + static_cast<std::int16_t>(site.start);
    const auto [low, high] = std::bit_cast<std::array<std::uint64_t, 2>>(own < before);
    // Each node has a bit, those of the second half between those of the first.
    constexpr std::uint64_t lowest_bits = 0x0001000100010001;
    for (std::uint64_t left = (low & lowest_bits) | (high & lowest_bits) << 8; left != 0;
         left &= left - 1) {
      const int bit = std::countr_zero(left);
      const std::size_t node = first + bit / 16 + bit % 16 / 2;
      const LeadValues weight = weights_[node];
      excitation[rest[node]] -= weight;
      excitation[travel[node] + site.start] += weight;
    }
  }
}

double Annealer::square_from(const Values& map, const Ticks& ticks, const TickClock& clock) const {
  double square = 0;
  double mass = 0;
  for (std::size_t node = 0; node < map.size(); ++node) {
    const double miss = clock.at(ticks[node]) - map[node];
    square += question_->heart.nodes[node].mass * miss * miss;
    mass += question_->heart.nodes[node].mass;
  }
  return square / mass;
}

double Annealer::cost_of(const Excitation& summed, const Ticks& ticks,
                         const TickClock& clock) const {
  const double slower = model::log(clock.tick / question_->travel.tick);
  return model::log(question_->signals.misfit(summed, clock) + least_misfit) +
         price_of_speed * slower * slower +
         (drawn_to_ != nullptr ? drawn_to_->pull * square_from(drawn_to_->times, ticks, clock) : 0);
}

bool Annealer::accepts(double cost, int more_sites) {
  if (!(cost + price_ * more_sites < cost_ - temperature_ * model::log(share()))) return false;
  cost_ = cost;
  return true;
}

void Annealer::keep_sites(std::size_t most) {
  while (sites_.size() > most) {
    std::vector<int> sums;
    for (std::size_t i = 0; i < sites_.size(); ++i) {
      const Ticks rest = ticks_without(i);
      sums.push_back(std::accumulate(rest.begin(), rest.end(), 0));
    }
    sites_.erase(sites_.begin() + (std::ranges::min_element(sums) - sums.begin()));
  }
}

/// Some other place or start for the site, or a new one ahead of the `rest`.
Annealer::Site Annealer::another(const std::optional<Site>& site, const Ticks& rest) {
  const double kind = share();
  double size = share();
  size *= share();
  if (!site || kind < share_of_jumps) {
    const int number = below(question_->travel.candidates.size());
    const int passing = rest[candidate(number).node];
    if (passing == never_excited) return {number, site.value().start};
    return {number, passing - 1 - static_cast<int>(longest_lead * size)};
  }
  const std::vector<int>& near = candidate(site->candidate).near;
  if (kind < share_of_jumps + share_of_delays) size = 0;
  return {near[static_cast<std::size_t>(size * static_cast<double>(near.size()))],
          site->start + static_cast<int>(std::round(longest_delay * small()))};
}

/// That of this number, or a new one. The others' excitation is summed only once for all tries.
void Annealer::try_site(std::size_t number) {
  const Ticks rest = ticks_without(number);
  Excitation others{};
  for (std::size_t node = 0; node < rest.size(); ++node) others[rest[node]] += weights_[node];
  std::optional<Site> site;
  if (number < sites_.size()) {
    site = sites_[number];
    sites_.erase(sites_.begin() + static_cast<std::ptrdiff_t>(number));
  }
  const auto attempt = [&](const std::optional<Site>& tried) {
    Excitation summed = others;
    Ticks ticks = drawn_to_ != nullptr ? rest : Ticks();
    if (tried) add_site(*tried, rest, summed);
    if (tried) lower(ticks, *tried);
    CoarseSignals::sum_up(summed);
    if (!accepts(cost_of(summed, ticks, clock_), (tried ? 1 : 0) - (site ? 1 : 0))) return;
    site = tried;
    summed_ = summed;
    ticks_ = std::move(ticks);
  };
  for (int count = 0; count < tries_of_a_site; ++count) {
    const Site tried = another(site, rest);
    if (tried.start >= 0 && tried.start <= TravelTimes::longest &&
        clock_.at(tried.start) >= question_->earliest)
      attempt(tried);
  }
  if (site && !question_->count && !sites_.empty()) attempt(std::nullopt);
  if (site) sites_.push_back(*site);
}

/// It is stretched about the recording's middle.
void Annealer::try_clock() {
  const double stretch = 1 + most_stretch * small();
  const double shift = longest_shift * small() * clock_.tick;
  const double middle = question_->signals.middle();
  const TickClock tried{middle + (clock_.zero - middle) * stretch + shift, clock_.tick * stretch};
  const double speed = question_->travel.tick / tried.tick;
  const int first = std::ranges::min(sites_, {}, &Site::start).start;
  if (speed >= question_->speeds[0] && speed <= question_->speeds[1] &&
      tried.at(first) >= question_->earliest && accepts(cost_of(summed_, ticks_, tried), 0))
    clock_ = tried;
}

}  // namespace adhex::setup
