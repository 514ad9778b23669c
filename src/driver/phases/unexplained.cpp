// The trust rests on a model that explains the recording, so it ends where that one does not.
#include "driver/phases/checks.hpp"

namespace adhex::driver {

Routine doubt_unexplained_patches(const Fitted& fitted) {
  // A first look's trust is that of its data, and a region's is that of its mean.
  if (fitted.is_first_look() || fitted.settings.regions > 0) co_return;
  const std::string explained = "patches.explained";
  Ops ops;
  for (const BeatState& beat : fitted.ending.beats) {
    const std::optional<fit::Findings>& found = beat.outcome.findings;
    if (!found || found->unexplained.empty()) continue;
    ops.emplace_back(fit::MarkBeyond{explained, found->unexplained});
    fitted.add_trust_only_in(explained, ops);
  }
  if (ops.empty()) co_return;
  co_await fitted.fit.settle(std::move(ops));
  fitted.ending.verdict.remark(Concern::residuals,
                               "Tissue in which the residual has a shape has no trust.");
}

}  // namespace adhex::driver
