#include "setup/velocities/typical_fronts.hpp"

#include <algorithm>
#include <atomic>

#include "base/numerics.hpp"
#include "formats/parallel.hpp"
#include "setup/doubts/tissue.hpp"

namespace adhex::setup {
namespace {

/// From one rung to the next, the sum of the conductivities grows by this, and so the stiffness at
/// most. A pair that is stable in the job is then within the stable part of both rungs' curves.
constexpr double rung_growth = 1.35;
/// Its ratio is 400.
constexpr int top_rung = 20;

constexpr BothWays<Course> course_of{Course::along_fibre, Course::across_fibre};

double ratio_at(int rung) {
  double sum = 1;
  for (int i = 0; i < rung; ++i) sum *= rung_growth;
  return sum - 1;
}

int rung_below(double ratio) {
  int rung = 0;
  while (rung + 1 < top_rung && ratio_at(rung + 1) <= ratio) ++rung;
  return rung;
}

bool are_alike(const std::vector<PlaneFront>& some, const std::vector<PlaneFront>& others) {
  return std::ranges::equal(some, others, &PlaneFront::is_like);
}

}  // namespace

Spread spread_of(const std::vector<Conductivities>& pairs, int way) {
  Spread spread;
  for (const Conductivities& pair : pairs) spread.add(pair[way]);
  return spread;
}

TypicalFronts::TypicalFronts(model::Problem problem, Values tissue, double converged, Aim aim,
                             bool both_sides, Course last, int threads)
    : problem_(std::move(problem)),
      tissue_(std::move(tissue)),
      converged_(converged),
      aim_(aim),
      both_sides_(both_sides),
      last_(last),
      threads_(threads) {
  for (const int way : {0, 1})
    oblique_[way] = !are_alike(fronts(way, 1, last), fronts(way, 9, last));
}

PlaneFront TypicalFronts::front(Course course, double ratio, Values tissue) const {
  const int way = course == Course::along_fibre ? 0 : 1;
  if (oblique_[way]) tissue[1 - way] = ratio * tissue[way];
  return {problem_, std::move(tissue), course, converged_, aim_};
}

std::vector<PlaneFront> TypicalFronts::fronts(int way, double ratio, Course last) const {
  std::vector<PlaneFront> found{front(course_of[way], ratio, tissue_)};
  if (way == 0) return found;
  // Equal velocities then give the very same conductivities.
  const PlaneFront along = front(Course::along_fibre, ratio, tissue_);
  if (!oblique_[0] && !oblique_[1] && along.is_like(found.front())) found = std::vector{along};
  if (!both_sides_) return found;
  for (const Course course : {Course::aside, Course::diagonal, Course::other_diagonal}) {
    if (course > last) break;
    const PlaneFront next = front(course, ratio, tissue_);
    if (std::ranges::none_of(found, [&](const PlaneFront& one) { return next.is_like(one); }))
      found.push_back(next);
  }
  return found;
}

bool TypicalFronts::cover(const std::vector<Conductivities>& pairs) {
  struct Need {
    CurveTracer* tracer;
    double least;
    double most;
  };
  std::vector<Need> needs;
  for (const int way : {0, 1}) {
    const Spread own = spread_of(pairs, way);
    const Spread other = spread_of(pairs, 1 - way);
    Spread rungs;
    for (const auto& known : rungs_[way]) rungs.add(known.first);
    for (const Conductivities& pair : pairs) {
      const int rung = oblique_[way] ? rung_below(ratio_for(way, pair)) : 0;
      rungs.add(rung);
      if (oblique_[way]) rungs.add(rung + 1);
    }
    for (int rung = static_cast<int>(rungs.least); rung <= rungs.most; ++rung) {
      if (!rungs_[way].contains(rung))
        rungs_[way].emplace(rung, fronts(way, ratio_at(rung), last_));
      Need need{&rungs_[way].at(rung), own.least, own.most};
      if (oblique_[way]) {
        // It serves the ratios up to its neighbours', whose conductivities differ from its own.
        const double above = rung == top_rung ? INFINITY : ratio_at(rung + 1);
        const double below = ratio_at(std::max(rung - 1, 0));
        need.least = std::clamp(other.least / above, own.least, own.most) / rung_growth;
        need.most = std::clamp(other.most / below, own.least, own.most) * rung_growth;
      }
      needs.push_back(need);
    }
  }
  std::atomic<bool> grown = false;
  parallel_for(needs.size(), threads_, [&](std::size_t i) {
    const FlushSubnormals flush;
    if (needs[i].tracer->reach(needs[i].least, needs[i].most)) grown = true;
  });
  for (const int way : {0, 1}) fill_table(way);
  return grown;
}

void TypicalFronts::fill_table(int way) {
  SpeedTable& table = tables_[way] = {};
  for (const auto& [rung, tracer] : rungs_[way]) {
    if (!tracer.curve()) continue;
    table.ratios.push_back(ratio_at(rung));
    for (double& speed : table.curves.emplace_back(*tracer.curve()).speeds) speed *= factors_[way];
  }
}

bool TypicalFronts::covers(int way, const Conductivities& pair) const {
  return !oblique_[way] || ratio_for(way, pair) <= ratio_at(top_rung);
}

void TypicalFronts::scale(int way, double factor) {
  factors_[way] = factor;
  fill_table(way);
}

/// The pair's own, but well within the measured part of its curve.
double TypicalFronts::trial_conductivity(int way, const Conductivities& pair) const {
  const Values roots = tables_[way].at(ratio_for(way, pair)).roots;
  return std::min(std::max(pair[way], 2 * roots[1] * roots[1]), roots.back() * roots.back() / 2);
}

Spread TypicalFronts::relative_speeds(int way, const Conductivities& pair,
                                      const std::vector<Values>& tissues, const Wait& wait) const {
  const double ratio = std::min(ratio_for(way, pair), tables_[way].ratios.back());
  const double conductivity = trial_conductivity(way, pair);
  const double usual = front(course_of[way], ratio, tissue_).speed(conductivity);
  Tally speeds;
  for (const Values& tissue : tissues) {
    const PlaneFront one = front(course_of[way], ratio, tissue);
    const std::vector<Values> states =
        Membrane(equation_of(problem_), tissue)
            .idle_states(wait.start, wait.first, wait.last, problem_.dt);
    parallel_for(states.size(), threads_, [&](std::size_t i) {
      const FlushSubnormals flush;
      const double speed = usual > 0 ? one.speed(conductivity, states[i]) / usual : 1;
      speeds.add({1, speed, speed});
    });
  }
  return speeds.total();
}

bool TypicalFronts::has_typical_speed(int way, const Conductivities& pair,
                                      const Values& tissue) const {
  const double ratio = std::min(ratio_for(way, pair), tables_[way].ratios.back());
  const auto speed = [&](const Values& cells) {
    return front(course_of[way], ratio, cells).speed(trial_conductivity(way, pair));
  };
  return std::abs(speed(tissue) - speed(tissue_)) < 1e-9 * speed(tissue_);
}

Spread TypicalFronts::speeds_across(const Conductivities& pair, Course last) const {
  const std::vector<PlaneFront> sides =
      fronts(1, std::min(ratio_for(1, pair), tables_[1].ratios.back()), last);
  if (sides.size() == 1) return {};
  const Values roots = tables_[1].at(ratio_for(1, pair)).roots;
  const double conductivity = std::clamp(pair[1], roots[1] * roots[1], roots.back() * roots.back());
  Spread speeds;
  for (const PlaneFront& side : sides) speeds.add(side.speed(conductivity));
  return speeds;
}

}  // namespace adhex::setup
