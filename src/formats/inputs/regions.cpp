#include "formats/inputs/regions.hpp"

#include <algorithm>
#include <set>

#include "formats/limits.hpp"

namespace adhex::formats {
namespace {

void add_label(std::set<double>& labels, double label, const Field& field) {
  if (labels.insert(label).second && std::ssize(labels) > limits::regions) {
    bad_input("{} has more labels than the limit of {}", field.name(), limits::regions);
  }
}

std::set<double> labels_in(const Field& field, const Cells& cells) {
  std::set<double> labels;
  const Values values = field.read(cells, cells.owned());
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (i != 0 && values[i] == values[i - 1]) continue;
    if (!std::isfinite(values[i]) || values[i] != std::floor(values[i])) {
      reject_value(field, cells, cells.owned(), i,
                   fmt::format("has {}, but a label must be a whole number", values[i]));
    }
    add_label(labels, values[i], field);
  }
  return labels;
}

}  // namespace

RegionCutter::RegionCutter(Field field, const ForEachBlock& for_each_block)
    : field_(std::move(field)) {
  std::mutex mutex;
  std::set<double> labels;
  for_each_block([&](const Block& block) {
    const std::set<double> found = labels_in(field_, block.cells);
    const std::lock_guard lock(mutex);
    for (const double label : found) add_label(labels, label, field_);
  });
  labels_.assign(labels.begin(), labels.end());
}

void RegionCutter::cut(const Block& block) const {
  Values values = field_.read(block.cells, block.cells.owned());
  for (double& value : values) {
    value = static_cast<double>(std::ranges::lower_bound(labels_, value) - labels_.begin());
  }
  block.emit("regions", Bytes::adopt(std::move(values)));
}

}  // namespace adhex::formats
