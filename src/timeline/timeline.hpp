// Where the time of a job's nodes went, over all its epochs.
//
// Its size has a bound, whatever the job's length and the number of its nodes. Time is cut into
// buckets of one width, which doubles whenever there would be too many. Totals are kept beside
// them, so they are as exact for a fit of hours as for one gradient.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "protocol/outcome.hpp"
#include "timeline/figures.hpp"

namespace adhex::timeline {

inline constexpr std::size_t most_buckets = 256;         ///< Of one node.
inline constexpr std::size_t most_node_buckets = 24576;  ///< Of all nodes together.
inline constexpr std::size_t most_tracks = 3072;         ///< Later nodes count only for the mean.
inline constexpr std::size_t most_spans = 512;
inline constexpr std::size_t most_saves = 256;
inline constexpr std::size_t most_events = 128;

/// The Phase of the job's slowest block, with two more.
enum class Period : std::uint8_t {
  loading,
  forward,
  reverse,
  finishing,
  coarse,
  between_passes,  ///< Parameters, the loss and the optimiser, and waits for saves.
  interrupted,     ///< The job has no epoch.
};
inline constexpr auto period_names = std::to_array<std::string_view>(
    {"loading", "forward", "reverse", "finishing", "coarse", "between_passes", "interrupted"});
inline constexpr std::size_t period_count = period_names.size();

struct Bucket {
  Figures figures;
  Awaited awaited;  ///< By their places in Timeline::tracks.
};

/// One node's time.
struct Track {
  NodeName name;
  int threads = 0;
  std::vector<Bucket> buckets;  ///< From time 0. Empty ones at the end may be left out.
  std::array<Figures, period_count> totals{};
  Awaited awaited;

  Figures total() const;
};

/// It lasts until the next one begins.
struct Span {
  double from = 0;
  std::optional<Period> period;  ///< With none, it stands for several short ones.
  int evaluation = 0;
  int beat = 0;
  ADHEX_FIELDS(from, period, evaluation, beat)
};

/// When a save was recorded, and its position.
struct Saved {
  float at = 0;
  int step = 0;
  ADHEX_FIELDS(at, step)
};

/// The start of an epoch, or the fault or move that ended it.
struct Event {
  double at = 0;
  Epoch epoch = 0;
  bool ends = false;
  std::string text;
  ADHEX_FIELDS(at, epoch, ends, text)
};

/// Times are seconds since the job's first epoch began.
struct Timeline {
  double seconds = 0;
  std::optional<double> loaded_at;  ///< Outcome::seconds counts from here.
  double width = 0.05;              ///< Of a bucket.
  Track mean;                       ///< The job's mean thread, and the counts of all nodes.
  std::vector<Track> tracks;
  std::array<double, period_count> period_seconds{};  ///< They add up to `seconds`.
  std::vector<Span> spans;
  std::vector<Saved> saves;  ///< Every `save_stride`th one.
  std::uint64_t save_count = 0;
  std::uint64_t save_stride = 1;
  std::vector<Event> events;  ///< The first and the latest.

  /// Adds `figures` and `awaited` evenly to the buckets between these times.
  void spread(Track& track, double from, double to, const Figures& figures, const Awaited& awaited);
  /// Widens the buckets until there are few enough up to `time`.
  void make_room(double time);
  /// The span that was under way lasts until `time`, which becomes the end.
  void extend(double time);
  /// These happen at the end.
  void begin_span(Period period, int evaluation, int beat);
  void add_save(int step);
  void add_event(Event event);
};

}  // namespace adhex::timeline
