// One search for the sites whose fronts explain a recording's signals, by simulated annealing.
//
// A node is excited at the least of each site's start plus its travel time. The search moves, adds
// and removes sites, and shifts and stretches the clock. Its cost is the logarithm of the misfit,
// plus a price for each site and one for a speed other than the job's.
#pragma once

#include "setup/sites/coarse_signals.hpp"
#include "setup/sites/find_sites.hpp"

namespace adhex::setup {

struct SiteQuestion {
  const CoarseHeart& heart;
  const TravelTimes& travel;
  const CoarseSignals& signals;
  std::optional<std::size_t> count;  ///< Of the sites, if it is known.
  std::array<double, 2> speeds{};    ///< The least and the most, over that of the travel times.
  double earliest = -INFINITY;       ///< The recording's time before which no site starts.
};

struct Explanation {
  std::vector<TimedPoint> sites;  ///< From the first on, with the recording's times.
  double speed = 1;               ///< Over that of the travel times.
  double residual = 0;            ///< Relative to the recording.
  double apart = 0;               ///< ms: the RMS difference of its map from the first one's.
};

/// Each pair is the first value and the last.
struct Schedule {
  int rounds = 0;
  std::array<double, 2> temperature{};
  std::array<double, 2> price_of_a_site{};
};

/// A map to which a search is drawn.
struct MeanMap {
  Values times;     ///< Of each node.
  double pull = 0;  ///< The cost of each ms^2 of the mean square difference.
};

/// Those of the heart's nodes, padded as the travel times are, and scaled to suit floats.
std::vector<LeadValues> weights_of(const SiteQuestion& question);

class Annealer {
 public:
  /// The question and its weights must outlive it.
  Annealer(const SiteQuestion& question, std::span<const LeadValues> weights, std::uint64_t seed);

  /// Goes on from its present sites, of which it first keeps the `most` that matter most.
  void anneal(const Schedule& schedule, std::size_t most, const MeanMap* drawn_to = nullptr);

  // These are of its present sites, once it has annealed.
  std::size_t count() const { return sites_.size(); }
  double cost() const { return cost_ + price_ * static_cast<double>(sites_.size()); }
  /// ms, on the recording's clock.
  Values map() const;
  /// ms^2: the mean square of its difference from another.
  double square_from(const Values& map) const;
  Explanation explanation() const;

 private:
  struct Site {
    int candidate = 0;
    int start = 0;  ///< In ticks, up to the longest travel time.
  };
  using Ticks = std::vector<std::int16_t>;  ///< Of each node.

  const TravelTimes::Candidate& candidate(int number) const {
    return question_->travel.candidates[number];
  }

  double share();  ///< These three are random. This one is from 0 to 1.
  int below(std::size_t count);
  double small();  ///< From -1 to 1, and mostly far nearer to 0.

  void lower(Ticks& ticks, const Site& site) const;
  Ticks ticks_without(std::size_t left_out) const;
  void add_site(const Site& site, const Ticks& rest, Excitation& excitation) const;
  double square_from(const Values& map, const Ticks& ticks, const TickClock& clock) const;
  /// Without the sites' price. `ticks` are needed only if it is drawn to a map.
  double cost_of(const Excitation& summed, const Ticks& ticks, const TickClock& clock) const;
  bool accepts(double cost, int more_sites);

  void keep_sites(std::size_t most);
  Site another(const std::optional<Site>& site, const Ticks& rest);
  void try_site(std::size_t number);
  void try_clock();

  const SiteQuestion* question_;
  std::span<const LeadValues> weights_;
  std::uint64_t seed_;
  std::uint64_t draws_ = 0;
  double temperature_ = 0;
  double price_ = 0;
  const MeanMap* drawn_to_ = nullptr;
  std::vector<Site> sites_;
  TickClock clock_;
  // These three follow from the sites and the clock.
  Excitation summed_{};
  Ticks ticks_;  ///< Only while it is drawn to a map.
  double cost_ = 0;
};

}  // namespace adhex::setup
