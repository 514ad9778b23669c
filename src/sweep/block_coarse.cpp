// A block's coarse twin, and what passes between the two. See fit/two_grids.hpp.
#include <algorithm>
#include <cmath>

#include "fit/coarse_grid.hpp"
#include "fit/fibre.hpp"
#include "fit/registers.hpp"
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

Block::Block(model::Problem coarse, Block& fine, const Bytes& mask)
    : problem_(std::make_shared<const model::Problem>(std::move(coarse))),
      info_{fine.info_.id},
      equation_(fine.equation_),
      context_(fine.context_),
      team_chain_(*problem_, info_.id, context_) {
  build(mask);
  info_.cells = cells_->owned_count();
  info_.padded = cells_->padded_count();
}

/// Writes an owned vector of the twin's.
Routine Block::restrict(std::string name, const Values& owned, Values& coarse) {
  Values padded = transfer_->restrict(*twin_->cells_, owned);
  co_await twin_->ghosts_->scatter_add(name, padded);
  coarse = twin_->cells_->unpad(padded);
}

/// A twin that is all tissue, and whose ghosts reach as far as a mask, finds the real one's.
Routine Block::find_coarse_mask(model::Problem coarse, Bytes& mask) {
  coarse.sleeps = false;
  const int depth = coarse.round_steps++;
  twin_.reset(new Block(std::move(coarse), *this, {}));
  const Values ones(info_.cells, 1);
  Values volumes;
  co_await restrict(model::mask_name, ones, volumes);
  Fields padded;
  co_await twin_->pad(model::mask_name, volumes, padded);
  const Cells& all = *twin_->cells_;
  const Values& around = padded.at(model::mask_name);
  mask = Cells::pack_mask(all.grid(), all.owned(), depth,
                          [&](Index cell) { return around[all.padded_index(cell)] > 0; });
}

// Fibres of opposite signs would cancel in a plain mean, so theirs comes from that of f f'.
Routine Block::coarsen_fibres() {
  std::vector<fit::Tensor> tensors(twin_->info_.cells);
  for (const auto& axes : model::tensor_axes) {
    const Values products =
        zipped(get(fibre_parts[axes[0]]), get(fibre_parts[axes[1]]), std::multiplies());
    Values sums;
    co_await restrict(fibre_parts[axes[0]], products, sums);
    for (std::size_t i = 0; i < sums.size(); ++i)
      tensors[i][axes[0]][axes[1]] = tensors[i][axes[1]][axes[0]] = sums[i];
  }
  for (const fit::Tensor& tensor : tensors) {
    const Point fibre = fit::mean_fibre(tensor);
    for (int c = 0; c < 3; ++c) twin_->registers_[fibre_parts[c]].push_back(fibre[c]);
  }
}

Routine Block::coarsen_inputs() {
  const Values ones(info_.cells, 1);
  Values volumes;
  co_await restrict(model::mask_name, ones, volumes);
  Names fields;
  if (registers_.contains(fit::continued_name)) fields.emplace_back(fit::continued_name);
  for (const model::Parameter& parameter : problem_->parameters) {
    if (parameter.uniform || std::ranges::count(fibre_parts, parameter.name) > 0) continue;
    fields.push_back(parameter.differentiate ? fit::guess_name(parameter.name) : parameter.name);
  }
  for (const std::string& name : fields) {
    Values sums;
    co_await restrict(name, get(name), sums);
    twin_->registers_[name] = zipped(std::move(sums), volumes, std::divides());
  }
  if (registers_.contains(fibre_parts[0])) co_await coarsen_fibres();
  for (const model::Beat& beat : problem_->beats) {
    for (const model::Stimulus& stimulus : beat.stimuli) {
      if (stimulus.shape != model::Stimulus::Shape::region) continue;
      const Values covered = zipped(get(stimulus.region), ones,
                                    [](double in, double one) { return in != 0 ? one : 0; });
      Values sums;
      co_await restrict(stimulus.region, covered, sums);
      twin_->registers_[stimulus.region] = zipped(sums, volumes, [](double sum, double volume) {
        return sum > least_stimulated_share * volume ? 1.0 : 0.0;
      });
    }
  }
}

Routine Block::run(const Coarsen& op) {
  twin_.reset();
  transfer_.reset();
  if (!op.to) co_return;
  model::Problem coarse = fit::coarsened(*problem_, *op.to);
  transfer_.emplace(*cells_, coarse, info_.id, op.to->stride);
  Bytes mask;
  if (coarse.blocks.front().cells == 0) co_await find_coarse_mask(coarse, mask);
  twin_.reset(new Block(std::move(coarse), *this, mask));
  co_await coarsen_inputs();
  for (int beat = 0; beat < std::ssize(problem_->beats); ++beat) {
    for (const std::string& name : {model::observed_name(beat), model::weights_name(beat)})
      twin_->registers_[name].resize(twin_->info_.cells);
  }
}

Routine Block::run(const OnGrid& op) {
  ADHEX_CHECK(twin_ != nullptr);
  on_twin_ = op.coarse;
  co_return;
}

Routine Block::run(const Prolong& op) {
  Fields padded;
  co_await twin_->pad(op.name, twin_->get(op.name), padded);
  registers_[op.name] = transfer_->prolong(*twin_->cells_, padded.at(op.name));
}

/// The pull on each owned cell's time, at this offset. A cell that no front reached has none.
Routine Block::pull_on_cells(const Anchor& op, double offset, Values& pull) {
  model::TimeLoss loss(*problem_, op.beat, *cells_, registers_);
  loss.set_aside(op.set_aside);
  const std::string name = model::activation_name(op.beat);
  const Values& times = get(name);
  if (loss.reads_ghosts()) {
    Fields padded;
    co_await pad(name, times, padded);
    pull = loss.pull(padded.at(name), offset, op.total_weight);
    co_await ghosts_->scatter_add(name, pull);
    pull = cells_->unpad(pull);
  } else {
    pull = loss.pull(times, offset, op.total_weight);
  }
  pull = zipped(std::move(pull), times,
                [](double part, double time) { return std::isnan(time) ? 0 : part; });
}

// The pull is the weight times the residual, so one millisecond more adds the weight to it.
Routine Block::run(const Anchor& op) {
  ghosts_->set_beat(op.beat);
  std::array<Values, 2> pulls;
  for (int later = 0; later < 2; ++later) {
    Values fine;
    co_await pull_on_cells(op, op.offset + later, fine);
    co_await restrict(model::observed_name(op.beat), fine, pulls[later]);
  }
  const Values& times = twin_->get(model::activation_name(op.beat));
  Values& observed = twin_->registers_.at(model::observed_name(op.beat));
  Values& weights = twin_->registers_.at(model::weights_name(op.beat));
  for (std::size_t i = 0; i < times.size(); ++i) {
    const double weight = pulls[1][i] - pulls[0][i];
    observed[i] = weight > 0 ? times[i] - fit::coarse_response * pulls[0][i] / weight : NAN;
    weights[i] = weight / (fit::coarse_response * fit::coarse_response);
  }
}

}  // namespace adhex::sweep
