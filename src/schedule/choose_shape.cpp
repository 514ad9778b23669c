#include "schedule/choose_shape.hpp"

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

namespace adhex::schedule {
namespace {

/// What it costs to make one, to load it and to save it.
constexpr double rounds_for_a_checkpoint = 2;

/// With as many slots as fit beside the tape and can be of use.
std::optional<Shape> fit(const Limits& limits, const Segments& segments) {
  const int useful = std::max(segments.count(0, segments.rounds) - 1, 1);
  auto slots = static_cast<std::uint64_t>(std::min(useful, limits.most_checkpoints));
  for (const Budget& budget : limits.budgets) {
    const std::uint64_t tape = segments.length * budget.per_taped_round;
    if (tape + budget.per_slot > budget.bytes) return std::nullopt;
    if (budget.per_slot > 0) slots = std::min(slots, (budget.bytes - tape) / budget.per_slot);
  }
  return Shape{segments, static_cast<int>(slots), limits.most_checkpoints, limits.spread};
}

/// About how many rounds are advanced outside the forward pass.
double repeated_rounds(const Shape& shape, const Resumption& from) {
  const int rounds = shape.segments.rounds;
  int end = std::min(rounds, 2 * rounds - from.tick);
  double repeated = 0;
  for (auto below = std::ssize(from.checkpoints); below >= 0; --below) {
    const int first = below == 0 ? 0 : from.checkpoints[below - 1];
    if (first >= end) continue;
    const int count = shape.segments.count(first, end);
    const int slots = std::clamp(shape.depth - static_cast<int>(below), 1, shape.slots);
    const std::uint64_t again = advanced_segments(count, slots) - (end == rounds ? count - 1 : 0);
    repeated += static_cast<double>(again) * (end - first) / count;
    end = first;
  }
  return repeated;
}

std::optional<Shape> search(const Limits& limits, const Resumption& from) {
  const auto cost = [&](const Shape& shape) {
    const int segments = shape.segments.count(0, shape.segments.rounds);
    const int more = std::max(segments - limits.preferred.count(0, shape.segments.rounds), 0);
    return std::pair(repeated_rounds(shape, from) + rounds_for_a_checkpoint * more,
                     std::abs(shape.segments.length - limits.preferred.length));
  };
  const int rounds = limits.preferred.rounds;
  std::optional<Shape> best = fit(limits, limits.preferred);
  if (best && cost(*best).first == 0) return best;
  for (int most = 1; most <= rounds; most += 1 + most / fold_rounds) {
    const auto shape = fit(limits, Segments::cut(rounds, limits.save_every, most));
    if (!shape) break;
    if (!best || cost(*shape) < cost(*best)) best = shape;
  }
  return best;
}

std::optional<Shape> tapered(const Limits& limits, std::span<const int> saved) {
  std::optional<Segments> segments =
      taper(limits.rooms, limits.preferred, limits.save_every, saved);
  if (!segments) return std::nullopt;
  const int slots = std::max(segments->count(0, segments->rounds) - 1, 1);
  return Shape{std::move(*segments), slots, slots};
}

Shape with_least_work(std::initializer_list<Shape> shapes, const Resumption& from) {
  return std::ranges::min(shapes, {},
                          [&](const Shape& shape) { return work_of(shape, from).rounds; });
}

}  // namespace

Budget Budget::with_savings() const {
  const auto scaled = [](std::uint64_t dense, double share) {
    return static_cast<std::uint64_t>(std::ceil(static_cast<double>(dense) * share));
  };
  return {in_beat(), scaled(per_slot, savings.checkpoint), scaled(per_taped_round, savings.tape)};
}

/// A resumed beat never computes more than the rest of a new one's schedule.
std::optional<Shape> choose_shape(const Limits& limits, const Resumption& from) {
  const bool tapers = !limits.rooms.empty();
  std::optional<Shape> fresh = tapers ? tapered(limits, {}) : search(limits, {});
  if (fresh) fresh->depth = fresh->slots;
  if (!fresh || from.tick == 0 || !work_of(*fresh, from).advances_again) return fresh;
  if (tapers)
    return with_least_work({*fresh, tapered(limits, from.checkpoints).value_or(*fresh)}, from);
  const Shape deeper{fresh->segments, fresh->slots, limits.most_checkpoints, limits.spread};
  return with_least_work({*fresh, search(limits, from).value_or(*fresh), deeper}, from);
}

double recomputations(const Shape& shape) {
  return 1 + repeated_rounds(shape, {}) / shape.segments.rounds;
}

}  // namespace adhex::schedule
