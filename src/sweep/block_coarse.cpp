// The blocks of a fit's coarse grid, and what passes between the two grids. See fit/two_grids.hpp.
#include <algorithm>
#include <cmath>

#include "fit/coarse_grid.hpp"
#include "fit/fibre.hpp"
#include "fit/registers.hpp"
#include "model/parameter_names.hpp"
#include "model/tissue.hpp"
#include "sweep/block.hpp"

namespace adhex::sweep {
namespace {

/// A region of one layer at a wall has this share in the nearest coarse cells, or more.
constexpr double least_stimulated_share = 0.1;

const std::array<std::string, 3> fibre_parts{"fibre_x", "fibre_y", "fibre_z"};

Values zipped(Values left, const Values& right, const auto& combine) {
  std::ranges::transform(left, right, left.begin(), combine);
  return left;
}

}  // namespace

Block::Block(model::Problem coarse, BlockId id, const Hosts& hosts, Block& host, const Bytes& mask)
    : own_problem_(std::make_shared<model::Problem>(std::move(coarse))),
      problem_(own_problem_),
      info_{id},
      equation_(host.equation_),
      context_(host.context_),
      team_chain_(*problem_, info_.id, context_) {
  build(mask, hosts);
  info_.cells = cells_->owned_count();
  info_.padded = cells_->padded_count();
}

Routine Block::gather(const Values& framed, Frames::Merge merge, Values& coarse) {
  Values boxed;
  co_await frames_->gather(framed, 0, merge, boxed);
  coarse.clear();
  if (!guest_) co_return;
  const Cells& cells = *guest_->cells_;
  cells.for_each(cells.owned(), [&](Index cell, std::size_t /*i*/) {
    coarse.push_back(boxed[cells.owned().index(cell)]);
  });
}

Routine Block::restrict(const Values& owned, Values& coarse) {
  const Values framed = transfer_->restrict(owned);
  co_await gather(framed, Frames::Merge::add, coarse);
}

Routine Block::scatter(std::string name, Values& framed) {
  Values boxed;
  if (guest_) {
    const Cells& cells = *guest_->cells_;
    const Values& owned = guest_->get(name);
    ADHEX_CHECK(owned.size() == cells.owned_count());
    boxed.resize(cells.owned().size());
    cells.for_each(cells.owned(),
                   [&](Index cell, std::size_t i) { boxed[cells.owned().index(cell)] = owned[i]; });
  }
  co_await frames_->scatter(boxed, framed);
}

void Block::give_guest(const std::string& name, Values values) {
  if (guest_) guest_->registers_[name] = std::move(values);
}

Routine Block::piece_of(std::string kept, Values& piece) {
  if (const Item item = Item::named(kept); item.kind == Item::Kind::coarse) {
    co_await scatter(item.of, piece);
  } else {
    context_.timed(&Spent::saving, [&] { piece = get(kept); });
    registers_.note_saved(kept);
  }
}

Routine Block::restore(std::string kept, Values piece) {
  const Item item = Item::named(kept);
  if (item.kind != Item::Kind::coarse) {
    registers_[kept] = std::move(piece);
    registers_.note_saved(kept);
    co_return;
  }
  Values coarse;
  co_await gather(piece, Frames::Merge::copy, coarse);
  give_guest(item.of, std::move(coarse));
}

// Fibres of opposite signs would cancel in a plain mean, so theirs comes from that of f f'.
Routine Block::coarsen_fibres() {
  std::vector<fit::Tensor> tensors(guest_ ? guest_->info_.cells : 0);
  for (const auto& axes : model::tensor_axes) {
    const Values products =
        zipped(get(fibre_parts[axes[0]]), get(fibre_parts[axes[1]]), std::multiplies());
    Values sums;
    co_await restrict(products, sums);
    for (std::size_t i = 0; i < sums.size(); ++i)
      tensors[i][axes[0]][axes[1]] = tensors[i][axes[1]][axes[0]] = sums[i];
  }
  std::array<Values, 3> parts;
  for (const fit::Tensor& tensor : tensors) {
    const Point fibre = fit::mean_fibre(tensor);
    for (int c = 0; c < 3; ++c) parts[c].push_back(fibre[c]);
  }
  for (int c = 0; c < 3; ++c) give_guest(fibre_parts[c], std::move(parts[c]));
}

// A conductivity gets its lost diffusivity back along the capacity, cell by cell.
void Block::coarsen_conduction() {
  Values capacity(guest_->info_.cells, 1);
  const auto on_coarse_grid = [&](const model::Parameter& of) {
    return of.uniform ? Values(capacity.size(), *of.uniform) : guest_->get(of.name);
  };
  for (const model::Parameter& parameter : problem_->parameters) {
    if (parameter.name == "chi" || parameter.name == "cm")
      capacity = zipped(std::move(capacity), on_coarse_grid(parameter), std::multiplies());
  }
  for (std::size_t i = 0; i < problem_->parameters.size(); ++i) {
    const model::Parameter& parameter = problem_->parameters[i];
    if (!model::is_conductivity(parameter.name) || guest_->problem_->parameters[i].uniform)
      continue;
    if (parameter.uniform) give_guest(parameter.name, on_coarse_grid(parameter));
    give_guest(direction_name(parameter.name), capacity);
  }
}

Routine Block::coarsen_inputs() {
  const Values ones(info_.cells, 1);
  Values volumes;
  co_await restrict(ones, volumes);
  Names fields;
  if (registers_.contains(fit::continued_name)) fields.emplace_back(fit::continued_name);
  for (const model::Parameter& parameter : problem_->parameters) {
    if (parameter.uniform || std::ranges::count(fibre_parts, parameter.name) > 0) continue;
    fields.push_back(parameter.differentiate ? fit::guess_name(parameter.name) : parameter.name);
  }
  for (const std::string& name : fields) {
    Values sums;
    co_await restrict(get(name), sums);
    give_guest(name, zipped(std::move(sums), volumes, std::divides()));
  }
  if (guest_) coarsen_conduction();
  if (registers_.contains(fibre_parts[0])) co_await coarsen_fibres();
  for (const model::Beat& beat : problem_->beats) {
    for (const model::Stimulus& stimulus : beat.stimuli) {
      if (stimulus.shape != model::Stimulus::Shape::region) continue;
      const Values covered = zipped(get(stimulus.region), ones,
                                    [](double in, double one) { return in != 0 ? one : 0; });
      Values sums;
      co_await restrict(covered, sums);
      give_guest(stimulus.region, zipped(sums, volumes, [](double sum, double volume) {
                   return sum > least_stimulated_share * volume ? 1.0 : 0.0;
                 }));
    }
  }
}

Routine Block::run(const SurveyCoarse& op) {
  const Partition coarse = fit::coarsened(*problem_, op.of).partition();
  const fit::Transfer transfer(*cells_, coarse.grid, op.of.stride);
  const Values volumes = transfer.restrict(Values(info_.cells, 1));
  for (BlockId id = 0; id < coarse.blocks().size(); ++id) {
    std::size_t count = 0;
    transfer.frame().intersect(coarse.box(id)).for_each([&](Index cell) {
      count += volumes[transfer.frame().index(cell)] > 0 ? 1 : 0;
    });
    add_count(count);
  }
  co_return;
}

Routine Block::run(const Coarsen& op) {
  check_problem();
  guest_.reset();
  frames_.reset();
  transfer_.reset();
  if (!op.to) co_return;
  passes_->release_tape();
  model::Problem coarse = fit::coarsened(*problem_, *op.to);
  coarse.blocks = op.blocks;
  const Grid grid = coarse.grid;
  const int depth = coarse.round_steps;
  transfer_.emplace(*cells_, grid, op.to->stride);
  frames_.emplace(*problem_, info_.id, coarse.partition(), op, context_);
  const Values framed = transfer_->restrict(Values(info_.cells, 1));
  Values volumes;
  co_await frames_->gather(framed, depth + 1, Frames::Merge::add, volumes);
  if (const std::optional<BlockId> id = frames_->guest()) {
    const Box box = coarse.partition().box(*id);
    const Box around = Cells::mask_box(grid, box, depth);
    const Bytes mask = Cells::pack_mask(
        grid, box, depth, [&](Index cell) { return volumes[around.index(cell)] > 0; });
    guest_.reset(new Block(std::move(coarse), *id, op.hosts, *this, mask));
    for (int beat = 0; beat < std::ssize(problem_->beats); ++beat) {
      for (const std::string& name : {model::observed_name(beat), model::weights_name(beat)})
        give_guest(name, Values(guest_->info_.cells));
    }
  }
  co_await coarsen_inputs();
}

Routine Block::run(const OnGrid& op) {
  ADHEX_CHECK(frames_.has_value());
  on_coarse_grid_ = op.coarse;
  co_return;
}

Routine Block::run(const Prolong& op) {
  Values framed;
  co_await scatter(op.name, framed);
  registers_[op.name] = transfer_->prolong(framed);
}

Routine Block::run(const Restrict& op) {
  const Values ones(info_.cells, 1);
  Values volumes;
  Values sums;
  co_await restrict(ones, volumes);
  co_await restrict(get(op.name), sums);
  give_guest(op.name, zipped(std::move(sums), volumes, std::divides()));
  if (!op.volumes.empty()) give_guest(op.volumes, std::move(volumes));
}

/// The pull on each owned cell's time, at this offset. A cell that no front reached has none.
Routine Block::pull_on_cells(const Anchor& op, double offset, Values& pull) {
  model::TimeLoss loss(*problem_, op.beat, *cells_, outputs_->inputs(op.beat));
  const std::string name = model::activation_name(op.beat);
  Values times;
  co_await outputs_->read_for(loss, name, times);
  set_aside(fit::points_of_kind(op.set_aside, model::Output::times), times, loss);
  pull = loss.pull(times, {offset}, op.total_weight);
  if (loss.reads_ghosts()) {
    co_await ghosts_->scatter_add(name, pull);
    pull = cells_->unpad(pull);
  }
  pull = zipped(std::move(pull), get(name),
                [](double part, double time) { return std::isnan(time) ? 0 : part; });
}

// The pull is the weight times the residual, so one millisecond more adds the weight to it.
Routine Block::run(const Anchor& op) {
  ghosts_->set_beat(op.beat);
  std::array<Values, 2> pulls;
  for (int later = 0; later < 2; ++later) {
    Values fine;
    co_await pull_on_cells(op, op.offset + later, fine);
    co_await restrict(fine, pulls[later]);
  }
  if (!guest_) co_return;
  const Values& times = guest_->get(model::activation_name(op.beat));
  Values& observed = guest_->registers_.at(model::observed_name(op.beat));
  Values& weights = guest_->registers_.at(model::weights_name(op.beat));
  for (std::size_t i = 0; i < times.size(); ++i) {
    const double weight = pulls[1][i] - pulls[0][i];
    observed[i] = weight > 0 ? times[i] - fit::coarse_response * pulls[0][i] / weight : NAN;
    weights[i] = weight / (fit::coarse_response * fit::coarse_response);
  }
}

}  // namespace adhex::sweep
