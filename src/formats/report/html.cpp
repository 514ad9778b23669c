#include "formats/report/html.hpp"

#include <fmt/format.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "formats/text.hpp"
#include "protocol/in_openssl.hpp"

namespace adhex::formats {
namespace {

constexpr std::string_view style = R"(
body{font:15px/1.45 system-ui,sans-serif;color:#1c2330;background:#fff;max-width:1060px;margin:2em auto;padding:0 1em}
h1{font-size:1.6em;overflow-wrap:anywhere}
h2{font-size:1.15em;margin-top:1.8em;border-bottom:1px solid #d5dae3}
table{border-collapse:collapse;font-variant-numeric:tabular-nums;margin:.6em 0}
th,td{text-align:left;vertical-align:top;padding:.15em 1.6em .15em 0;overflow-wrap:anywhere}
th{color:#566074;font-weight:500;white-space:nowrap}
figure{display:inline-block;vertical-align:top;margin:.5em 24px .8em 0;max-width:100%;break-inside:avoid}
figure.map,figure.ecg{display:block;margin-right:0}
figure.chart,figure.single{display:inline-block;width:500px;margin-right:24px}
figcaption{font-weight:600;overflow-wrap:anywhere}
small,.scale,svg text{color:#566074;fill:#566074;font-size:12px}
.key:not([hidden]){display:flex;flex-wrap:wrap;align-items:start;gap:0 1.2em;margin:.3em 0;print-color-adjust:exact}
.key svg{vertical-align:middle;margin-right:.2em}
.scale{display:flex;flex-wrap:wrap;justify-content:space-between;width:240px}
.scale div{width:100%;height:10px;margin-top:4px}
.plane{vertical-align:top}
image{image-rendering:pixelated}
.axis{fill:none;stroke:#98a1b2}
.across,.time{text-anchor:middle}
.up{text-anchor:end}
.isochrone{fill:none;stroke:#000;stroke-width:.7;stroke-linecap:round}
svg .time{fill:#000;font-size:10px;stroke:#fff;stroke-width:2.5;paint-order:stroke}
.source,.held-out,.set-aside{stroke:#000;stroke-width:1.4}
.fitted{stroke:#000;stroke-width:.7}
.paper{fill:#fff8f6;stroke:#e9a9a0}
.rule{stroke:#f1c4bd;stroke-width:.8}
.band{fill:#2166ac;opacity:.22}
.ecg polyline{stroke-width:1.4;stroke-linejoin:round}
svg .lead{fill:#000;font-size:14px;font-weight:600}
.untrusted{display:none}
#untrusted:checked~* .untrusted{display:inline}
#untrusted:checked~* .greyed{display:none}
canvas{display:block;max-width:100%;cursor:grab;touch-action:none}
select,output{font:inherit;max-width:100%;margin-right:1em}
output{display:block;min-height:1.45em}
.player{margin:.3em 0}
.player button{font:inherit;width:5em}
.player input{vertical-align:middle;width:240px}
)";

constexpr std::string_view patterns =
    R"x(<svg width="0" height="0" aria-hidden="true"><pattern id="hatch" width="5" height="5" )x"
    R"x(patternUnits="userSpaceOnUse" patternTransform="rotate(45)"><path d="M0 0h1v5H0"/>)x"
    R"x(<path d="M1 0h1v5H1" fill="#fff"/></pattern></svg>)x";

/// Maps iterations and values to a chart's pixels.
struct Axes {
  static constexpr double left = 60;
  static constexpr double right = 480;
  static constexpr double top = 24;
  static constexpr double bottom = 220;
  double last = 1;
  double low = INFINITY;
  double high = 0;

  double x(double iteration) const { return std::lerp(left, right, iteration / last); }
  double y(double value) const {
    const double share = std::log(std::max(value, low) / low) / std::log(high / low);
    return std::lerp(bottom, top, std::isfinite(share) ? share : 0.5);
  }
};

Axes axes_for(const std::vector<Curve>& curves) {
  Axes axes;
  for (const Curve& curve : curves) {
    axes.last = std::max(axes.last, static_cast<double>(curve.values.size()) - 1);
    for (const double value : curve.values) {
      if (!(value > 0 && std::isfinite(value))) continue;
      axes.low = std::min(axes.low, value);
      axes.high = std::max(axes.high, value);
    }
  }
  if (axes.high == 0) axes.low = 0;
  return axes;
}

std::string rules(const Axes& axes) {
  std::string svg;
  for (int i = 0; i <= 4; ++i) {
    const double value = axes.high == 0 ? 0 : axes.low * std::pow(axes.high / axes.low, i / 4.0);
    const double iteration = std::round(axes.last * i / 4);
    svg += fmt::format(R"(<path d="M{0} {1:.1f}H{2}" stroke="#e4e8ef"/>)"
                       R"(<text x="{3}" y="{1:.1f}" dy="4" text-anchor="end">{4:.3g}</text>)"
                       R"(<text x="{5:.1f}" y="{6}" text-anchor="middle">{7}</text>)",
                       Axes::left, axes.y(value), Axes::right, Axes::left - 6, value,
                       axes.x(iteration), Axes::bottom + 18, iteration);
  }
  return svg;
}

std::string line(const Curve& curve, std::size_t number, const Axes& axes) {
  const char* colour = std::array{"#2166ac", "#d6604d"}.at(number);
  std::string points;
  double iteration = 0;
  for (const double value : curve.values) {
    points += fmt::format("{:.1f},{:.1f} ", axes.x(iteration++), axes.y(value));
  }
  return fmt::format(R"(<polyline points="{}" fill="none" stroke="{}" stroke-width="2"/>)"
                     R"(<text x="{}" y="14" style="fill:{}">&#9473; {}</text>)",
                     points, colour, 60 + 160 * number, colour, escaped(curve.name));
}

}  // namespace

std::string escaped(std::string text) {
  for (const auto& [mark, entity] :
       {std::pair{"&", "&amp;"}, {"<", "&lt;"}, {">", "&gt;"}, {"\"", "&quot;"}, {"'", "&#39;"}}) {
    text = replaced(std::move(text), mark, entity);
  }
  return text;
}

std::string table(const std::vector<std::string>& heads, const TextRows& rows) {
  if (rows.empty()) return {};
  std::string html = "<table>";
  if (!heads.empty()) html += "<tr>";
  for (const std::string& head : heads) html += "<th>" + escaped(head) + "</th>";
  for (const auto& row : rows) {
    html += "\n<tr>";
    for (const std::string& cell : row) {
      const char* tag = heads.empty() && &cell == row.data() ? "th" : "td";
      html += fmt::format("<{0}>{1}</{0}>", tag, escaped(cell));
    }
  }
  return html + "</table>\n";
}

std::string section(const std::string& title, const std::string& html) {
  return html.empty() ? html : fmt::format("<h2>{}</h2>\n{}", escaped(title), html);
}

std::string chart(const std::string& title, const std::vector<Curve>& curves) {
  const Axes axes = axes_for(curves);
  std::string svg = rules(axes);
  for (std::size_t i = 0; i < curves.size(); ++i) svg += line(curves[i], i, axes);
  return fmt::format(R"(<figure class="chart"><figcaption>{0}</figcaption>)"
                     R"(<svg viewBox="0 0 492 244" role="img" aria-label="{0}">{1}</svg></figure>)",
                     escaped(title), svg);
}

std::string base64(std::span<const std::byte> bytes) {
  std::vector<unsigned char> text(bytes.size() / 3 * 4 + 5);
  const int written =
      EVP_EncodeBlock(text.data(), reinterpret_cast<const unsigned char*>(bytes.data()),
                      static_cast<int>(bytes.size()));
  return {text.begin(), text.begin() + written};
}

std::string page(const std::string& title, const std::string& html, std::string_view script) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> hash{};
  const InOpenssl inside;
  EVP_Digest(script.data(), script.size(), hash.data(), nullptr, EVP_sha256(), nullptr);
  return fmt::format(R"(<!doctype html>
<html lang="en"><meta charset="utf-8">
<meta name="viewport" content="width=device-width,initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; img-src data:; style-src 'unsafe-inline'; script-src 'sha256-{3}'">
<title>{0}</title><style>{1}</style>
<h1>{0}</h1>
{2}{4}{5}</html>
)",
                     escaped(title), style, html, base64(std::as_bytes(std::span(hash))), patterns,
                     script.empty() ? "" : fmt::format("<script>{}</script>", script));
}

}  // namespace adhex::formats
