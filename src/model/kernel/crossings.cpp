#include "model/kernel/crossings.hpp"

#include <algorithm>
#include <cstdlib>

#include "model/scratch.hpp"

namespace adhex::model {

Crossing* StripCrossings::room(const Slice& slice) {
  const std::size_t size = sizeof(Crossing) / sizeof(double) * line_width * slice.live.size();
  return reinterpret_cast<Crossing*>(scratch(Scratch::crossings, size));
}

void StripCrossings::keep(const Rows& rows, int x, int step, std::span<const Crossing> crossings) {
  if (crossings.empty()) return;
  const Box owned = rows.local(rows.cells().owned());
  const std::size_t earlier = found_.size();
  for (const Crossing& crossing : crossings) {
    const auto [y, z] = std::div(std::int64_t{crossing.place}, std::int64_t{rows.width()});
    const Index cell{x, static_cast<int>(y), static_cast<int>(z)};
    if (!owned.contains(cell)) continue;
    const auto index = static_cast<std::uint32_t>(owned.index(cell));
    if (near_.is_grazed(crossing.before, crossing.after)) grazes_.push_back({index, step});
    const bool rises = crossing.before < threshold_ && threshold_ <= crossing.after;
    if (!rises && !repolarises_) continue;
    found_.push_back({{index, step, crossing.before, crossing.after},
                      {index, step, crossing.before_change, crossing.after_change}});
  }
  parity_ ^= parity_of(std::as_bytes(std::span(found_).subspan(earlier)));
  if (found_.size() > earlier) ends_.push_back(found_.size());
}

void StripCrossings::append_to(std::vector<std::span<const Found>>& slices) const {
  std::size_t first = 0;
  for (const std::size_t end : ends_)
    slices.emplace_back(found_.data() + std::exchange(first, end), found_.data() + end);
}

void StripCrossings::check() const {
  check_parity("crossings", parity_ ^ parity_of(std::as_bytes(std::span(found_))));
}

void FirstCrossings::start(const Box& owned, bool repolarises, std::span<const Sample> sampled) {
  crossed_.assign((owned.size() + 63) / 64, 0);
  fallen_.assign(repolarises ? crossed_.size() : 0, 0);
  parity_ = 0;
  for (const Sample& sample : sampled) {
    if (sample.cell < static_cast<std::uint64_t>(owned.size())) note(sample);
  }
}

bool FirstCrossings::note(const Sample& crossing) {
  const std::uint32_t word = crossing.cell / 64;
  const std::uint64_t bit = std::uint64_t{1} << crossing.cell % 64;
  const bool rises = fallen_.empty() || way_of(crossing) == Way::up;
  const std::uint64_t fresh = bit & (rises ? ~crossed_[word] : crossed_[word] & ~fallen_[word]);
  (rises ? crossed_ : fallen_)[word] ^= fresh;
  parity_ ^= fresh;
  return fresh != 0;
}

Guarded FirstCrossings::guarded() const {
  Guarded flags{"crossings", parity_};
  flags.add(crossed_);
  flags.add(fallen_);
  return flags;
}

void FirstCrossings::append(std::span<const StripCrossings> strips, std::vector<Sample>& samples,
                            std::vector<Sample>* tangents) {
  std::vector<std::span<const StripCrossings::Found>> slices;
  for (const StripCrossings& strip : strips) strip.append_to(slices);
  std::ranges::sort(slices, {}, [](const auto& slice) { return rank_of(slice.front().sample); });
  for (const auto& slice : slices) {
    for (const StripCrossings::Found& found : slice) {
      if (!note(found.sample)) continue;
      samples.push_back(found.sample);
      if (tangents != nullptr) tangents->push_back(found.tangent);
    }
  }
  for (const StripCrossings& strip : strips) strip.check();
}

bool FirstCrossings::has_graze(std::span<const StripCrossings> strips,
                               std::span<const Sample> samples) const {
  const auto counts = [&](const Sample& graze) {
    if ((crossed_[graze.cell / 64] >> graze.cell % 64 & 1) == 0) return true;
    const auto recent = std::ranges::lower_bound(samples, graze.step - 1, {}, &Sample::step);
    return std::ranges::find(recent, samples.end(), graze.cell, &Sample::cell) != samples.end();
  };
  return std::ranges::any_of(strips, [&](const StripCrossings& strip) {
    return std::ranges::any_of(strip.grazes(), counts);
  });
}

}  // namespace adhex::model
