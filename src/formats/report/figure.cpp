#include "formats/report/figure.hpp"

#include <fmt/ranges.h>
#include <png.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "formats/parallel.hpp"
#include "formats/report/html.hpp"
#include "formats/report/isochrones.hpp"

namespace adhex::formats {
namespace {

using Rgba = std::array<std::uint8_t, 4>;
using Role = Mark::Role;

constexpr std::size_t most_marks = 400;
constexpr double left = 42;
constexpr double top = 22;

Rgba opaque(Colour colour) {
  const auto channel = [&](unsigned shift) { return static_cast<std::uint8_t>(colour >> shift); };
  return {channel(16), channel(8), channel(0), 0xff};
}

/// The first row of `pixels` is the picture's lowest.
std::string png_address(const std::vector<Rgba>& pixels, const std::array<int, 2>& size) {
  png_image image{.version = PNG_IMAGE_VERSION,
                  .width = static_cast<png_uint_32>(size[0]),
                  .height = static_cast<png_uint_32>(size[1]),
                  .format = PNG_FORMAT_RGBA,
                  .flags = PNG_IMAGE_FLAG_FAST};
  png_alloc_size_t length = PNG_IMAGE_PNG_SIZE_MAX(image);
  std::vector<unsigned char> png(length);
  const int upwards = -4 * size[0];
  if (png_image_write_to_memory(&image, png.data(), &length, 0, pixels.data(), upwards, nullptr) ==
      0) {
    fail("cannot draw the report: {}", std::span(image.message).data());
  }
  return "data:image/png;base64," + base64(std::as_bytes(std::span(png).first(length)));
}

std::string symbol(Role role, double x, double y, Colour fill) {
  constexpr std::array shapes{"m0-9 2.2 6 6.4.2-5 4 1.7 6.1-5.3-3.6-5.3 3.6 1.7-6.1-5-4 6.4-.2",
                              "m-3 0a3 3 0 1 0 6 0 3 3 0 1 0-6 0", "m0-5 5 5-5 5-5-5",
                              "m-4-4 8 8m0-8-8 8"};
  constexpr std::array names{"source", "fitted", "held-out", "set-aside"};
  const auto kind = static_cast<std::size_t>(role);
  return fmt::format(R"(<path class="{}" fill="#{:06x}" d="M{:.1f} {:.1f}{}z"/>)", names.at(kind),
                     fill, x, y, shapes.at(kind));
}

/// One plane of a map, as SVG.
class Drawing {
 public:
  Drawing(const Samples& samples, const Map& map, std::size_t number)
      : samples_(samples),
        map_(map),
        number_(number),
        plane_(samples.planes()[number]),
        first_(samples.grid().position(plane_.cell(0))) {
    const Grid& grid = samples.grid();
    for (int axis = 0; axis < 3; ++axis) {
      longest_ = std::max(longest_, grid.shape[axis] * grid.spacing[axis]);
    }
    double row = 0;  // All planes share one scale, and fit side by side.
    for (const Plane& one : samples.planes())
      row += grid.shape[one.axes[0]] * grid.spacing[one.axes[0]];
    const double widest = std::min(440.0, 820 * longest_ / row);
    for (const int i : {0, 1}) {
      pitch_[i] = plane_.strides[i] * grid.spacing[plane_.axes[i]];
      extent_[i] = std::max(widest * pitch_[i] * plane_.size[i] / longest_, 12.0);
    }
  }

  std::string svg() const { return svg(colours()); }

  /// A frame has so few pixels that many fit a page.
  std::string movie_frame() const {
    constexpr int most_across = 200;
    return image([&](std::size_t i) { return opaque(map_.scale.colour(map_.values[i])); },
                 (std::ranges::max(plane_.size) - 1) / most_across + 1);
  }

  std::string svg(const std::string& images) const {
    const std::string place =
        fmt::format("{} = {:.4g} mm", "xyz"[plane_.normal], first_[plane_.normal]);
    return fmt::format(
        R"(<svg class="plane" width="{0:.0f}" height="{1:.0f}" role="img" aria-label="{2}">)"
        R"(<text x="{3}" y="12">{2}</text>{4}{5}{6}{7}{8}</svg>)",
        left + std::max(extent_[0], 80.0) + 14, top + std::max(extent_[1] + 36, 48.0), place, left,
        images, hatching(), lines(), axes(), marks());
  }

 private:
  /// From a column (0) or a row (1) to the drawing.
  double at_pixel(int i, double pixel) const {
    const double along = (pixel + 0.5) / plane_.size[i] * extent_[i];
    return i == 0 ? left + along : top + extent_[1] - along;
  }
  double at_mm(int i, double mm) const {
    return at_pixel(i, (mm - first_[plane_.axes[i]]) / pitch_[i]);
  }
  std::string frame() const {
    return fmt::format(R"(x="{}" y="{}" width="{:.1f}" height="{:.1f}")", left, top, extent_[0],
                       extent_[1]);
  }
  /// Of every `stride`-th column and row.
  std::string image(const std::function<Rgba(std::size_t sample)>& colour, int stride = 1) const {
    const std::array size{(plane_.size[0] - 1) / stride + 1, (plane_.size[1] - 1) / stride + 1};
    std::vector<Rgba> pixels(static_cast<std::size_t>(size[0]) * size[1]);
    for (std::size_t i = 0; i < pixels.size(); ++i) {
      const std::size_t sample =
          samples_.first_of(number_) + stride * (i / size[0] * plane_.size[0] + i % size[0]);
      if (samples_.tissue()[sample] == 1) pixels[i] = colour(sample);
    }
    return fmt::format(R"(<image {} preserveAspectRatio="none" href="{}"/>)", frame(),
                       png_address(pixels, size));
  }

  std::string colours() const {
    const auto colour = [&](std::size_t i) { return opaque(map_.scale.colour(map_.values[i])); };
    const std::string trusted = image([&](std::size_t i) {
      if (map_.values.empty()) return opaque(0xe4e8ef);
      return !map_.trust.empty() && map_.trust[i] < least_trust ? opaque(guess_colour) : colour(i);
    });
    if (map_.trust.empty()) return trusted;
    return fmt::format(R"({}<g class="untrusted">{}</g>)", trusted, image(colour));
  }

  std::string hatching() const {
    if (map_.hatched.empty()) return {};
    if (std::ranges::count(samples_.on_plane(map_.hatched, number_), 1) == 0) return {};
    const std::string mask =
        image([&](std::size_t i) { return map_.hatched[i] == 1 ? opaque(0xffffff) : Rgba{}; });
    return fmt::format(R"x(<mask id="m{0:x}">{1}</mask>)x"
                       R"x(<rect class="hatched" {2} fill="url(#hatch)" mask="url(#m{0:x})"/>)x",
                       std::hash<std::string>()(mask), mask, frame());
  }

  std::string lines() const {
    if (map_.isochrone_step == 0) return {};
    const Values times = multiples(map_.isochrone_step, map_.scale.low, map_.scale.high);
    std::string paths;
    std::string labels;
    std::vector<std::array<double, 2>> labelled;
    for (const Isochrone& line :
         isochrones(plane_, samples_.on_plane(map_.values, number_), times)) {
      if (line.segments.empty()) continue;
      paths += fmt::format(R"(<path class="isochrone" data-ms="{:g}" d=")", line.time);
      for (const auto& [x0, y0, x1, y1] : line.segments) {
        paths += fmt::format("M{:.1f} {:.1f} {:.1f} {:.1f}", at_pixel(0, x0), at_pixel(1, y0),
                             at_pixel(0, x1), at_pixel(1, y1));
      }
      paths += R"("/>)";
      const auto& middle = line.segments[line.segments.size() / 2];
      const std::array at{at_pixel(0, middle[0]), at_pixel(1, middle[1])};
      if (std::ranges::any_of(labelled, [&](const std::array<double, 2>& other) {
            return std::hypot(other[0] - at[0], other[1] - at[1]) < 24;
          })) {
        continue;
      }
      labelled.push_back(at);
      labels += fmt::format(R"(<text class="time" x="{:.0f}" y="{:.0f}">{:g}</text>)", at[0],
                            at[1] + 4, line.time);
    }
    return paths + labels;
  }

  Values ticks(int i) const {
    const double low = first_[plane_.axes[i]] - pitch_[i] / 2;
    const double span = pitch_[i] * plane_.size[i];
    const int most = std::max(static_cast<int>(extent_[i] / (i == 0 ? 36 : 20)), 1);
    return multiples(round_step(span, most), low, low + span);
  }

  std::string axes() const {
    const double bottom = top + extent_[1];
    std::string svg = fmt::format(R"(<rect class="axis" {}/>)", frame());
    for (const double mm : ticks(0)) {
      svg += fmt::format(R"(<path class="axis" d="M{0:.1f} {1:.1f}v4"/>)"
                         R"(<text class="across" x="{0:.1f}" y="{1:.1f}" dy="16">{2:g}</text>)",
                         at_mm(0, mm), bottom, mm);
    }
    for (const double mm : ticks(1)) {
      svg += fmt::format(R"(<path class="axis" d="M{0} {1:.1f}h-4"/>)"
                         R"(<text class="up" x="{0}" y="{1:.1f}" dx="-6" dy="4">{2:g}</text>)",
                         left, at_mm(1, mm), mm);
    }
    return svg +
           fmt::format(R"(<text text-anchor="middle" x="{:.0f}" y="{:.0f}">{}, mm</text>)"
                       R"x(<text text-anchor="middle" transform="rotate(-90)" x="{:.0f}" y="10">)x"
                       "{}, mm</text>",
                       left + extent_[0] / 2, bottom + 31, "xyz"[plane_.axes[0]],
                       -top - extent_[1] / 2, "xyz"[plane_.axes[1]]);
  }

  /// A source that is off the plane is pale, and one beyond the plane's edge is drawn at the edge.
  std::string marks() const {
    const double reach = std::max(0.03 * longest_, 2 * samples_.grid().spacing[plane_.normal]);
    const auto is_near = [&](const Mark& mark) {
      return std::abs(mark.place[plane_.normal] - first_[plane_.normal]) <= reach;
    };
    std::vector<Mark> shown = map_.marks;
    std::erase_if(shown, [&](const Mark& mark) {
      return mark.role != Role::source && !map_.projected && !is_near(mark);
    });
    std::string svg;
    if (shown.size() > most_marks) {
      svg = fmt::format(R"(<text x="{:.0f}" y="12">{} electrodes drawn</text>)", left + 110,
                        most_marks);
    }
    for (const Mark& mark : Map::thinned(shown, most_marks)) {
      const double x = std::clamp(at_mm(0, mark.place[plane_.axes[0]]), left, left + extent_[0]);
      const double y = std::clamp(at_mm(1, mark.place[plane_.axes[1]]), top, top + extent_[1]);
      const bool source = mark.role == Role::source;
      const std::string one =
          symbol(mark.role, x, y, source ? 0xffffff : map_.scale.colour(mark.value));
      svg += source && !is_near(mark) ? R"(<g opacity=".4">)" + one + "</g>" : one;
    }
    return svg;
  }

  const Samples& samples_;
  const Map& map_;
  std::size_t number_;
  const Plane& plane_;
  Point first_;  ///< Where pixel 0 is.
  double longest_ = 0;
  std::array<double, 2> pitch_{};  ///< A pixel's sides, in mm.
  std::array<double, 2> extent_{};
};

std::string bar_html(const Scale& scale) {
  return fmt::format(
      R"html(<div class="scale"><div style="background:linear-gradient(to right,#{:06x})"></div>)html"
      R"(<span>{}{:.3g}</span><span>{:.3g}</span><span>{}{:.3g}</span></div>)",
      fmt::join(scale.stops(), ",#"), scale.clipped ? "&le; " : "", scale.low + 0.0,
      (scale.low + scale.high) / 2, scale.clipped ? "&ge; " : "", scale.high);
}

std::string entry(const std::string& svg, const std::string& meaning) {
  return fmt::format(R"(<small><svg width="20" height="18">{}</svg>{}</small>)", svg,
                     escaped(meaning));
}

std::string swatch(const std::string& fill) {
  return fmt::format(R"(<rect x="2" y="2" width="14" height="14" fill="{}"/>)", fill);
}

std::string swatch(Colour colour) { return swatch(fmt::format("#{:06x}", colour)); }

std::string figure_head(const Samples& samples, const Map& map) {
  return fmt::format(R"(<figure class="map{}"><figcaption>{}</figcaption>{})",
                     samples.planes().size() == 1 ? " single" : "", escaped(map.caption()),
                     key_html(map));
}

}  // namespace

std::string key_html(const Map& map) {
  std::string html = bar_html(map.scale);
  if (map.isochrone_step != 0) {
    html += entry(R"(<path stroke="#000" d="M2 14 16 4"/>)",
                  fmt::format("isochrones every {:g} ms", map.isochrone_step));
  }
  if (!map.trust.empty()) {
    html += fmt::format(R"(<span class="greyed">{}</span>)"
                        R"(<small class="untrusted">with the values that are not trusted</small>)",
                        entry(swatch(guess_colour), "not trusted"));
  }
  if (std::ranges::count(map.hatched, 1) > 0) {
    html += entry(swatch(map.scale.stops()[2]) + swatch("url(#hatch)"), map.hatching);
  }
  for (const auto& [role, meaning] : {std::pair{Role::source, "source"},
                                      {Role::fitted, "electrode"},
                                      {Role::held_out, "held out"},
                                      {Role::set_aside, "set aside"}}) {
    if (std::ranges::count(map.marks, role, &Mark::role) == 0) continue;
    html += entry(symbol(role, 9, 9.5, 0xffffff), meaning);
  }
  return R"(<div class="key">)" + html + "</div>";
}

std::string player_html(const Values& times) {
  return fmt::format(R"(<p class="player" data-times="{:.6g}"><button>Play</button> )"
                     R"(<input type="range" value="0" aria-label="Frame"> <span></span></p>)",
                     fmt::join(times, " "));
}

void MovieFigure::add_frame() {
  for (std::size_t plane = 0; plane < images_.size(); ++plane) {
    images_[plane] += fmt::format(R"(<g class="frame" display="{}">{}</g>)",
                                  images_[plane].empty() ? "inline" : "none",
                                  Drawing(samples_, map_, plane).movie_frame());
  }
}

std::string MovieFigure::html(const std::string& player) const {
  std::string html = figure_head(samples_, map_) + player;
  for (std::size_t plane = 0; plane < images_.size(); ++plane)
    html += Drawing(samples_, map_, plane).svg(images_[plane]);
  return html + "</figure>\n";
}

std::string figure(const Samples& samples, const Map& map, int threads) {
  std::vector<std::string> planes(samples.planes().size());
  parallel_for(planes.size(), threads,
               [&](std::size_t plane) { planes[plane] = Drawing(samples, map, plane).svg(); });
  return fmt::format("{}{}</figure>\n", figure_head(samples, map), fmt::join(planes, ""));
}

}  // namespace adhex::formats
