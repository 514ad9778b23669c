#include "formats/report/figure.hpp"

#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <png.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "formats/report/html.hpp"

namespace adhex::formats {
namespace {

using Colour = std::array<std::uint8_t, 4>;

// Stops of viridis, and of ColorBrewer's blue to red.
constexpr std::array<std::uint32_t, 9> rising{0x440154, 0x472d7b, 0x3b528b, 0x2c728e, 0x21918c,
                                              0x28ae80, 0x5ec962, 0xaddc30, 0xfde725};
constexpr std::array<std::uint32_t, 9> diverging{0x2166ac, 0x4393c3, 0x92c5de, 0xd1e5f0, 0xf7f7f7,
                                                 0xfddbc7, 0xf4a582, 0xd6604d, 0xb2182b};
constexpr Colour no_value{0x99, 0x99, 0x99, 0xff};
constexpr double widest_pixels = 320;

Colour colour_of(double value, const Scale& scale) {
  const auto& stops = scale.diverging ? diverging : rising;
  const double share = (value - scale.low) / (scale.high - scale.low);
  const double place = (std::isnan(share) ? 0.5 : std::clamp(share, 0.0, 1.0)) * (stops.size() - 1);
  const std::size_t below = std::min(static_cast<std::size_t>(place), stops.size() - 2);
  const auto channel = [&](int shift) {
    return static_cast<std::uint8_t>(std::lerp(stops[below] >> shift & 0xffU,
                                               stops[below + 1] >> shift & 0xffU,
                                               place - static_cast<double>(below)));
  };
  return {channel(16), channel(8), channel(0), 0xff};
}

/// The first row of `pixels` is the picture's lowest.
std::string png_in_base64(const std::vector<Colour>& pixels, const std::array<int, 2>& size) {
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
  std::vector<unsigned char> text(length / 3 * 4 + 5);
  const int written = EVP_EncodeBlock(text.data(), png.data(), static_cast<int>(length));
  return {text.begin(), text.begin() + written};
}

std::string plane_html(const Slices& slices, std::size_t number, const Values& values,
                       const Scale& scale) {
  const Plane& plane = slices.planes()[number];
  std::vector<Colour> pixels(values.size());
  for (std::size_t i = 0; i < values.size(); ++i) {
    if (slices.is_tissue(number, i)) pixels[i] = no_value;
    if (!std::isnan(values[i])) pixels[i] = colour_of(values[i], scale);
  }
  const Grid& grid = slices.grid();
  const auto length = [&](int axis) { return grid.shape[axis] * grid.spacing[axis]; };
  const double longest = std::max({length(0), length(1), length(2)});
  const auto shown = [&](int i) {
    return std::max(widest_pixels * length(plane.axes[i]) / longest, 12.0);
  };
  const std::string place = fmt::format(
      "{} &rarr; {} &uarr; at {} = {:.4g} mm", "xyz"[plane.axes[0]], "xyz"[plane.axes[1]],
      "xyz"[plane.normal], grid.position(plane.cell(0))[plane.normal]);
  return fmt::format(
      R"(<img width="{:.0f}" height="{:.0f}" alt="{}" src="data:image/png;base64,{}"><small>{}</small>)",
      shown(0), shown(1), place, png_in_base64(pixels, plane.size), place);
}

std::string bar_html(const Scale& scale) {
  return fmt::format(
      R"html(<div class="bar" style="background:linear-gradient(to right,#{:06x})"></div>)html"
      R"(<div class="ends"><span>{}{:.3g}</span><span>{:.3g}</span><span>{}{:.3g}</span></div>)",
      fmt::join(scale.diverging ? diverging : rising, ",#"), scale.clipped ? "&le; " : "",
      scale.low + 0.0, (scale.low + scale.high) / 2, scale.clipped ? "&ge; " : "", scale.high);
}

Values finite_values(const Picture& picture) {
  Values found;
  for (const Values& plane : picture) {
    std::ranges::copy_if(plane, std::back_inserter(found),
                         [](double v) { return std::isfinite(v); });
  }
  return found;
}

}  // namespace

Scale Scale::spanning(std::initializer_list<const Picture*> pictures) {
  Scale scale{INFINITY, -INFINITY};
  for (const Picture* picture : pictures) {
    for (const double value : finite_values(*picture)) {
      scale = {std::min(scale.low, value), std::max(scale.high, value)};
    }
  }
  return scale.low <= scale.high ? scale : Scale{};
}

Scale Scale::about_zero(const Picture& picture) {
  Values sizes = finite_values(picture);
  std::erase(sizes, 0.0);
  if (sizes.empty()) return {.diverging = true};
  for (double& size : sizes) size = std::abs(size);
  const auto end = sizes.begin() + std::ssize(sizes) * 99 / 100;
  std::ranges::nth_element(sizes, end);
  return {-*end, *end, true, std::ranges::max(sizes) > *end};
}

std::string figure(const std::string& title, const Slices& slices, const Picture& picture,
                   const Scale& scale) {
  std::string html = "<figure><figcaption>" + escaped(title) + "</figcaption>" + bar_html(scale);
  for (std::size_t plane = 0; plane < picture.size(); ++plane) {
    html += plane_html(slices, plane, picture[plane], scale);
  }
  return html + "</figure>\n";
}

}  // namespace adhex::formats
