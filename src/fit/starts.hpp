// A fit whose fronts may enter from outside the grid searches from several starts.
//
// Descent carries no source across the grid's edge, and a cone that is fitted to the times can't
// tell an entering front from one that a scar has bent. So only the loss decides. The job's own
// sources and recordings are those of the entering fronts. Each such beat also has an InsideStart,
// with the sites as they were given or found, and with the points that those leave to be fitted.
// Two searches are compared on the points that both fit, or one would gain by the noise of the
// rest.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "fit/optimiser.hpp"

namespace adhex::fit {

/// The beats that take their InsideStart.
using InsideBeats = std::set<int>;

/// The input that stands in for `input` in an InsideStart.
inline std::string inside_name(const std::string& input) { return "inside." + input; }

/// Those of a beat's inputs that may have a stand-in.
std::vector<std::string> inputs_of_start(int beat);

/// With the sources of that start.
Settings started_from(Settings settings, const InsideBeats& start);

/// A finished search.
struct Tried {
  InsideBeats start;
  double loss = 0;
  Values misfits;  ///< Of each beat.
  ADHEX_FIELDS(start, loss, misfits)
};

/// Adds `last` to those tried. It was measured on the same points as `best`, the best of them.
/// Those points differ from one pair to the next, so it gets a loss that has the same ratio to the
/// best's.
void add_rival(const Settings& settings, const Tried& best, Tried last, std::vector<Tried>& tried);

/// The second start takes the other way in every beat, and the third gives each beat its better
/// one. But one wrong beat spoils the fields for all. So the best start is then tried with one more
/// beat inside, and with one less, for as long as that pays.
std::optional<InsideBeats> next_start(const Settings& settings, std::span<const Tried> tried);

/// What so many searches count for in a fit's progress. Nobody knows how many will follow the
/// third, so each of those adds less than the last.
double searches_counted(const Settings& settings, double searches);

/// The lower wins. An entering front has more freedom, so it must gain more than a little.
double score(const Settings& settings, const InsideBeats& start, double loss);

/// `tried` is not empty. Of equal ones it is the first.
std::size_t best_of(const Settings& settings, std::span<const Tried> tried);

/// Where the result of the search of that number is put by.
inline std::string tried_name(const std::string& name, std::size_t search) {
  return "tried." + name + "." + std::to_string(search);
}

}  // namespace adhex::fit
