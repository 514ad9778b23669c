#include "schedule/taper.hpp"

#include <algorithm>
#include <cmath>

namespace adhex::schedule {
namespace {

/// A segment is recorded while the next one is reversed, which still has its checkpoint.
double bytes_to_reverse(const Room& node, double rounds, int first, int length) {
  const double awake =
      std::max({node.awake.at(first / rounds), node.awake.at((first + length) / rounds),
                node.awake.at((first + 2 * length) / rounds)});
  return awake * (length * node.per_taped_round + node.per_slot);
}

}  // namespace

double Course::at(double passed) const {
  const auto phases = static_cast<double>(shares.size());
  const double place = std::clamp(passed * phases - 0.5, 0.0, phases - 1);
  const auto before = static_cast<std::size_t>(place);
  return std::lerp(shares[before], shares[std::min(before + 1, shares.size() - 1)],
                   place - static_cast<double>(before));
}

std::optional<Segments> taper(std::span<const Room> nodes, const Segments& preferred,
                              int save_every, std::span<const int> saved) {
  const int rounds = preferred.rounds;
  Segments segments{rounds, save_every > 0 ? std::min(save_every, rounds) : rounds};
  std::vector<double> held(nodes.size());
  for (int first = 0, length = 0; first < rounds; first += length) {
    const auto next_saved = std::ranges::upper_bound(saved, first);
    length = std::min({preferred.length, segments.period - first % segments.period,
                       (next_saved == saved.end() ? rounds : *next_saved) - first});
    if (std::ranges::binary_search(saved, first)) std::ranges::fill(held, 0);
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      const Room& node = nodes[i];
      held[i] += node.per_slot * node.awake.at(static_cast<double>(first) / rounds);
      while (length > 0 && held[i] + bytes_to_reverse(node, rounds, first, length) > node.bytes)
        --length;
    }
    if (length == 0) return std::nullopt;
    segments.starts.push_back(first);
    segments.length = std::max(segments.length, length);
  }
  return segments;
}

}  // namespace adhex::schedule
