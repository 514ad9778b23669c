#include "timeline/timeline.hpp"

#include <algorithm>

namespace adhex::timeline {
namespace {

constexpr std::size_t longest_event_text = 300;

void add_to(Bucket& bucket, const Figures& figures, const Awaited& awaited, double share) {
  bucket.figures.add(figures, share);
  for (const auto& [node, waited] : awaited) add_wait(bucket.awaited, node, share * waited);
}

void join_pairs(std::vector<Bucket>& buckets) {
  std::vector<Bucket> joined((buckets.size() + 1) / 2);
  for (std::size_t i = 0; i < buckets.size(); ++i)
    add_to(joined[i / 2], buckets[i].figures, buckets[i].awaited, 1);
  buckets = std::move(joined);
}

/// Joins each run of spans that together last no longer than `grain`.
void join_short_spans(std::vector<Span>& spans, double end, double grain) {
  std::vector<Span> joined;
  for (std::size_t i = 0; i < spans.size(); ++i) {
    const double until = i + 1 < spans.size() ? spans[i + 1].from : end;
    if (joined.empty() || until - joined.back().from > grain) {
      joined.push_back(spans[i]);
    } else if (joined.back().period != spans[i].period) {
      joined.back().period.reset();
    }
  }
  spans = std::move(joined);
}

}  // namespace

Figures Track::total() const {
  Figures all;
  for (const Figures& of_period : totals) all.add(of_period);
  return all;
}

void Timeline::make_room(double time) {
  const auto most =
      std::min(most_buckets, most_node_buckets / std::max<std::size_t>(tracks.size(), 1));
  for (; time >= width * static_cast<double>(most); width *= 2) {
    join_pairs(mean.buckets);
    for (Track& track : tracks) join_pairs(track.buckets);
  }
}

void Timeline::spread(Track& track, double from, double to, const Figures& figures,
                      const Awaited& awaited) {
  if (to <= from) return;
  make_room(to);
  const auto last = static_cast<std::size_t>(to / width);
  if (track.buckets.size() <= last) track.buckets.resize(last + 1);
  for (auto i = static_cast<std::size_t>(from / width); i <= last; ++i) {
    const double start = width * static_cast<double>(i);
    const double overlap = std::min(to, start + width) - std::max(from, start);
    if (overlap > 0) add_to(track.buckets[i], figures, awaited, overlap / (to - from));
  }
}

void Timeline::extend(double time) {
  if (time <= seconds) return;
  period_seconds.at(static_cast<std::size_t>(spans.back().period.value())) += time - seconds;
  seconds = time;
}

void Timeline::begin_span(Period period, int evaluation, int beat) {
  if (!spans.empty() && spans.back().from == seconds) spans.pop_back();
  // Any two spans in a row then last longer than the grain, so at most half as many are left.
  if (spans.size() == most_spans) join_short_spans(spans, seconds, 4 * seconds / most_spans);
  spans.push_back({seconds, period, evaluation, beat});
}

void Timeline::add_save(int step) {
  if (save_count++ % save_stride != 0) return;
  if (saves.size() == most_saves) {
    for (std::size_t i = 0; i < most_saves / 2; ++i) saves[i] = saves[2 * i];
    saves.resize(most_saves / 2);
    save_stride *= 2;
  }
  saves.push_back({static_cast<float>(seconds), step});
}

void Timeline::add_event(Event event) {
  event.text.resize(std::min(event.text.size(), longest_event_text));
  if (events.size() == most_events) events.erase(events.begin() + most_events / 2);
  events.push_back(std::move(event));
}

}  // namespace adhex::timeline
