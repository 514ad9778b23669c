// A site that the job lacks, and that fires just before the front would reach it, leaves no minimum
// in the map. A fit explains it by a patch of very fast tissue, and slows or quickens what lies
// round that. The figures are in journal/bugs/truth-3.md.
#include "driver/phases/checks.hpp"
#include "model/numbers/math.hpp"
#include "model/parameter_names.hpp"

namespace adhex::driver {
namespace {

using fit::Combine;
using fit::Map;
using fit::Pair;

/// Over the guess, over the mean, and over the tissue within `background` mm, which a smooth
/// field's peak is not.
constexpr double least_excess = 1.6;
constexpr double background = 5;
/// Of the tissue. More is no patch, but the healthy part of tissue that the guess takes for scar.
constexpr double most_fast_share = 0.25;
constexpr double fast_width = 0.5;  // mm
/// Cells of whose surroundings, in mm, the patch is this share have made up for it.
constexpr double surroundings = 2;
constexpr double least_near_share = 0.05;

/// S/m. It keeps the ratio finite in a given scar.
constexpr double least_guess = 1e-12;

const std::string fast_name = "fast.patch";
const std::string ratio_name = "fast.ratio";

/// Keeps the marked cells whose logarithm exceeds its background's by so much, and counts them.
Ops keeping_contrast(const Fitted& fitted, double excess) {
  const std::string around = "fast.around";
  Ops ops{sweep::Copy{ratio_name, around}};
  add_blur(fitted, around, background, ops);
  ops.insert(ops.end(),
             {Combine{around, {{1, ratio_name}, {-1, around}}, -excess}, Map{Map::positive, around},
              Pair{fast_name, Pair::product, fast_name, around}, fit::Drop{{around}},
              fit::SumRegions{fast_name}});
  return ops;
}

}  // namespace

Routine doubt_fast_patches(const Fitted& fitted) {
  const fit::Settings& settings = fitted.settings;
  if (!fitted.is_heart() || settings.timed_beats == 0 || settings.regions > 0 ||
      fitted.is_first_look())
    co_return;
  Ops ops{Combine{fast_name}};
  double fields = 0;
  for (const std::string& name : differentiated(fitted.problem)) {
    if (!model::is_conductivity(name)) continue;
    ops.insert(ops.end(),
               {Combine{ratio_name, {{1, fit::guess_name(name)}}, least_guess},
                Pair{ratio_name, Pair::quotient, name, ratio_name}, Map{Map::log_size, ratio_name},
                Combine{fast_name, {{1, fast_name}, {1, ratio_name}}}});
    ++fields;
  }
  if (fields == 0) co_return;
  add_blur(fitted, fast_name, fast_width, ops);
  ops.emplace_back(fit::SumRegions{fast_name});
  Values sums;
  co_await fitted.fit.add_up(std::move(ops), sums);
  const double cells = sums[1];
  const double excess = fields * model::log(least_excess);
  ops = {Combine{ratio_name, {{1, fast_name}}},
         Combine{fast_name, {{1, fast_name}}, -excess - std::max(sums[0] / cells, 0.0)},
         Map{Map::positive, fast_name}, fit::SumRegions{fast_name}};
  co_await fitted.fit.add_up(std::move(ops), sums);
  double in_patches = 0;
  if (sums[0] > 0 && sums[0] <= most_fast_share * cells) {
    co_await fitted.fit.add_up(keeping_contrast(fitted, excess), sums);
    in_patches = sums[0];
  }
  ops = {fit::Drop{{ratio_name}}};
  if (in_patches > 0) {
    add_blur(fitted, fast_name, surroundings, ops);
    ops.insert(ops.end(),
               {Combine{fast_name, {{1, fast_name}}, -least_near_share},
                Map{Map::positive, fast_name}, Combine{fast_name, {{-0.5, fast_name}}, 1}});
    fitted.add_trust_only_in(fast_name, ops);
  }
  ops.emplace_back(fit::Drop{{fast_name}});
  co_await fitted.fit.settle(std::move(ops));
  if (in_patches == 0) co_return;
  fitted.ending.verdict.remark(
      Concern::fast_patch,
      fmt::format(
          "{:.2g}% of the tissue conducts over {} times as well as both the guess and its "
          "surroundings. A site that the job lacks would look the same, so the trust there is "
          "halved: add a stimulus in that patch, and compare the residuals.",
          100 * in_patches / cells, least_excess));
}

}  // namespace adhex::driver
