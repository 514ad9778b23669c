#include "formats/result/trace.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>
#include <cmath>

#include "timeline/pace.hpp"

namespace adhex::formats {
namespace {

using Json = nlohmann::ordered_json;
using timeline::Figures;
using timeline::Timeline;
using timeline::Track;

constexpr std::size_t most_setters_named = 8;

std::int64_t microseconds(double seconds) { return std::llround(1e6 * seconds); }

double to_microseconds(double seconds) { return static_cast<double>(microseconds(seconds)) / 1e6; }

std::string compact(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

/// Those from `first` up to `end`, but for zeros.
Json figures_json(const Figures& figures, std::size_t first, std::size_t end) {
  Json json = Json::object();
  for (std::size_t i = first; i < end; ++i) {
    const double value = figures.values[i];
    if (microseconds(value) == 0) continue;
    json[timeline::figure_names[i]] =
        i < first_count ? Json(to_microseconds(value)) : Json(std::llround(value));
  }
  return json;
}

/// With the rest of `seconds` as "unreported".
Json parts_json(const Figures& figures, double seconds) {
  Json json = figures_json(figures, 0, part_count);
  json["unreported"] = to_microseconds(std::max(seconds - figures.seconds(), 0.0));
  return json;
}

Json delay_json(const timeline::Delay& delay) {
  Json json = Json::object();
  for (std::size_t i = 0; i < delay.of.size(); ++i) {
    if (microseconds(delay.of[i]) > 0)
      json[timeline::cause_names[i]] = to_microseconds(delay.of[i]);
  }
  return json;
}

Json totals_json(const Timeline& timeline, const Track& track) {
  Json phases = Json::object();
  for (std::size_t i = 0; i < timeline::period_count; ++i) {
    if (timeline.period_seconds[i] == 0) continue;
    phases[timeline::period_names[i]] = {
        {"parts", parts_json(track.totals[i], timeline.period_seconds[i])},
        {"also", figures_json(track.totals[i], part_count, figure_count)}};
  }
  Json awaited = Json::object();
  for (const auto& [node, waited] : track.awaited)
    awaited[timeline.tracks.at(node).name] = to_microseconds(waited);
  return {{"threads", track.threads}, {"phases", phases}, {"waited_for", awaited}};
}

Json metadata_json(const Timeline& timeline) {
  Json phases = Json::object();
  for (std::size_t i = 0; i < timeline::period_count; ++i) {
    if (timeline.period_seconds[i] > 0)
      phases[timeline::period_names[i]] = to_microseconds(timeline.period_seconds[i]);
  }
  Json nodes = Json::array();
  for (const Track& track : timeline.tracks) {
    nodes.push_back({{"name", track.name}});
    nodes.back().update(totals_json(timeline, track));
  }
  return {{"seconds", to_microseconds(timeline.seconds)},
          {"bucket_seconds", timeline.width},
          {"saves", timeline.save_count},
          {"phases", phases},
          {"pace", pace_json(timeline)},
          {"mean", totals_json(timeline, timeline.mean)},
          {"nodes", std::move(nodes)}};
}

/// Perfetto shows each process as a group, with a row for each of its threads.
class TraceEvents {
 public:
  explicit TraceEvents(const Timeline& timeline) : timeline_(timeline) {
    add_job();
    add_track("mean of all nodes", timeline.mean);
    for (const Track& track : timeline.tracks) add_track(track.name, track);
  }
  const std::string& text() const { return text_; }

 private:
  struct Row {
    int process;
    int thread;
  };

  void add(Row row, std::string_view name, const std::string& rest, const Json& args) {
    fmt::format_to(std::back_inserter(text_), R"({}{{"pid":{},"tid":{},"name":{},{})",
                   text_.empty() ? "" : ",\n", row.process, row.thread, compact(name), rest);
    text_ += args.empty() ? "}" : R"(,"args":)" + compact(args) + '}';
  }
  void add_slice(Row row, std::string_view name, double from, double to, const Json& args = {}) {
    const std::int64_t length = microseconds(std::min(to, timeline_.seconds)) - microseconds(from);
    if (length > 0)
      add(row, name, fmt::format(R"("ph":"X","ts":{},"dur":{})", microseconds(from), length), args);
  }
  void add_instant(Row row, std::string_view name, double at, const Json& args) {
    add(row, name, fmt::format(R"("ph":"i","s":"t","ts":{})", microseconds(at)), args);
  }
  /// A process has the number of its first thread, as in Linux.
  Row begin_group(std::string_view name, std::string_view first_row) {
    process_ = thread_ + 1;
    const Row row = begin_row(first_row);
    add(row, "process_name", R"("ph":"M")", {{"name", name}});
    add(row, "process_sort_index", R"("ph":"M")", {{"sort_index", process_}});
    return row;
  }
  Row begin_row(std::string_view name) {
    const Row row{process_, ++thread_};
    add(row, "thread_name", R"("ph":"M")", {{"name", name}});
    return row;
  }

  void add_job();
  void add_track(std::string_view name, const Track& track);

  const Timeline& timeline_;
  std::string text_;
  int process_ = 0;
  int thread_ = 0;
};

void TraceEvents::add_job() {
  const Row phases = begin_group("job", "phases");
  for (auto span = timeline_.spans.begin(); span != timeline_.spans.end(); ++span) {
    const double to = span + 1 == timeline_.spans.end() ? timeline_.seconds : span[1].from;
    const auto period = span->period;
    add_slice(phases,
              period ? timeline::period_names.at(static_cast<std::size_t>(*period)) : "several",
              span->from, to, {{"evaluation", span->evaluation}, {"beat", span->beat}});
  }
  const Row saves = begin_row("saves");
  std::uint64_t number = 1;
  for (const timeline::Saved& save : timeline_.saves) {
    add_instant(saves, "save", save.at, {{"number", number}, {"step", save.step}});
    number += timeline_.save_stride;
  }
  const Row epochs = begin_row("faults and moves");
  for (const timeline::Event& event : timeline_.events) {
    add_instant(
        epochs,
        fmt::format("epoch {} {}: {}", event.epoch, event.ends ? "ends" : "begins", event.text),
        event.at, {});
  }
}

/// A bucket's parts lie side by side in a fixed order, which is not that in which they happened.
void TraceEvents::add_track(std::string_view name, const Track& track) {
  const Row time = begin_group(name, "time");
  const Row details = begin_row("details");
  for (std::size_t i = 0; i < track.buckets.size(); ++i) {
    const auto& [figures, awaited] = track.buckets[i];
    if (figures.seconds() == 0) continue;
    const double start = timeline_.width * static_cast<double>(i);
    const double end = timeline_.width * static_cast<double>(i + 1);
    double from = start;
    for (std::size_t part = 0; part < part_count; ++part) {
      const double to = std::min(from + figures.values[part], end);
      add_slice(time, timeline::figure_names[part], from, to);
      from = to;
    }
    const std::string title =
        awaited.empty() ? "counts" : "waits for " + timeline_.tracks.at(awaited.front().first).name;
    add_slice(details, title, start, end, figures_json(figures, part_count, figure_count));
  }
}

}  // namespace

Json pace_json(const Timeline& timeline) {
  timeline::PaceFindings pace = timeline::find_pace(timeline);
  pace.setters.resize(std::min(pace.setters.size(), most_setters_named));
  Json setters = Json::array();
  for (const timeline::PaceSetter& setter : pace.setters) {
    if (microseconds(setter.delay.seconds()) == 0) break;
    setters.push_back({{"node", setter.node},
                       {"seconds", to_microseconds(setter.seconds)},
                       {"delay", to_microseconds(setter.delay.seconds())},
                       {"cause", setter.delay.chief_cause()},
                       {"causes", delay_json(setter.delay)}});
  }
  return {{"seconds", to_microseconds(timeline.seconds)},
          {"parts", parts_json(timeline.mean.total(), timeline.seconds)},
          {"set_by", setters},
          {"delay", delay_json(pace.delay)},
          {"all_waited", to_microseconds(pace.all_waited)}};
}

/// Some releases of Perfetto refuse a large "otherData", which the format has for this purpose.
std::string trace_text(const Timeline& timeline) {
  return fmt::format("{{\"traceEvents\":[\n{}\n],\n\"metadata\":{}}}\n",
                     TraceEvents(timeline).text(), compact(metadata_json(timeline)));
}

}  // namespace adhex::formats
