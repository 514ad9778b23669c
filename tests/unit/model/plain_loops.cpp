#include "unit/model/plain_loops.hpp"

#include <bit>

#include "model/cell_model.hpp"
#include "model/grain.hpp"
#include "model/tissue.hpp"

namespace adhex::model {
namespace {

class PlainLoops {
 public:
  explicit PlainLoops(const TissueCase& given) : given_(given) {
    for (const StateInfo& state : given.equation->info().states) {
      for (Values& cell : states_) cell.push_back(state.initial);
    }
  }

  void advance(int step, Samples& samples) {
    const Values kv = multiply(step);
    const double dt = given_.problem.dt;
    const double threshold = given_.value(threshold_parameter, {});
    cells_.for_each(grid_.box(), [&](Index cell, std::size_t) {
      if (!given_.awake(cell, step)) return;
      const auto i = static_cast<std::uint32_t>(grid_.global_index(cell));
      double& v = states_[i][0];
      const double before = v;
      given_.equation->scalar_cell()->step(&v, &parameters(cell)[first_cell_parameter], dt);
      v += inflow(dt * amplitude(cell, step), diffusion_rate(dt, cells_.corners(cell)), kv[i]);
      if (grain_.shift != 0 && rounds_voltage_after(step))
        v = grain_at(grain_, given_.problem.beats[0], step).rounded(v);
      if (before < threshold && threshold <= v) samples.try_emplace(i, Sample{i, step, before, v});
    });
  }

 private:
  Values parameters(Index cell) const {
    Values all(given_.problem.parameters.size());
    for (std::size_t i = 0; i < all.size(); ++i) all[i] = given_.value(i, cell);
    return all;
  }

  double amplitude(Index cell, int step) const {
    double sum = 0;
    for (const Stimulus& s : given_.problem.beats[0].stimuli) {
      const bool covers = s.shape == Stimulus::Shape::region
                              ? given_.fields.at(s.region)[grid_.global_index(cell)] != 0
                              : s.covers(grid_.position(cell));
      if (covers) sum += s.amplitude_at(step);
    }
    return sum;
  }

  /// `by` is along the kernel's axes.
  Index moved(Index cell, Index by) const {
    for (int axis = 0; axis < 3; ++axis) cell[axes_[axis]] += by[axis];
    return grid_.wrap(cell);
  }

  Modes<double> fluxes_at(Index lowest, int step) const {
    if (!cells_.element_active(lowest)) return {};
    std::array<double, 8> v{};
    std::array<std::array<double, 6>, 8> d{};
    for (int c = 0; c < 8; ++c) {
      const Index cell = moved(lowest, element_corners.cell(c));
      if (!given_.awake(cell, step)) return {};
      const auto p = [&](int i) { return given_.value(i, cell); };
      v[c] = states_[grid_.global_index(cell)][0];
      d[c] = plain_tensor_of(
          {p(0), p(1), p(2 + axes_[0]), p(2 + axes_[1]), p(2 + axes_[2]), p(5), p(6)});
    }
    std::array<double, 6> sum = coefficient_scales(grid_);
    for (int m = 0; m < 6; ++m) {
      const auto four = [&](int z) {
        return (d[z][m] + d[z + 4][m]) + (d[z + 2][m] + d[z + 6][m]);
      };
      sum[m] *= four(0) + four(1);
    }
    const auto face_at = [&](int z) {
      return face(edge(v[z], v[z + 4]), edge(v[z + 2], v[z + 6]));
    };
    return fluxes(std::bit_cast<Tensor<double>>(sum), modes(face_at(0), face_at(1)));
  }

  /// join(the value at the cell before, the cell's own)
  template <class T>
  auto joined(const std::vector<T>& values, Index back, const auto& join) const {
    std::vector<decltype(join(T{}, T{}))> result;
    grid_.box().for_each([&](Index cell) {
      const Index before = moved(cell, back);
      result.push_back(join(grid_.box().contains(before) ? values[grid_.global_index(before)] : T{},
                            values[result.size()]));
    });
    return result;
  }

  Values multiply(int step) const {
    std::vector<Modes<double>> all;
    grid_.box().for_each([&](Index cell) { all.push_back(fluxes_at(cell, step)); });
    const double q = mean_square(given_.problem.quadrature);
    const auto sides =
        joined(all, {0, -1, 0}, [&](auto a, auto b) { return lower_side(upper_side(a, q), b, q); });
    const auto edges = joined(sides, {0, 0, -1},
                              [&](auto a, auto b) { return lower_edge(upper_edge(a, q), b, q); });
    return joined(edges, {-1, 0, 0}, [](auto a, auto b) { return lower_cell(upper_cell(a), b); });
  }

  const TissueCase& given_;
  VoltageGrain grain_ = voltage_grain(given_.problem);
  const Grid& grid_ = given_.problem.grid;
  Index axes_ = kernel_axes(grid_);
  Cells cells_{grid_, grid_.box(), 1, Cells::pack_mask(grid_, grid_.box(), 1, given_.tissue)};
  std::vector<Values> states_{grid_.box().size()};
};

}  // namespace

Samples plain_crossings(const TissueCase& given) {
  const FlushSubnormals flush;
  PlainLoops loops(given);
  Samples samples;
  for (int step = 0; step < given.problem.steps; ++step) loops.advance(step, samples);
  return samples;
}

}  // namespace adhex::model
