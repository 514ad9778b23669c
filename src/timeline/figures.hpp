// The figures of a TimeSample, to reckon with.
#pragma once

#include <array>
#include <initializer_list>
#include <numeric>
#include <string_view>

#include "protocol/time_sample.hpp"

namespace adhex::timeline {

struct Figures {
  std::array<double, figure_count> values{};

  double& operator[](Figure figure) { return values[static_cast<std::size_t>(figure)]; }
  double operator[](Figure figure) const { return values[static_cast<std::size_t>(figure)]; }

  void add(const Figures& other, double factor = 1) {
    for (std::size_t i = 0; i < figure_count; ++i) values[i] += factor * other.values[i];
  }
  double sum_of(std::initializer_list<Figure> figures) const {
    double sum = 0;
    for (const Figure figure : figures) sum += (*this)[figure];
    return sum;
  }
  /// The sum of the parts.
  double seconds() const {
    return std::accumulate(values.begin(), values.begin() + part_count, 0.0);
  }
};

/// As users see them.
inline constexpr auto figure_names = std::to_array<std::string_view>(
    {"kernel",    "packing",     "saving",      "other",        "other_jobs",
     "polling",   "network",     "sockets",     "disk",         "stolen",
     "preempted", "stalled",     "silent",      "wait_transit", "wait_neighbours",
     "wait_disk", "wait_orders", "idle",        "event_thread", "other_processes",
     "writing",   "cell_steps",  "ghost_bytes", "saved_bytes"});
static_assert(figure_names.size() == figure_count);

void add_wait(Awaited& awaited, std::uint32_t node, double seconds);
/// The longest first.
Awaited longest_waits(Awaited awaited, std::size_t most);

}  // namespace adhex::timeline
