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

/// FSL's vectors are along the voxels' axes, with the first negated if those are right-handed.
enum Reading : std::uint8_t { ras, lps, voxel, fsl };
constexpr std::array readings{ras, lps, voxel, fsl};
constexpr std::array reading_names{"the RAS", "the LPS", "the voxel", "FSL's"};
constexpr std::string_view cure_for_fsl =
    "If FSL wrote it, negate its first component, and add \":axes=voxel\"";
using Turns = std::array<Affine, readings.size()>;
using Crossings = std::array<double, readings.size()>;

using fit::dot;

bool is_right_handed(const Affine& m) {
  double determinant = 0;
  for (int j = 0; j < 3; ++j) {
    determinant +=
        m[0][j] * (m[1][(j + 1) % 3] * m[2][(j + 2) % 3] - m[1][(j + 2) % 3] * m[2][(j + 1) % 3]);
  }
  return determinant > 0;
}

Turns turns_for(const Affine& affine) {
  Turns turns{{{{{1}, {0, 1}, {0, 0, 1}}}, {{{-1}, {0, -1}, {0, 0, 1}}}}};
  for (int j = 0; j < 3; ++j) {
    const Point edge = unit_fibre({affine[0][j], affine[1][j], affine[2][j]}).value_or(Point{});
    for (int i = 0; i < 3; ++i) turns[voxel][i][j] = edge[i];
  }
  turns[fsl] = turns[voxel];
  for (int i = 0; i < 3 && is_right_handed(affine); ++i) turns[fsl][i][0] *= -1;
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
Crossings crossings(const Volume& volume, const Affine& affine, const Turns& turns) {
  constexpr double most_voxels = 1 << 18;
  constexpr int fewest_on_walls = 200;
  const Index shape = volume.box().hi;
  int stride = 1;
  while (static_cast<double>(volume.box().size()) > most_voxels * stride * stride * stride)
    ++stride;
  Crossings sums{};
  int count = 0;
  for (int z = 1; z < shape[2] - 1; z += stride) {
    trim_mappings();
    Box{{}, {(shape[0] - 2) / stride, (shape[1] - 2) / stride, 1}}.for_each([&](Index sample) {
      const Index place{1 + sample[0] * stride, 1 + sample[1] * stride, z};
      const auto fibre = fibre_at(volume, place);
      const auto normal = fibre ? wall_normal(volume, affine, place) : std::nullopt;
      if (!fibre || !normal) return;
      ++count;
      for (const Reading reading : readings) {
        const double sine = dot(turned(turns[reading], *fibre), *normal);
        sums[reading] += sine * sine;
      }
    });
  }
  for (double& sum : sums) sum = count < fewest_on_walls ? 0 : sum / count;
  return sums;
}

bool is_better(const Crossings& crossing, Reading a, Reading b) {
  return crossing[a] < 0.1 && crossing[b] > 2 * crossing[a] + 0.04;
}

/// A fibre along that axis, or across it, is its own mirror image. LPS mirrors along z.
bool differ_if_mirrored(const Volume& volume, int axis) {
  std::atomic<bool> differ = false;
  volume.for_each_slab([&](const Box& slab) {
    const Values parts = differ ? Values() : volume.read(slab);
    for (std::size_t i = 0; i < parts.size() && !differ; i += 3) {
      const auto f = unit_fibre({parts[i], parts[i + 1], parts[i + 2]}).value_or(Point{});
      const double across = std::abs(f[(axis + 1) % 3]) + std::abs(f[(axis + 2) % 3]);
      if (std::abs(f[axis]) * across > 1e-4) differ = true;
    }
  });
  return differ;
}

Reading find_reading(const Volume& volume, const Affine& affine, bool by_itk,
                     const Reporter& reporter) {
  const Crossings crossing = crossings(volume, affine, turns_for(affine));
  const auto beats = [&](Reading a, Reading b) { return is_better(crossing, a, b); };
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
  Reading other = crossing[voxel] < crossing[lps] ? voxel : lps;
  if (!beats(other, ras) || beats(fsl, other)) other = fsl;
  if (beats(other, ras)) {
    reporter.doubt(
        {"orientation",
         fmt::format(
             "with its components along the world's axes (RAS) the fibres cross the walls at "
             "{:.0f} degrees, and along {} axes at {:.0f}",
             degrees(ras), reading_names[other], degrees(other)),
         other == fsl ? std::string(cure_for_fsl) : cure});
  } else if (by_itk && !beats(ras, lps) && differ_if_mirrored(volume, 2)) {
    reporter.doubt({"orientation",
                    "it has the header of ITK, which writes components in LPS, so as RAS its "
                    "fibres may be mirrored",
                    cure});
  }
  return ras;
}

void weigh_voxel_axes(const Volume& volume, const Affine& affine, const Reporter& reporter) {
  if (!is_right_handed(affine) || !differ_if_mirrored(volume, 0)) return;
  if (is_better(crossings(volume, affine, turns_for(affine)), voxel, fsl)) return;
  reporter.doubt(
      {"orientation",
       "its voxels' axes are right-handed, where FSL stores the first component negated, "
       "and the walls do not rule that out, so its fibres may be mirrored",
       "If FSL wrote it, negate its first component"});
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
  if (stated == VectorAxes::voxel) {
    if (const auto volume = Volume::of(fibres, 3)) weigh_voxel_axes(*volume, affine, reporter);
  }
  if (reading == ras) return fibres;
  Array array = *fibres;
  array.turn = turns_for(affine)[reading];
  return std::make_shared<Array>(std::move(array));
}

}  // namespace adhex::formats
