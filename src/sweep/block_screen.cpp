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

}  // namespace

Routine Block::run(const SetAside& op) {
  const auto set_aside = [&](model::Output kind) {
    outputs_->time_loss(kind).set_aside(fit::points_of_kind(op.points, kind));
  };
  set_aside(model::Output::times);
  if (problem_->beats[passes_->beat()].has_recorded_repolarisation())
    set_aside(model::Output::repolarisation);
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
  auto points = loss.residuals(outputs_->times(kind), loss.offset_in(op.alignment), box);
  std::erase_if(points, fit::takes_no_part);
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
  std::optional<Point> spacing;
  if (!loss.reads_ghosts() && !(of_activation && beat.recording && beat.recording->pixelated))
    spacing = problem_->grid.spacing;
  const bool gathers = of_activation && fit::gathers(*problem_, beat);
  for (const Box& tile : screening_tiles(cells_->owned())) {
    auto points = screened_points(op, kind, tile);
    if (!points.empty()) plant_flip("flip-in-a-screened-point", {&points[0].weight, 1});
    if (!spacing) model::join_pixels(points);
    gathers ? screening.gather(std::move(points))
            : screening.screen_tile(std::move(points), fit::sets_aside(beat), spacing);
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
