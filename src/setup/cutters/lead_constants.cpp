#include "setup/cutters/lead_constants.hpp"

#include <algorithm>
#include <mutex>
#include <ranges>

#include "control/source.hpp"
#include "protocol/piece.hpp"

namespace adhex::setup {
namespace {

Islands islands_of_elements(const ForEachBlock& blocks) {
  Grid grid;
  std::vector<CellRun> all;
  std::mutex mutex;
  blocks([&](const Block& block) {
    std::vector<CellRun> runs;
    block.cells.for_each(block.cells.owned(), [&](Index cell, auto) {
      if (block.cells.element_active(cell)) append_cell(runs, cell);
    });
    const std::lock_guard lock(mutex);
    grid = block.cells.grid();
    all.insert(all.end(), runs.begin(), runs.end());
  });
  return {grid, std::move(all)};
}

}  // namespace

LeadConstants::LeadConstants(const LeadCutter& leads, const ForEachBlock& blocks) : leads_(leads) {
  islands_ = islands_of_elements(blocks);
  std::mutex mutex;
  blocks([&](const Block& block) {
    const std::vector<std::size_t> islands = islands_of(block.cells);
    const auto note = [&](const std::string& name, const Bytes& piece) {
      const Values values = piece.to_vector<double>();
      std::map<std::size_t, Spread> ranges;
      for (std::size_t i = 0; i < values.size(); ++i) ranges[islands[i]].add(values[i]);
      const Hash content = content_hash(piece);
      const LeadSlopes slopes(block.cells, values);
      const std::lock_guard lock(mutex);
      slopes_[name].add(slopes);
      contents_[name][block.id] = content;
      for (const auto& [island, range] : ranges) ranges_[name][island].add(range);
    };
    leads.cut({block.id, block.cells, note});
  });
}

bool LeadConstants::has_flat_field() const {
  return std::ranges::any_of(slopes_ | std::views::values, &LeadSlopes::is_flat_somewhere);
}

std::vector<std::size_t> LeadConstants::islands_of(const Cells& cells) const {
  std::vector<std::size_t> islands(cells.owned_count());
  if (islands_.count() <= 1) return islands;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
    islands[i] = island_of_corner(islands_, cell).value();
  });
  return islands;
}

void LeadConstants::cut(const Block& block) const {
  const std::vector<std::size_t> islands = islands_of(block.cells);
  const auto emit = [&](const std::string& name, const Bytes& piece) {
    const auto& ranges = ranges_.at(name);
    Values values = piece.to_vector<double>();
    for (std::size_t i = 0; i < values.size(); ++i) {
      const Spread& range = ranges.at(islands[i]);
      values[i] -= std::clamp(0.0, range.least, range.most);
    }
    block.emit(name, Bytes::adopt(std::move(values)));
  };
  leads_.cut({block.id, block.cells, emit});
}

Hash LeadConstants::hash_as_given(const model::Problem& problem) const {
  Job given;
  for (const auto& [name, contents] : contents_) {
    for (const model::BlockInfo& block : problem.blocks)
      given.inputs[name].push_back(contents.at(block.id));
  }
  return control::hash_of_lead_fields(given);
}

}  // namespace adhex::setup
