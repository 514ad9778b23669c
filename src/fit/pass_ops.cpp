#include "fit/pass_ops.hpp"

#include <algorithm>

#include "fit/registers.hpp"
#include "fit/smoother.hpp"
#include "model/problem.hpp"

namespace adhex::fit {
namespace {

/// On the coarse grid, how far a pass left the levels from those of the first guess.
std::string moved_name(const Unknown& unknown, int pass) {
  return fmt::format("change.{}.{}", unknown.name, pass);
}

/// Has the job's grid take the levels of a pass.
void add_levels(const Unknown& unknown, int pass, Request& request) {
  request.prolonged.push_back(moved_name(unknown, pass));
  request.ops.emplace_back(Displace{unknown, moved_name(unknown, pass)});
}

}  // namespace

std::string passed_name(const std::string& target, int pass) {
  return fmt::format("passed.{}.{}", target, pass);
}

PassOps::Names PassOps::fine_names(int pass) const {
  Names names;
  for (const Unknown& unknown : settings_.unknowns) {
    for (const std::string& target : unknown.targets) names.push_back(passed_name(target, pass));
  }
  return names;
}

PassOps::Names PassOps::coarse_names(int pass) const {
  Names names;
  for (const Unknown& unknown : settings_.unknowns) {
    if (pass > 0) names.push_back(moved_name(unknown, pass));
  }
  for (int beat = 0; beat < settings_.timed_beats; ++beat) {
    for (const std::string& name : {model::observed_name(beat), model::weights_name(beat)})
      names.push_back(anchored_name(name, pass));
  }
  return names;
}

Request PassOps::run(const Descent& coarse) const {
  Request request{.then = Request::Then::run};
  const int pass = last_ + 1;
  for (const Unknown& unknown : settings_.unknowns) {
    if (pass == 0) {
      request.ops.emplace_back(Start{unknown});
      continue;
    }
    request.coarse_ops.insert(
        request.coarse_ops.end(),
        {coarse.recall(unknown), Deviate{unknown}, Copy{solution_name, moved_name(unknown, pass)}});
    add_levels(unknown, pass, request);
    objective_.add_expand(unknown, request.ops);
  }
  if (pass < 2) return request;
  request.coarse_ops.emplace_back(Drop{coarse_names(pass - 2)});
  request.ops.emplace_back(Drop{fine_names(pass - 2)});
  return request;
}

// The coarse grid sums the size of the change's gradient, and half its square.
Request PassOps::appraise(const Evaluated& found) const {
  Request request;
  for (const Unknown& unknown : settings_.unknowns) {
    request.ops.emplace_back(Appraise{unknown, objective_.term(unknown, found)});
    for (const std::string& target : unknown.targets)
      request.ops.emplace_back(Copy{target, passed_name(target, last_ + 1)});
    if (!may_show_edges()) continue;
    request.coarse_ops.insert(request.coarse_ops.end(),
                              {Copy{moved_name(unknown, last_ + 1), level_name(unknown.name)},
                               Appraise{unknown, {Regulariser::total_variation, 1, sharp_gradient}},
                               Appraise{unknown, {Regulariser::smoothness, 1}}});
  }
  return request;
}

double PassOps::take_jump(std::span<const double>& sums) const {
  double jump = 0;
  for (std::size_t u = 0; may_show_edges() && u < settings_.unknowns.size(); ++u) {
    const double variation = sums[Appraise::penalty];
    const double squares = 2 * sums[Appraise::sums + Appraise::penalty];
    if (variation > 0) jump = std::max(jump, squares / variation);
    sums = sums.subspan(2 * std::size_t{Appraise::sums});
  }
  return jump * settings_.coarse.value().spacing;
}

PassOps::Appraisal PassOps::appraisal(const Evaluated& found, const Evaluated& before,
                                      std::span<const double> sums) const {
  Appraisal appraisal{{found}, take_jump(sums)};
  Trial& trial = appraisal.trial;
  for (const Unknown& unknown : settings_.unknowns) {
    trial.take_penalty(unknown, objective_, before, sums);
    trial.on_bound = std::max(trial.on_bound, sums.front() / cells_);
    sums = sums.subspan(1);
  }
  return appraisal;
}

Request PassOps::hand_over() const {
  Request request{{Drop{fine_names(last_ - 1)}, Drop{fine_names(last_ + 1)}}};
  if (last_ == 0) return request;
  for (const Unknown& unknown : settings_.unknowns) {
    add_levels(unknown, last_, request);
    request.ops.emplace_back(Copy{level_name(unknown.name), start_name(unknown.name)});
  }
  return request;
}

}  // namespace adhex::fit
