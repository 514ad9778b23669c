#include "formats/inputs/fibre_axes.hpp"

#include <algorithm>
#include <atomic>
#include <cmath>
#include <numbers>

#include "fit/fibre.hpp"
#include "formats/inputs/fibre.hpp"
#include "formats/inputs/volume.hpp"
#include "formats/mapping.hpp"

namespace adhex::formats {
namespace {

enum Reading : std::uint8_t { ras, lps, voxel };
constexpr std::array<const char*, 3> reading_names{"RAS", "LPS", "voxel"};
using Turns = std::array<Affine, 3>;

using fit::dot;

Turns turns_for(const Affine& affine) {
  Turns turns{{{{{1}, {0, 1}, {0, 0, 1}}}, {{{-1}, {0, -1}, {0, 0, 1}}}}};
  for (int j = 0; j < 3; ++j) {
    const Point edge = unit_fibre({affine[0][j], affine[1][j], affine[2][j]}).value_or(Point{});
    for (int i = 0; i < 3; ++i) turns[voxel][i][j] = edge[i];
  }
  return turns;
}

std::optional<Point> fibre_at(const Volume& volume, const Index& place) {
  Point fibre;
  volume.read(place, fibre.data());
  return unit_fibre(fibre);
}

/// Towards the neighbours that have no fibre. Nothing inside the tissue.
std::optional<Point> wall_normal(const Volume& volume, const Affine& affine, const Index& place) {
  Point normal{};
  Box{{-1, -1, -1}, {2, 2, 2}}.for_each([&](Index step) {
    if (fibre_at(volume, place + step)) return;
    const Point way = turned(affine, {1.0 * step[0], 1.0 * step[1], 1.0 * step[2]});
    for (int axis = 0; axis < 3; ++axis) normal[axis] += way[axis] / dot(way, way);
  });
  return dot(normal, normal) > 1e-18 ? unit_fibre(normal) : std::nullopt;
}

/// For each reading, the mean squared sine of the fibres' angle with the walls: 1/3 by chance.
/// All are 0 if the image shows too little of a wall.
Point crossings(const Volume& volume, const Affine& affine, const Turns& turns) {
  constexpr double most_voxels = 1 << 18;
  constexpr int fewest_on_walls = 200;
  const Index shape = volume.box().hi;
  int stride = 1;
  while (static_cast<double>(volume.box().size()) > most_voxels * stride * stride * stride)
    ++stride;
  Point sums{};
  int count = 0;
  for (int z = 1; z < shape[2] - 1; z += stride) {
    trim_mappings();
    Box{{}, {(shape[0] - 2) / stride, (shape[1] - 2) / stride, 1}}.for_each([&](Index sample) {
      const Index place{1 + sample[0] * stride, 1 + sample[1] * stride, z};
      const auto fibre = fibre_at(volume, place);
      const auto normal = fibre ? wall_normal(volume, affine, place) : std::nullopt;
      if (!fibre || !normal) return;
      ++count;
      for (const Reading reading : {ras, lps, voxel}) {
        const double sine = dot(turned(turns[reading], *fibre), *normal);
        sums[reading] += sine * sine;
      }
    });
  }
  for (double& sum : sums) sum = count < fewest_on_walls ? 0 : sum / count;
  return sums;
}

/// A fibre in the plane of x and y, or along z, is the same in RAS and LPS.
bool differ_in_lps(const Volume& volume) {
  std::atomic<bool> differ = false;
  volume.for_each_slab([&](const Box& slab) {
    const Values parts = differ ? Values() : volume.read(slab);
    for (std::size_t i = 0; i < parts.size() && !differ; i += 3) {
      const auto f = unit_fibre({parts[i], parts[i + 1], parts[i + 2]}).value_or(Point{});
      if (std::abs(f[2]) * (std::abs(f[0]) + std::abs(f[1])) > 1e-4) differ = true;
    }
  });
  return differ;
}

Reading find_reading(const Volume& volume, const Affine& affine, bool by_itk,
                     const Reporter& reporter) {
  const Point crossing = crossings(volume, affine, turns_for(affine));
  const auto beats = [&](Reading a, Reading b) {
    return crossing[a] < 0.1 && crossing[b] > 2 * crossing[a] + 0.04;
  };
  const auto degrees = [&](Reading reading) {
    return std::asin(std::sqrt(crossing[reading])) * 180 / std::numbers::pi;
  };
  const std::string cure =
      R"(Say which it is after its name: ":axes=RAS", ":axes=LPS" or ":axes=voxel")";
  if (by_itk && beats(lps, ras)) {
    reporter.note(
        "ITK wrote it, and its components were read as LPS, which puts the fibres along the walls");
    return lps;
  }
  if (const Reading other = crossing[voxel] < crossing[lps] ? voxel : lps; beats(other, ras)) {
    reporter.doubt(
        {"orientation",
         fmt::format(
             "with its components along the world's axes (RAS) the fibres cross the walls at "
             "{:.0f} degrees, and along the {} axes at {:.0f}",
             degrees(ras), reading_names[other], degrees(other)),
         cure});
  } else if (by_itk && !beats(ras, lps) && differ_in_lps(volume)) {
    reporter.doubt({"orientation",
                    "it has the header of ITK, which writes components in LPS, so as RAS its "
                    "fibres may be mirrored",
                    cure});
  }
  return ras;
}

}  // namespace

ArrayPtr along_world_axes(const ArrayPtr& fibres, const Reporter& reporter) {
  const VectorAxes stated = fibres->vector_axes;
  if (stated == VectorAxes::voxel && !fibres->affine) bad_input("axes=voxel needs an affine");
  const Affine affine = fibres->affine.value_or(Affine{});
  Reading reading = stated == VectorAxes::lps ? lps : (stated == VectorAxes::voxel ? voxel : ras);
  const bool open = stated == VectorAxes::unstated || stated == VectorAxes::itk;
  if (open && fibres->affine && !fibres->description.in_grid_order) {
    const auto volume = Volume::of(fibres, 3);
    if (volume) reading = find_reading(*volume, affine, stated == VectorAxes::itk, reporter);
  }
  if (reading == ras) return fibres;
  Array array = *fibres;
  array.turn = turns_for(affine)[reading];
  return std::make_shared<Array>(std::move(array));
}

}  // namespace adhex::formats
