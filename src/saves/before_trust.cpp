#include "saves/before_trust.hpp"

#include <algorithm>
#include <array>

#include "sweep/ops.hpp"

namespace adhex::saves {
namespace {

/// The other concerns are found with the trust or after it, and so will be found again.
bool precedes_trust(fit::Concern concern) {
  using enum fit::Concern;
  constexpr std::array earlier{earlier_release, residuals, search, start, signal_clock, weak_site};
  return std::ranges::count(earlier, concern) > 0;
}

}  // namespace

Progress before_trust(Progress progress) {
  JobState state = decode_state(progress.state);
  FitState& fit = state.fit;
  // What a trial of the sites has found is not kept beside the trust, so that can't be found again.
  if (!fit.ending || fit.is_in<HalvingSites, DoublingSites>() || fit.ending->has_rival)
    return progress;
  if (!fit.is_in<SuspectingSites>()) fit.phase = Probing{};
  fit.steps_of_trust = 0;
  std::erase_if(fit.ending->verdict.notes,
                [](const fit::Verdict::Note& note) { return !precedes_trust(note.concern); });
  state.left_out = {};
  progress.state = encode_state(state);
  std::vector<std::string> names{sweep::Plant::recorded_name};
  for (const ItemId& item : progress.manifest.items) {
    if (item.name.starts_with(sweep::fitted_name(""))) names.push_back(item.name);
  }
  progress.manifest = progress.manifest.only(names);
  return progress;
}

}  // namespace adhex::saves
