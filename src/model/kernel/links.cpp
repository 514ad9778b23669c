#include "model/kernel/links.hpp"

namespace adhex::model {
namespace {

/// Finds the lines of one row by their z, which must rise from call to call.
class RowSearch {
 public:
  RowSearch(const Rows& rows, int plane, int x, int y) {
    if (rows.thin(0)) x = 0;
    if (rows.thin(1)) y = 0;
    if (x == rows.planes() || y == rows.rows()) return;
    left_ = rows.row(x, y);
    at_ = (rows.lines_before(x, y) - rows.lines_before(plane)) * line_width;
  }

  std::uint32_t find(int z, std::uint32_t otherwise) {
    for (; !left_.empty() && left_.front() < z; at_ += line_width) left_ = left_.subspan(1);
    return !left_.empty() && left_.front() == z ? at_ : otherwise;
  }

 private:
  std::span<const int> left_;
  std::uint32_t at_ = 0;
};

void link_row(const Rows& rows, const Rates& rates, int x, int y, std::vector<Line>& lines) {
  RowSearch next_x(rows, x, x + 1, y);
  RowSearch next_y(rows, x, x, y + 1);
  RowSearch next_xy(rows, x, x + 1, y + 1);
  for (const int z : rows.row(x, y)) {
    const auto here = static_cast<std::uint32_t>(lines.size() * line_width);
    lines.push_back(
        {.at = {here, next_x.find(z, here), next_y.find(z, here), next_xy.find(z, here)},
         .place = static_cast<std::uint32_t>(y) * rows.width() + z,
         .z = static_cast<std::uint32_t>(z),
         .rates = rates.places()[rows.lines_before(x) + lines.size()]});
  }
}

/// An element counts only if it lies wholly within the padded box.
void mark_lanes(const Rows& rows, int x, std::vector<Line>& lines) {
  const Cells& cells = rows.cells();
  Box inside = cells.padded();
  for (int axis = 0; axis < 3; ++axis) inside.hi[axis] -= cells.grid().thin(axis) ? 0 : 1;
  rows.for_each_segment({{x, 0, 0}, {x + 1, rows.rows(), rows.width()}}, [&](const Segment& s) {
    const int count = inside.contains(s.first) ? std::min(s.count, inside.hi[2] - s.first[2]) : 0;
    unsigned active = 0;
    for (int i = 0; i < count; ++i) {
      active |= unsigned{cells.element_active(s.first + Index{0, 0, i})} << i;
    }
    Line& line = lines[(s.offset - rows.start(x)) / line_width];
    line.cells |= ((1U << s.count) - 1) << s.offset % line_width;
    line.elements |= active << s.offset % line_width;
  });
}

}  // namespace

void List::close() {
  rows.push_back(static_cast<int>(lines.size()));
  used_rows = rise(rows);
  if (lines.empty()) return;
  lines.resize(lines.size() + lines_ahead, lines.back());
}

void List::add_to(Guarded& guarded) const {
  guarded.add(lines);
  guarded.add(rows);
  guarded.add(std::span(&used_rows, 1));
}

Guarded guarded_lists(const Lists& lists, Parity parity, const Lists& others) {
  Guarded guarded{"lists", parity};
  for (std::size_t x = 0; x < lists.size(); ++x) {
    const bool repeats = x > 0 && lists[x] == lists[x - 1];
    if (!repeats && (others.empty() || lists[x] != others[x])) lists[x]->add_to(guarded);
  }
  return guarded;
}

Lists link_lines(const Rows& rows, const Rates& rates) {
  Lists lists;
  for (int x = 0; x < rows.planes(); ++x) {
    List list;
    const std::size_t room = rows.lines_before(x + 1) - rows.lines_before(x) + lines_ahead;
    list.lines.reserve(room);
    for (int y = 0; y < rows.rows(); ++y) {
      list.rows.push_back(static_cast<int>(list.lines.size()));
      link_row(rows, rates, x, y, list.lines);
    }
    mark_lanes(rows, x, list.lines);
    list.close();
    const bool repeats = x > 0 && lists.back()->lines == list.lines;
    lists.push_back(repeats ? lists.back() : std::make_shared<const List>(std::move(list)));
  }
  return lists;
}

}  // namespace adhex::model
