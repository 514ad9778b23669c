#include "setup/cutters/lead_constants.hpp"

#include <algorithm>
#include <mutex>

namespace adhex::setup {

LeadConstants::LeadConstants(const LeadCutter& leads, const ForEachBlock& blocks) : leads_(leads) {
  if (leads.signals().lead_fields == 0) return;
  std::mutex mutex;
  const auto note = [&](const std::string& name, const Bytes& piece) {
    const Values values = piece.to_vector<double>();
    if (values.empty()) return;
    const auto [low, high] = std::ranges::minmax(values);
    const std::lock_guard lock(mutex);
    auto& [least, most] = ranges_.try_emplace(name, low, high).first->second;
    least = std::min(least, low);
    most = std::max(most, high);
  };
  blocks([&](const Block& block) { leads.cut({block.id, block.cells, note}); });
}

void LeadConstants::cut(const Block& block) const {
  const auto emit = [&](const std::string& name, const Bytes& piece) {
    const auto [least, most] = ranges_.at(name);
    Values values = piece.to_vector<double>();
    for (double& value : values) value -= std::clamp(0.0, least, most);
    block.emit(name, Bytes::adopt(std::move(values)));
  };
  leads_.cut({block.id, block.cells, emit});
}

}  // namespace adhex::setup
