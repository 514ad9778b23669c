#include "setup/cutters/regions.hpp"

#include <algorithm>
#include <atomic>
#include <set>

#include "formats/blame.hpp"
#include "formats/limits.hpp"
#include "setup/cutters/walls.hpp"

namespace adhex::setup {
namespace {

void add_label(std::set<double>& labels, double label, const Field& field) {
  if (labels.insert(label).second && std::ssize(labels) > limits::regions) {
    bad_input("{} has more labels than the limit of {}", field.name(), limits::regions);
  }
}

std::set<double> labels_in(const Field& field, const Cells& cells, const Values& values) {
  std::set<double> labels;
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

RegionCutter::RegionCutter(Field field, double wall_reach, const ForEachBlock& for_each_block,
                           const Reporter& reporter)
    : field_(std::move(field)), wall_reach_(wall_reach) {
  std::mutex mutex;
  std::set<double> labels;
  Tally borrowed;
  for_each_block([&](const Block& block) {
    Values values = field_.read(block.cells, block.cells.owned());
    borrowed.add(borrow_at_walls(field_, block.cells, block.cells.owned(), wall_reach_, values));
    const std::set<double> found = labels_in(field_, block.cells, values);
    const std::lock_guard lock(mutex);
    for (const double label : found) add_label(labels, label, field_);
  });
  labels_.assign(labels.begin(), labels.end());
  if (borrowed.total().count > 0) reporter.note(note_on_borrowing(borrowed.total()));
  if (field_.resampled() != nullptr && labels.contains(0) && labels.size() > 1) {
    weigh_zero(for_each_block, reporter);
  }
}

/// Images of labels have 0 outside. That is all it is if few cells have it, each near another
/// label.
void RegionCutter::weigh_zero(const ForEachBlock& for_each_block, const Reporter& reporter) const {
  const Image& image = *field_.resampled();
  const double reach = 1.5 * std::sqrt(squared_distance(image.frame().spacing(), {}));
  const auto is_label = [](const double* value) { return is_set(*value); };
  std::atomic<std::uint64_t> zeros = 0;
  std::atomic<std::uint64_t> cells = 0;
  std::atomic<bool> deep = false;
  for_each_block([&](const Block& block) {
    const Values values = field_.read(block.cells, block.cells.owned());
    cells += values.size();
    block.cells.for_each(block.cells.owned(), [&](Index cell, std::size_t i) {
      if (values[i] != 0 || deep) return;
      ++zeros;
      Point found{};
      const Point position = block.cells.grid().position(cell);
      if (!image.read_nearest(position, reach, is_label, found)) deep = true;
    });
  });
  if (deep || zeros == 0 || 2 * zeros > cells) return;
  blaming(field_.name(), [&] {
    reporter.doubt(
        {"mask-values",
         fmt::format("the label 0 has only {} cells, all at the rim of the other labels, "
                     "so it may be the image's outside, and would be fitted as a region",
                     zeros.load()),
         "Write NaN outside the tissue, and those cells take the nearest label"});
  });
}

void RegionCutter::cut(const Block& block) const {
  Values values = field_.read(block.cells, block.cells.owned());
  borrow_at_walls(field_, block.cells, block.cells.owned(), wall_reach_, values);
  for (double& value : values) {
    value = static_cast<double>(std::ranges::lower_bound(labels_, value) - labels_.begin());
  }
  block.emit("regions", Bytes::adopt(std::move(values)));
}

}  // namespace adhex::setup
