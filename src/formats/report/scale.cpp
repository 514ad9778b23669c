#include "formats/report/scale.hpp"

#include <algorithm>
#include <array>
#include <cmath>

namespace adhex::formats {
namespace {

// Stops of viridis, of ColorBrewer's blue to red, and of its Spectral.
constexpr std::array<std::array<Colour, 9>, 3> palettes{
    {{0x440154, 0x472d7b, 0x3b528b, 0x2c728e, 0x21918c, 0x28ae80, 0x5ec962, 0xaddc30, 0xfde725},
     {0x2166ac, 0x4393c3, 0x92c5de, 0xd1e5f0, 0xf7f7f7, 0xfddbc7, 0xf4a582, 0xd6604d, 0xb2182b},
     {0xd53e4f, 0xf46d43, 0xfdae61, 0xfee08b, 0xe6f598, 0xabdda4, 0x66c2a5, 0x3288bd, 0x5e4fa2}}};
constexpr int most_multiples = 64;

}  // namespace

double quantile(Values values, double share) {
  std::erase_if(values, [](double value) { return !std::isfinite(value); });
  if (values.empty()) return NAN;
  const auto at = values.begin() + std::lround(share * static_cast<double>(values.size() - 1));
  std::ranges::nth_element(values, at);
  return *at;
}

Scale Scale::spanning(const Values& values, Palette palette, double tail) {
  const double low = quantile(values, tail);
  if (std::isnan(low)) return {.palette = palette};
  return {low, quantile(values, 1 - tail), palette, tail > 0};
}

Scale Scale::about_zero(const Values& values) {
  Values sizes = values;
  std::erase(sizes, 0.0);
  for (double& size : sizes) size = std::abs(size);
  const double end = quantile(sizes, 0.99);
  if (std::isnan(end)) return {.palette = Palette::diverging};
  return {-end, end, Palette::diverging, quantile(sizes, 1) > end};
}

std::span<const Colour> Scale::stops() const {
  return palettes.at(static_cast<std::size_t>(palette));
}

double Scale::share(double value) const {
  const double share = (value - low) / (high - low);
  return std::isnan(share) ? 0.5 : std::clamp(share, 0.0, 1.0);
}

Colour Scale::colour(double value) const {
  if (std::isnan(value)) return no_value_colour;
  const std::span<const Colour> all = stops();
  const double place = share(value) * static_cast<double>(all.size() - 1);
  const std::size_t below = std::min(static_cast<std::size_t>(place), all.size() - 2);
  const auto channel = [&](unsigned shift) {
    return static_cast<Colour>(std::lerp(all[below] >> shift & 0xffU,
                                         all[below + 1] >> shift & 0xffU,
                                         place - static_cast<double>(below)))
           << shift;
  };
  return channel(16) | channel(8) | channel(0);
}

double round_step(double span, int most) {
  if (!std::isnormal(span) || span < 0) return 0;
  const double power = std::pow(10, std::floor(std::log10(span / most)));
  for (const double factor : {1, 2, 5}) {
    if (factor * power * most >= span) return factor * power;
  }
  return 10 * power;
}

Values multiples(double step, double low, double high) {
  Values found;
  for (int i = 0; step > 0 && i < most_multiples; ++i) {
    const double value = (std::ceil(low / step) + i) * step;
    if (!(value <= high)) break;
    found.push_back(value);
  }
  return found;
}

}  // namespace adhex::formats
