#include "formats/report/pictures.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "fit/error_bars.hpp"
#include "formats/parallel.hpp"
#include "formats/report/beat_maps.hpp"
#include "formats/report/field_maps.hpp"
#include "formats/report/figure.hpp"
#include "formats/report/html.hpp"
#include "formats/report/movie.hpp"
#include "formats/report/repolarisation_maps.hpp"
#include "formats/report/traces.hpp"
#include "formats/report/viewer.hpp"
#include "formats/viewer_script.hpp"
#include "model/observables/names.hpp"
#include "model/sources.hpp"

namespace adhex::formats {
namespace {

constexpr int most_beats_drawn = 8;

/// A lost input must not keep a whole result from its user.
std::string unless_lost(const std::function<std::string()>& figures) {
  try {
    return figures();
  } catch (const PieceLost&) {
    return "<p>These figures are left out, since the cluster has lost an input that they show.</p>";
  }
}

/// Each beat's maps are drawn as they are made, and then let go.
class Painter {
 public:
  Painter(const Result& result, const Samples& samples, const Canvases& canvases, int threads)
      : result_(result),
        canvases_(canvases),
        threads_(threads),
        samples_(samples),
        viewer_(samples_) {
    const int beats = std::min(static_cast<int>(result.job.problem.beats.size()), most_beats_drawn);
    std::vector<Mark> all_sources;
    for (int beat = 0; beat < beats; ++beat) {
      sources_.push_back(source_marks(result, samples_, beat));
      all_sources.insert(all_sources.end(), sources_.back().begin(), sources_.back().end());
    }
    const Maps fields = field_maps(result, samples_, canvases);
    figures_ = section(result.job.kind == JobKind::fit ? "Fitted fields" : "Gradient",
                       draw(fields, all_sources, ""));
    for (int beat = 0; beat < beats; ++beat) {
      figures_ += section(fmt::format("Beat {}", beat), beat_figures(beat));
    }
    if (is_timed()) {
      figures_ +=
          "<p><small>Charcoal is tissue with no value: not recorded, or never activated. A "
          "pale source lies off the plane. Electrodes near a plane are drawn on it, in the "
          "colour of their recorded time.</small></p>";
    }
  }

  std::string findings() const {
    return table({"", "median", "5% to 95%", "least", "share of the tissue"}, findings_);
  }
  std::string sources() const {
    TextRows rows;
    for (std::size_t beat = 0; beat < sources_.size(); ++beat) {
      for (const Mark& mark : sources_[beat]) {
        rows.push_back({std::to_string(beat), fmt::format("{:.4g}", fmt::join(mark.place, ", ")),
                        mark.value == model::never ? "never" : fmt::format("{:.1f}", mark.value)});
      }
    }
    return table({"beat", "source at x, y, z, mm", "its start, ms"}, rows);
  }
  std::string signals() const {
    std::string html;
    for (int beat = 0; beat < std::ssize(sources_); ++beat) {
      if (!canvases_.contains(model::signals_name(beat))) continue;
      html += unless_lost([&] { return signal_figure(result_, beat, canvases_); });
    }
    return html;
  }
  std::string view() const { return is_timed() ? viewer_.html() : ""; }
  const std::string& figures() const { return figures_; }

 private:
  bool is_timed() const { return result_.job.problem.beats.front().timed(); }

  std::string draw(Maps maps, const std::vector<Mark>& sources, const std::string& prefix) {
    for (Map& map : maps) map.marks.insert(map.marks.end(), sources.begin(), sources.end());
    std::vector<std::string> figures(maps.size());
    parallel_for(maps.size() + 1, threads_, [&](std::size_t turn) {
      if (turn > 0) {
        figures[turn - 1] = figure(samples_, maps[turn - 1], threads_);
        return;
      }
      for (const Map& map : maps) {
        viewer_.add(map, prefix);
        if (map.summarised) summarise(map, prefix);
      }
    });
    return fmt::to_string(fmt::join(figures, ""));
  }

  /// Over the tissue that is trusted.
  void summarise(const Map& map, const std::string& prefix) {
    Values values = samples_.spread(map.values);
    const Values trust = map.trust.empty() ? Values() : samples_.spread(map.trust);
    for (std::size_t i = 0; i < trust.size(); ++i) {
      if (trust[i] < least_trust) values[i] = NAN;
    }
    const auto known = std::ranges::count_if(values, [](double v) { return std::isfinite(v); });
    if (known == 0) {
      findings_.push_back({prefix + map.caption(), "", "", "", "0%"});
      if (trust.empty()) return;
      summarise({map.title + ", though not trusted", map.unit, map.values}, prefix);
      findings_.back().back() = "all, as a guide only";
      return;
    }
    findings_.push_back(
        {prefix + map.caption(), fmt::format("{:.3g}", quantile(values, 0.5)),
         fmt::format("{:.3g} to {:.3g}", quantile(values, 0.05), quantile(values, 0.95)),
         fmt::format("{:.3g}", quantile(values, 0)),
         fmt::format(
             "{:.0f}%{}", 100 * static_cast<double>(known) / static_cast<double>(values.size()),
             std::cmp_less(known, values.size()) && !trust.empty() ? "; the rest is not trusted"
                                                                   : "")});
  }

  std::string beat_figures(int beat) {
    std::string html;
    if (const auto times = canvases_.find(model::activation_name(beat)); times != canvases_.end()) {
      html += unless_lost([&] {
        Maps maps = time_maps(result_, samples_, beat, times->second, threads_);
        if (const auto low = canvases_.find(fit::low_name(times->first)); low != canvases_.end())
          maps.push_back(
              interval_map(samples_, low->second, canvases_.at(fit::high_name(times->first))));
        for (Map& map : predicted_maps(samples_, beat, canvases_, maps.front()))
          maps.push_back(std::move(map));
        if (!has_velocities(canvases_)) maps.push_back(speed_map(samples_, times->second));
        return draw(std::move(maps), sources_[beat], fmt::format("Beat {}: ", beat));
      });
    }
    const std::string prefix = fmt::format("Beat {}: ", beat);
    html += unless_lost([&] {
      return draw(repolarisation_maps(result_, samples_, beat, canvases_), sources_[beat], prefix);
    });
    html += movie_figure(result_, samples_, beat, canvases_, viewer_, prefix);
    if (const auto rows = canvases_.find(model::traces_name(beat)); rows != canvases_.end())
      html += unless_lost([&] { return trace_figure(result_, beat, rows->second); });
    return html;
  }

  const Result& result_;
  const Canvases& canvases_;
  int threads_;
  const Samples& samples_;
  Viewer viewer_;
  std::vector<std::vector<Mark>> sources_;  ///< For each beat that is drawn.
  TextRows findings_;
  std::string figures_;
};

}  // namespace

Pictures pictures_of(const Result& result, const Samples& samples, const Canvases& canvases,
                     int threads) {
  const Painter painter(result, samples, canvases, threads);
  Pictures pictures{painter.signals(), painter.findings(), painter.sources(), painter.view(),
                    painter.figures()};
  if (result.job.problem.frame_count() > 0) pictures.script = player_script;
  if (!pictures.view.empty()) pictures.script += Viewer::script();
  return pictures;
}

}  // namespace adhex::formats
