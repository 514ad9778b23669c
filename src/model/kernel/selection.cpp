#include "model/kernel/selection.hpp"

#include <utility>

#include "model/kernel/planes.hpp"

namespace adhex::model {
namespace {

/// Appends a stored line. `places` has each stored line of its plane and the next.
void append(Line line, const Selection::Place* places, List& list) {
  const Selection::Place& here = places[line.at.here / line_width];
  const auto link = [&](std::uint32_t& at) {
    const Selection::Place* other = places + at / line_width;
    line.elements &= other->lanes & (other->lanes | other[1].lanes << line_width) >> 1;
    if (other->lanes != 0) return other->taped;
    at = line.at.here;
    return here.taped;
  };
  line.cells &= here.lanes;
  list.taped.push_back(
      {link(line.at.here), link(line.at.next_x), link(line.at.next_y), link(line.at.next_xy)});
  list.lines.push_back(line);
}

}  // namespace

Selection::Selection(const Rows& rows, const Lists& stored)
    : rows_(rows), stored_(stored), tiles_(rows, true), lists_(stored) {
  count_lines();
  parity_ = with_tables({}).actual_parity();
}

void Selection::select(TileSet tiles) {
  if (std::ranges::equal(tiles.flags(), tiles_.flags())) return;
  parity_ ^= with_tables({}).actual_parity();
  const TileSet before = std::exchange(tiles_, std::move(tiles));
  const auto changed = [&](int x) {
    return x < rows_.planes() && !std::ranges::equal(before.layer(x), tiles_.layer(x));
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

void Selection::number_lines(int x, std::uint32_t& count, std::vector<Place>& places) const {
  std::size_t i = places.size();
  places.resize(i + stored_[x]->size());
  for (int y = 0; y < rows_.rows(); ++y) {
    const std::uint8_t* chosen = tiles_.row(x, y);
    for (const unsigned z : rows_.row(x, y)) {
      const unsigned lanes = tiles_.lanes(chosen, z);
      places[i++] = {count * line_width, lanes};
      count += lanes != 0 ? 1 : 0;
    }
  }
}

std::shared_ptr<const List> Selection::make_list(int x) const {
  const int next = std::min(x + 1, rows_.planes() - 1);
  const auto has = [&](int plane, int flag) {
    return std::ranges::find(tiles_.layer(plane), flag) != tiles_.layer(plane).end();
  };
  if (!has(x, 0) && !has(next, 0)) return stored_[x];
  const auto list = std::make_shared<List>();
  list->rows.resize(rows_.rows());
  if (has(x, 1)) {
    std::vector<Place> places;
    std::uint32_t count = 0;
    number_lines(x, count, places);
    list->lines.reserve(count + lines_ahead);
    list->taped.reserve(count + lines_ahead);
    if (next != x) number_lines(next, count, places);
    places.emplace_back();
    const List& all = *stored_[x];
    for (int y = 0; y < rows_.rows(); ++y) {
      list->rows[y] = static_cast<int>(list->lines.size());
      for (int i = all.rows[y]; i < all.rows[y + 1]; ++i) {
        if (places[i].lanes != 0) append(all.lines[i], places.data(), *list);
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
           std::max(all.longest_list, list.size())};
  }
  return all;
}

}  // namespace adhex::model
