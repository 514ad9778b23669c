#include "model/kernel/selection.hpp"

#include <utility>

#include "model/kernel/planes.hpp"

namespace adhex::model {
namespace {

/// A stored line as it is listed. `lanes` has those that are in the set, for each stored line of
/// its plane and the next.
Line listed(Line line, const std::uint8_t* lanes) {
  const std::uint32_t here = line.at.here;
  const auto link = [&](std::uint32_t& at) {
    const std::uint8_t* other = lanes + at / line_width;
    line.elements &= other[0] & (other[0] | other[1] << line_width) >> 1;
    if (lanes[at / line_width] == 0) at = here;
  };
  line.cells &= lanes[here / line_width];
  link(line.at.here);
  link(line.at.next_x);
  link(line.at.next_y);
  link(line.at.next_xy);
  return line;
}

}  // namespace

Selection::Selection(const Rows& rows, const Lists& stored)
    : rows_(rows), stored_(stored), tiles_(rows, true), lists_(stored) {
  count_lines();
  parity_ = with_tables({}).actual_parity();
}

void Selection::select(TileSet tiles) {
  using std::ranges::equal;
  if (equal(tiles.flags(), tiles_.flags())) return;
  parity_ ^= with_tables({}).actual_parity();
  const TileSet before = std::exchange(tiles_, std::move(tiles));
  const auto changed = [&](int x) {
    return x < rows_.planes() && !equal(before.layer(x), tiles_.layer(x));
  };
  std::vector<int> fresh;
  std::ptrdiff_t lines = 0;
  for (int x = 0; x < rows_.planes(); ++x) {
    if (repeats(x) || !(changed(x) || changed(x + 1))) continue;
    fresh.push_back(x);
    lines += stored_[x]->size();
  }
  share_planes({0, static_cast<int>(fresh.size())}, lines, [&](int i) { replace_list(fresh[i]); });
  for (int x = 0; x < rows_.planes(); ++x) {
    if (repeats(x)) lists_[x] = lists_[x - 1];
  }
  count_lines();
  parity_ ^= with_tables({}).actual_parity();
}

Guarded Selection::with_tables(Guarded guarded) const {
  tiles_.add_to(guarded);
  guarded.add(packed_starts_);
  guarded.add(std::span(&planes_, 1));
  return guarded;
}

void Selection::replace_list(int x) {
  const std::shared_ptr<const List> old = std::exchange(lists_[x], make_list(x));
  Guarded both;
  for (const auto& list : {old, lists_[x]}) {
    if (list != stored_[x]) list->add_to(both);
  }
  merge_into(parity_, both.actual_parity());
}

/// Whether plane x has the list of the one before it.
bool Selection::repeats(int x) const {
  return x > 0 && x + 1 < rows_.planes() && stored_[x - 1] == stored_[x] &&
         stored_[x] == stored_[x + 1] && tiles_.layer_of(x - 1) == tiles_.layer_of(x + 1);
}

/// Writes the lanes in the set of each of a plane's stored lines, over zeros. Returns how many
/// lines have any.
int Selection::mark_lanes(const TileSet& tiles, int x, std::uint8_t* lanes) const {
  int count = 0;
  for (int y = 0; y < rows_.rows(); ++y) {
    const std::span<const int> row = rows_.row(x, y);
    const std::uint8_t* chosen = tiles.row(x, y);
    for (const unsigned z : row) {
      const unsigned own = tiles.lanes(chosen, z);
      *lanes++ = own;
      count += own != 0 ? 1 : 0;
    }
  }
  return count;
}

std::shared_ptr<const List> Selection::make_list(int x) const {
  const int next = std::min(x + 1, rows_.planes() - 1);
  const auto has = [](const TileSet& tiles, int plane, int flag) {
    return std::ranges::find(tiles.layer(plane), flag) != tiles.layer(plane).end();
  };
  if (!has(tiles_, x, 0) && !has(tiles_, next, 0)) return stored_[x];
  const auto list = std::make_shared<List>();
  list->rows.resize(rows_.rows());
  if (has(tiles_, x, 1)) {
    const List& all = *stored_[x];
    std::vector<std::uint8_t> lanes(all.size() + stored_[next]->size() + 1);
    if (next != x) mark_lanes(tiles_, next, lanes.data() + all.size());
    list->lines.reserve(mark_lanes(tiles_, x, lanes.data()) + lines_ahead);
    for (int y = 0; y < rows_.rows(); ++y) {
      list->rows[y] = static_cast<int>(list->lines.size());
      for (int i = all.rows[y]; i < all.rows[y + 1]; ++i) {
        if (lanes[i] != 0) list->lines.push_back(listed(all.lines[i], lanes.data()));
      }
    }
  }
  list->close();
  return list;
}

void Selection::count_lines() {
  packed_starts_.assign(1, 0);
  for (const auto& list : lists_)
    packed_starts_.push_back(packed_starts_.back() + std::ptrdiff_t{list->size()} * line_width);
  planes_ = rise(packed_starts_);
}

Selection::Extent Selection::extent(Range planes) const {
  Extent all{{rows_.rows(), 0}};
  for (int x = planes.begin; x < planes.end; ++x) {
    const List& list = *lists_[x];
    if (list.size() == 0) continue;
    all = {{std::min(all.rows.begin, list.used_rows.begin),
            std::max(all.rows.end, list.used_rows.end)},
           std::max(all.longest_list, list.size()),
           std::max(all.widest_list, list.stored_size({0, list.size()}) / line_width)};
  }
  return all;
}

}  // namespace adhex::model
