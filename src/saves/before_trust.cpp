#include "saves/before_trust.hpp"

#include "sweep/ops.hpp"

namespace adhex::saves {

Progress before_trust(Progress progress) {
  JobState state = decode_state(progress.state);
  if (!state.ending) return progress;
  Ending& ending = *state.ending;
  // No earlier release tried a fit's sites, and what that has found is not kept beside the trust.
  if (ending.site_trial || ending.has_rival) return progress;
  ending.probes = ending.members = 0;
  ending.has_trust = false;
  ending.textures.clear();
  ending.outputs.clear();
  state.optimiser = {};
  state.set_aside.clear();
  for (const BeatState& beat : ending.beats) state.set_aside.push_back(points_set_aside(beat));
  progress.state = encode_state(state);
  std::vector<std::string> names{sweep::Plant::recorded_name};
  for (const ItemId& item : progress.manifest.items) {
    if (item.name.starts_with(sweep::fitted_name(""))) names.push_back(item.name);
  }
  progress.manifest = progress.manifest.only(names);
  return progress;
}

}  // namespace adhex::saves
