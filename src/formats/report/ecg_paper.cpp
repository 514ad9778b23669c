#include "formats/report/ecg_paper.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>

#include "formats/report/html.hpp"
#include "formats/report/scale.hpp"

namespace adhex::formats {
namespace {

constexpr std::size_t most_points = 900;
constexpr std::size_t leads_in_column = 3;
// In pixels.
constexpr double paper_margin = 72;
constexpr double panel_width = 226;
constexpr double panel_height = 150;
constexpr double panel_gap = 18;

std::vector<std::string> points_of(const Plot& plot, const Values& row) {
  std::vector<std::string> points;
  std::size_t next = 0;
  for (std::size_t i = 0; i < row.size(); ++i) {
    if (i < next || std::isnan(row[i])) continue;
    next = i + row.size() / most_points + 1;
    points.push_back(
        fmt::format("{:.1f},{:.1f}", plot.across.at(static_cast<double>(i)), plot.up.at(row[i])));
  }
  return points;
}

/// What all panels span, and their rules.
struct Paper {
  double interval = 0;  ///< ms
  double duration = 0;
  double low = 0;  ///< mV
  double high = 0;
  Values times;
  Values levels;

  Paper(const std::vector<DrawnLead>& leads, double between_samples) : interval(between_samples) {
    duration = interval * std::max(static_cast<double>(leads.front().simulated.size()) - 1, 1.0);
    for (const DrawnLead& lead : leads) {
      for (const Values* row : {&lead.recorded, &lead.simulated, &lead.low, &lead.high}) {
        for (const double value : *row) {
          low = std::fmin(low, value);
          high = std::fmax(high, value);
        }
      }
    }
    const double step = high > low ? round_step(high - low, 8) : 1;
    low = step * std::floor(low / step);
    high = std::max(step * std::ceil(high / step), low + step);
    levels = multiples(step, low, high);
    times = multiples(round_step(duration, 5), 0, duration);
  }

  /// The panels at the left have the scale of mV, and the last of a column that of ms.
  std::string panel(const DrawnLead& lead, std::size_t place, bool is_last) const {
    const std::size_t column = place / leads_in_column;
    const double x = paper_margin + static_cast<double>(column) * (panel_width + panel_gap);
    const double y = 8 + static_cast<double>(place % leads_in_column) * (panel_height + panel_gap);
    const double per_mv = panel_height / (high - low);
    const Plot plot{{x, panel_width * interval / duration}, {y + high * per_mv, -per_mv}};
    std::string rules;
    std::string labels;
    for (const double level : levels) {
      rules += fmt::format("M{} {:.1f}h{}", x, plot.up.at(level), panel_width);
      if (column > 0) continue;
      labels += fmt::format(R"(<text class="up" x="{}" y="{:.1f}" dy="4">{:g} mV</text>)", x - 6,
                            plot.up.at(level), level + 0.0);
    }
    for (const double time : times) {
      const double at = plot.across.at(time / interval);
      rules += fmt::format("M{:.1f} {}v{}", at, y, panel_height);
      if (!is_last || time > 0.9 * duration) continue;
      labels += fmt::format(R"(<text class="across" x="{:.1f}" y="{}">{:g} ms</text>)", at,
                            y + panel_height + 16, time);
    }
    return fmt::format(
        R"(<rect class="paper" x="{}" y="{}" width="{}" height="{}"/><path class="rule" d="{}"/>)"
        R"({}{}{}{}<text class="lead" x="{}" y="{}">{}</text>)",
        x, y, panel_width, panel_height, rules, labels, plot.band(lead.low, lead.high),
        plot.line(lead.recorded, "#000"), plot.line(lead.simulated, "#2166ac"), x + 5, y + 16,
        escaped(lead.name));
  }
};

}  // namespace

std::string Plot::line(const Values& row, std::string_view colour) const {
  return fmt::format(R"(<polyline points="{}" fill="none" stroke="{}"/>)",
                     fmt::join(points_of(*this, row), " "), colour);
}

std::string Plot::band(const Values& low, const Values& high) const {
  if (low.empty()) return {};
  std::vector<std::string> outline = points_of(*this, low);
  std::ranges::reverse_copy(points_of(*this, high), std::back_inserter(outline));
  return fmt::format(R"(<polygon class="band" points="{}"/>)", fmt::join(outline, " "));
}

std::string ecg_paper(const std::string& title, const std::vector<DrawnLead>& leads,
                      double interval) {
  const Paper paper(leads, interval);
  std::string svg;
  for (std::size_t i = 0; i < leads.size(); ++i)
    svg += paper.panel(leads[i], i, (i + 1) % leads_in_column == 0 || i + 1 == leads.size());
  const auto rows = static_cast<double>(std::min(leads.size(), leads_in_column));
  return fmt::format(
      R"(<figure class="ecg"><figcaption>{}, simulated in blue{}{}</figcaption>)"
      R"(<svg viewBox="0 0 {} {}" role="img" aria-label="Signals">{}</svg></figure>)",
      escaped(title), leads.front().low.empty() ? "" : " with a 90% band",
      leads.front().recorded.empty() ? "" : ", and recorded in black",
      paper_margin + 4 * (panel_width + panel_gap), rows * (panel_height + panel_gap) + 14, svg);
}

}  // namespace adhex::formats
