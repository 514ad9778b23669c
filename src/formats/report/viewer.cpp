#include "formats/report/viewer.hpp"

#include <cmath>

#include "formats/report/figure.hpp"
#include "formats/report/html.hpp"
#include "formats/viewer_script.hpp"

namespace adhex::formats {
namespace {

constexpr std::size_t most_layers = 20;
constexpr std::size_t most_viewer_marks = 2000;

// A vertex's code: 0 for no value, or from 1 to `levels` over the range; and two flags.
constexpr std::uint16_t levels = 0x3fff;
constexpr std::uint16_t guessed = 0x4000;
constexpr std::uint16_t hatched = 0x8000;

struct Coded {
  Scale range;
  std::vector<std::uint16_t> codes;

  explicit Coded(const Values& values) : range(Scale::spanning(values)) {
    for (const double value : values) {
      codes.push_back(std::isnan(value) ? 0 : 1 + std::lround(range.share(value) * (levels - 1)));
    }
  }
  nlohmann::json json() const {
    return {{"low", range.low},
            {"high", range.high},
            {"codes", base64(std::as_bytes(std::span(codes)))}};
  }
};

Coded coded(const Samples& samples, const Map& map) {
  Coded coded(samples.at_vertices(map.values));
  const auto flag = [&](const Picture& picture, std::uint16_t bit, auto holds) {
    if (picture.empty()) return;
    const Values values = samples.at_vertices(picture);
    for (std::size_t i = 0; i < values.size(); ++i) coded.codes[i] |= holds(values[i]) ? bit : 0;
  };
  flag(map.trust, guessed, [](double trust) { return trust < least_trust; });
  flag(map.hatched, hatched, [](double share) { return share >= 0.5; });
  return coded;
}

double rounded(double mm) { return std::round(mm * 1e4) / 1e4; }

}  // namespace

void Viewer::add(const Map& map, const std::string& prefix) {
  if (!map.on_surface || samples_.surface().quads().empty() || layers_.size() == most_layers)
    return;
  nlohmann::json marks = nlohmann::json::array();
  for (const auto& [role, at, value] : Map::thinned(map.marks, most_viewer_marks)) {
    marks.push_back({role, rounded(at[0]), rounded(at[1]), rounded(at[2]),
                     role == Mark::Role::source ? 0xffffff : map.scale.colour(value)});
  }
  const std::span<const Colour> stops = map.scale.stops();
  layers_.push_back({{"values", coded(samples_, map).json()},
                     {"unit", map.unit},
                     {"low", map.scale.low},
                     {"high", map.scale.high},
                     {"stops", std::vector(stops.begin(), stops.end())},
                     {"step", map.isochrone_step},
                     {"marks", marks}});
  options_ += "<option>" + escaped(prefix + map.caption()) + "</option>";
  keys_ += key_html(map);
}

void Viewer::add_movie(const Map& map, const std::string& prefix,
                       std::span<const std::uint8_t> shares, const std::string& player) {
  const std::size_t before = layers_.size();
  add(map, prefix);
  if (layers_.size() == before) return;
  layers_.back()["frames"] = base64(std::as_bytes(shares));
  layers_.back()["player"] = players_.size();
  players_.push_back(player);
}

std::string Viewer::html() const {
  if (layers_.empty()) return {};
  const Surface& surface = samples_.surface();
  nlohmann::json scene{{"quads", base64(std::as_bytes(std::span(surface.quads())))},
                       {"detail", surface.detail()},
                       {"guess", guess_colour},
                       {"none", no_value_colour},
                       {"layers", layers_}};
  for (int axis = 0; axis < 3; ++axis) {
    Values places;
    for (const Index& cell : surface.cells())
      places.push_back(samples_.grid().position(cell)[axis]);
    const Coded along(surface.at_vertices(places));
    const auto [low, high] = std::pair(along.range.low, along.range.high);
    scene["axes"][axis] = along.json();
    scene["axes"][axis]["ticks"] = multiples(round_step(high - low, 6), low, high);
  }
  return fmt::format(
      R"(<div id="viewer" data-scene="{}"><p><select aria-label="Map">{}</select> )"
      R"(<label>Cut open <input type="range" value="0"></label> <output></output></p>)"
      R"(<div id="keys">{}</div><canvas width="1000" height="620" tabindex="0" role="img" )"
      R"(aria-label="The tissue's surface"></canvas><div id="players">{}</div>)"
      R"(<small>Drag or use the arrow keys to turn it, )"
      R"(and + or − to zoom. Point at it for a value. The surface is drawn in steps of {:.2g} mm, )"
      R"(and a cut through the wall is brown.</small>)"
      R"(<noscript><p>This view needs JavaScript. The planes below do not.</p></noscript></div>)",
      escaped(scene.dump(-1, ' ', true, nlohmann::json::error_handler_t::replace)), options_, keys_,
      fmt::join(players_, ""), surface.detail());
}

std::string_view Viewer::script() { return viewer_script; }

}  // namespace adhex::formats
