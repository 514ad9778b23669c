#include "membership/node_health.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

namespace adhex::membership {
namespace {

using namespace std::chrono_literals;

/// A node below the first pace lags until it is above the second. The gap keeps a node that is near
/// one of them from changing sides at every measure.
constexpr double lagging_pace = 0.7;
constexpr double recovered = 0.8;
/// The rates of healthy virtual machines swing so much that only a node below this is called slow.
constexpr double slow_pace = 0.55;
/// Above this, a node gets its even part of a new job's blocks, and the search lightens it.
constexpr double crippled_pace = 0.55;
/// The weights of a new measure, of which a job gives three a second.
constexpr double weight_lately = 0.5;
constexpr double weight_usually = 0.01;
/// A host takes time from its guests in spells, most of which are over by then. A longer one is
/// a change of the node's usual pace.
constexpr Duration passing_spell = 10s;
/// A first guess counts as so many measures.
constexpr double first_guess_measures = 5;
/// Trials come every five seconds.
constexpr double measures_in_a_trial = 15;

}  // namespace

void Finding::confirm(Duration now) {
  if (now - confirmed_ > 1h) times_ = 0;
  if (!holds(now)) {
    times_ = std::min(times_ + 1, 6);
    since_ = now;
  }
  confirmed_ = now;
  until_ = now + 30s * (1 << times_);
}

void NodeHealth::measure(Duration now, double pace, double available) {
  lately_ += weight_lately * (pace - lately_);
  available_ = available;
  judge_threads(now);
  add_to_usual(pace, 1);
}

void NodeHealth::take_trial(Duration now, double pace) {
  add_to_usual(pace, measures_in_a_trial);
  if (!threads_.holds(now)) return;
  lately_ += weight_lately * (pace - lately_);
  judge_threads(now);
}

void NodeHealth::blame_starving(Duration now, double pace) {
  lately_ = pace;
  starves_until_ = now + passing_spell;
  judge_threads(now);
}

void NodeHealth::judge_threads(Duration now) {
  if (lately_ >= (threads_.holds(now) ? recovered : lagging_pace)) {
    if (threads_.holds(now) && usual_ < crippled_pace) restart_usual(1);
    return threads_.lift();
  }
  threads_.confirm(now);
  if (now - threads_.since() > passing_spell && lately_ < lagging_pace * usual_)
    restart_usual(lately_);
}

void NodeHealth::restart_usual(double first_guess) {
  usual_ = first_guess;
  measures_ = 0;
}

/// At first it is the mean of all so far. A trial is a brief look, so none outweighs the first
/// guess.
void NodeHealth::add_to_usual(double pace, double measures) {
  const double count = std::min(measures, first_guess_measures);
  measures_ += count;
  const double weight =
      std::max(measures * weight_usually, count / (first_guess_measures + measures_));
  usual_ += weight * (pace - usual_);
}

/// A node that has lost its blocks holds no job back, but would again if it had them.
void NodeHealth::blame_link(Duration now, double pace) {
  link_pace_ = link_.holds(now) ? std::min(link_pace_, pace) : pace;
  link_.confirm(now);
}

void NodeHealth::acquit_link_if_blamed_after(Duration time) {
  if (link_.since() > time) link_.lift();
}

double NodeHealth::pace(Duration now) const {
  return std::min(threads_.holds(now) ? lately_ : 1, link_.holds(now) ? link_pace_ : 1);
}

double NodeHealth::lasting_pace(Duration now) const {
  return std::min(usual_ < crippled_pace ? usual_ : 1, link_.holds(now) ? link_pace_ : 1);
}

/// A node that lacks time for its threads is late with its messages too, so that comes first.
std::string NodeHealth::slowness(Duration now) const {
  std::vector<std::string> parts;
  if (has_slow_threads(now)) parts.push_back(speed_in_words());
  if (stalls(now)) parts.emplace_back("stands still for most of the time");
  if (has_slow_link(now)) parts.emplace_back("has a slow link");
  if (has_slow_disk(now)) parts.emplace_back("has a slow disk");
  return fmt::to_string(fmt::join(parts, " and "));
}

std::string NodeHealth::lag(Duration now) const {
  const std::string words = slowness(now);
  return words.empty() && threads_.holds(now) ? speed_in_words() : words;
}

bool NodeHealth::has_slow_threads(Duration now) const {
  return threads_.holds(now) && lately_ < slow_pace * available_;
}

std::string NodeHealth::speed_in_words() const {
  return fmt::format("runs at {:.0f}% of its speed", 100 * lately_);
}

double NodeHealth::usual() const { return std::max(std::round(20 * usual_), 1.0) / 20; }

}  // namespace adhex::membership
