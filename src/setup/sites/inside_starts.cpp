#include "setup/sites/inside_starts.hpp"

#include <algorithm>

#include "fit/starts.hpp"
#include "setup/cutters/stimuli.hpp"

namespace adhex::setup {

void drop_idle_inside_start(BeatSpec& beat, const ForEachBlock& blocks) {
  const auto is_idle = [&](const StimulusSpec& spec) {
    model::Stimulus shape = spec.stimulus;
    if (!spec.speed) shape.smooth.reset();
    Tally covered;
    blocks([&](const Block& block) {
      covered.add(covered_by_shape(with_slack(shape, block.cells.grid()), block.cells));
    });
    return covered.total().count == 0;
  };
  if (std::ranges::any_of(beat.inside, is_idle)) beat.inside.clear();
}

void cut_inside_starts(const JobFile& file, const std::list<BeatCutter>& beats,
                       const Block& block) {
  int number = 0;
  for (const BeatCutter& beat : beats) {
    const auto emit = [&](const std::string& name, Bytes piece) {
      if (std::ranges::count(fit::inputs_of_start(number), name) > 0)
        block.emit(fit::inside_name(name), std::move(piece));
    };
    const std::vector<StimulusSpec>& inside = file.beats[number].inside;
    if (!inside.empty()) beat.cut_times_paced_by(inside, {block.id, block.cells, emit});
    ++number;
  }
}

}  // namespace adhex::setup
