// A block's part in screening a fit's recorded points. See fit/screen.hpp.
#include <algorithm>
#include <cmath>

#include "base/codec.hpp"
#include "base/planted.hpp"
#include "fit/set_aside.hpp"
#include "fit/site_fronts.hpp"
#include "model/parameter_names.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

/// A block screens its points a tile at a time, which bounds the memory that this takes.
std::vector<Box> screening_tiles(const Box& owned) {
  constexpr int longest = 48;
  Partition tiles{{.shape = owned.shape()}};
  for (int axis = 0; axis < 3; ++axis) tiles.counts[axis] = (owned.extent(axis) - 1) / longest + 1;
  std::vector<Box> boxes;
  tiles.blocks().for_each(
      [&](Index place) { boxes.push_back(tiles.box_at(place).shifted(owned.lo)); });
  return boxes;
}

/// At the block's cell that is nearest to each point.
void note_conductivity(const model::Problem& problem, const Cells& cells,
                       const fit::Registers& registers, std::vector<model::Residual>& points) {
  double uniform = 1;
  std::vector<const Values*> fields;
  for (const model::Parameter& parameter : problem.parameters) {
    if (!model::is_conductivity(parameter.name)) continue;
    uniform *= std::sqrt(parameter.uniform.value_or(1));
    if (!parameter.uniform) fields.push_back(&registers.read(parameter.name));
  }
  const Grid& grid = cells.grid();
  for (model::Residual& point : points) {
    Index cell;
    for (int axis = 0; axis < 3; ++axis) {
      const double place = (point.position[axis] - grid.origin[axis]) / grid.spacing[axis];
      cell[axis] = std::clamp(static_cast<int>(std::lround(place)), cells.owned().lo[axis],
                              cells.owned().hi[axis] - 1);
    }
    if (!cells.simulated(cell)) continue;
    const std::size_t i = cells.owned_index(cell);
    point.conductivity = uniform;
    for (const Values* field : fields) point.conductivity *= std::sqrt((*field)[i]);
  }
}

void take_off(double offset, std::vector<model::Residual>& points) {
  for (model::Residual& point : points) {
    point.simulated -= offset;
    point.recorded -= offset;
  }
}

std::vector<model::Residual> fitted_points(const model::TimeLoss& loss, const Values& times,
                                           double offset, const Box& box) {
  auto points = loss.residuals(times, offset, box);
  std::erase_if(points, fit::takes_no_part);
  return points;
}

}  // namespace

void Block::screen_tile(const model::TimeLoss& loss, std::vector<model::Residual> points,
                        fit::Screening& screening) const {
  const bool are_cells = loss.has_a_point_for_each_cell();
  if (!are_cells) model::join_pixels(points);
  screening.screen_tile(std::move(points), fit::sets_aside(loss.beat()),
                        are_cells ? std::optional(problem_->grid.spacing) : std::nullopt);
}

// The tiles' suspects follow from the times alone, so any epoch finds the same. They are found
// twice, as in add_screening().
void Block::set_aside(fit::PointList points, const Values& times, model::TimeLoss& loss) const {
  const auto add_suspects = [&](fit::PointList all) {
    for (const Box& tile : screening_tiles(cells_->owned())) {
      fit::Screening screening(std::numeric_limits<std::size_t>::max(),
                               loss.kind() != model::Output::times);
      screen_tile(loss, fitted_points(loss, times, 0, tile), screening);
      std::ranges::copy(screening.findings(0).set_aside, std::back_inserter(all));
    }
    std::ranges::sort(all);
    return all;
  };
  if (!std::ranges::binary_search(points, fit::all_suspects))
    return loss.set_aside(std::move(points));
  fit::PointList all = add_suspects(points);
  if (all != add_suspects(points)) model::throw_corrupted("screened points");
  loss.set_aside(std::move(all));
}

Routine Block::run(const SetAside& op) {
  const auto leave_out = [&](model::Output kind) {
    set_aside(fit::points_of_kind(op.points, kind), outputs_->times(kind),
              outputs_->time_loss(kind));
  };
  leave_out(model::Output::times);
  if (problem_->beats[passes_->beat()].has_recorded_repolarisation())
    leave_out(model::Output::repolarisation);
  co_return;
}

Routine Block::find_nearness(const model::Stimulus& site, Values& near) {
  if (site.shape != model::Stimulus::Shape::region) {
    near = fit::nearness_to_outline(site, *cells_);
    co_return;
  }
  near = cells_->pad(get(site.region));
  for (double& value : near) value = value != 0 ? 1 : 0;
  for (int left = fit::nearness_fills(*cells_); left > 0; --left) {
    co_await ghosts_->fill(site.region, near);
    fit::spread_nearness(*cells_, near);
  }
  near = cells_->unpad(near);
}

Routine Block::run(const MarkSite& op) {
  ghosts_->set_beat(op.beat);
  Values near;
  co_await find_nearness(op.site, near);
  registers_[op.into] = std::move(near);
}

Routine Block::run(const SumNearSite& op) {
  ghosts_->set_beat(op.beat);
  Values near;
  co_await find_nearness(op.site, near);
  const Values& values = get(op.name);
  ExactSum sum;
  std::size_t count = 0;
  for (std::size_t i = 0; i < near.size(); ++i) {
    if (near[i] <= 0 || (op.skips_site && near[i] >= 1)) continue;
    sum.add(values[i]);
    ++count;
  }
  totals_.sums.push_back(sum);
  add_count(count);
}

Routine Block::note_site_leads() {
  const int beat = passes_->beat();
  const std::vector<model::Stimulus>& sites = problem_->beats[beat].stimuli;
  for (std::size_t number = 0; number < sites.size(); ++number) {
    const model::Stimulus& site = sites[number];
    Values near;
    if (site.shape == model::Stimulus::Shape::region) co_await find_nearness(site, near);
    fit::note_leads(*problem_, beat, number, *cells_, get(model::activation_name(beat)), near,
                    totals_.maxima);
  }
}

// It sorts and copies its points, which no parity can follow. But it is rare, so it is done twice.
void Block::add_screening(const Screen& op, model::Output kind,
                          std::vector<fit::Screening>& to) const {
  to.resize(context_.team.number);
  const auto once = [&] { return op.near ? find_company(op, kind) : screen(op, kind); };
  const fit::Screening& first = to.emplace_back(once());
  if (encode(once()) != encode(first)) model::throw_corrupted("screened points");
}

Routine Block::run(const Screen& op) {
  const model::Beat& beat = problem_->beats[passes_->beat()];
  add_screening(op, model::Output::times, totals_.screenings);
  if (beat.has_recorded_repolarisation())
    add_screening(op, model::Output::repolarisation, totals_.repolarisation_screenings);
  if (!op.near && fit::has_several_sites(beat)) co_await note_site_leads();
}

std::vector<model::Residual> Block::screened_points(const Screen& op, model::Output kind,
                                                    const Box& box) const {
  const model::TimeLoss& loss = outputs_->time_loss(kind);
  auto points = fitted_points(loss, outputs_->times(kind), loss.offset_in(op.alignment), box);
  kind == model::Output::times ? note_conductivity(*problem_, *cells_, registers_, points)
                               : take_off(loss.offset_in(op.alignment), points);
  return points;
}

fit::Screening Block::find_company(const Screen& op, model::Output kind) const {
  const fit::Vicinity& vicinity = op.near.value()[kind];
  fit::Screening screening;
  for (const Box& tile : screening_tiles(cells_->owned())) {
    const Box box = vicinity.within(tile, problem_->grid);
    if (box.empty()) continue;
    auto points = screened_points(op, kind, box);
    model::join_pixels(points);
    std::erase_if(points, fit::is_incomparable);
    vicinity.keep_nearest(points);
    screening.add_company(points);
  }
  return screening;
}

fit::Screening Block::screen(const Screen& op, model::Output kind) const {
  const bool of_activation = kind == model::Output::times;
  const model::TimeLoss& loss = outputs_->time_loss(kind);
  const model::Beat& beat = problem_->beats[passes_->beat()];
  fit::Screening screening(fit::most_set_aside(*problem_), !of_activation);
  const bool gathers = of_activation && fit::gathers(*problem_, beat);
  for (const Box& tile : screening_tiles(cells_->owned())) {
    auto points = screened_points(op, kind, tile);
    if (!points.empty()) plant_flip("flip-in-a-screened-point", {&points[0].weight, 1});
    gathers ? screening.gather(std::move(points)) : screen_tile(loss, std::move(points), screening);
  }
  if (!of_activation) return screening;
  for (const model::Output waves : {model::Output::traces, model::Output::signals}) {
    outputs_->for_each_value(waves, op.alignment, [&](const model::TraceValue& value) {
      screening.add_waveform_value(value, waves);
    });
  }
  return screening;
}

}  // namespace adhex::sweep
