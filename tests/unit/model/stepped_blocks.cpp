#include "unit/model/stepped_blocks.hpp"

#include <algorithm>

namespace adhex::model {

SteppedBlocks::SteppedBlocks(const TissueCase& given) : case_(given) {
  const Partition partition = case_.problem.partition();
  const int k = case_.problem.round_steps;
  partition.blocks().for_each([&](Index place) {
    const Box box = partition.box_at(place);
    Block& block = blocks_.emplace_back(
        Block{Cells(grid_, box, k, Cells::pack_mask(grid_, box, k, case_.tissue))});
    block.stepper = case_.equation->stepper(case_.problem, block.cells);
    block.stepper->set_mask(case_.mask ? &*case_.mask : nullptr);
    block.stepper->set_parameters(padded(block, case_.fields));
    block.stepper->set_lean(case_.lean);
  });
}

Samples SteppedBlocks::forward(bool taped) {
  for (Block& block : blocks_) {
    block.stepper->start(0, {});
    block.stepper->tape().reserve(taped ? case_.problem.rounds() : 0);
    block.samples.clear();
  }
  for (int r = 0; r < case_.problem.rounds(); ++r) {
    fill(Vector::state, r);
    for (Block& block : blocks_) block.stepper->advance(round(r), Taped{taped}, &block.samples);
    if (after_round) after_round(false, r, guarded(blocks_[0], false));
  }
  check(false);
  return all_samples();
}

Samples SteppedBlocks::tangents(const Fields& direction) {
  for (Block& block : blocks_) {
    block.stepper->start(0, {});
    block.stepper->start_tangent(padded(block, direction));
    block.samples.clear();
  }
  std::vector<Sample> values;
  for (int r = 0; r < case_.problem.rounds(); ++r) {
    fill(Vector::state, r);
    fill(Vector::tangent, r);
    for (Block& block : blocks_) block.stepper->advance_tangent(round(r), values, block.samples);
    if (after_round) after_round(false, r, blocks_[0].stepper->guarded_in_tangent());
  }
  check(false);
  for (const Block& block : blocks_) {
    for (const Guarded& array : block.stepper->guarded_in_tangent()) array.check();
  }
  return all_samples();
}

Fields SteppedBlocks::gradient(const Samples& seeds, bool restart) {
  for (Block& block : blocks_) block.stepper->start_adjoint();
  for (int r = case_.problem.rounds() - 1; r >= 0; --r) {
    poison_sleepers(Vector::adjoint, r);
    for (Block& block : blocks_) {
      std::vector<Sample> own;
      for (const Sample& sample : block.samples) {
        if (sample.step / case_.problem.round_steps != r) continue;
        const Index cell = block.cells.owned().cell(sample.cell);
        if (!case_.awake(cell, sample.step)) continue;
        own.push_back(seeds.at(grid_.global_index(cell)));
        own.back().cell = sample.cell;
      }
      block.stepper->reverse(round(r), own);
      if (restart) block.stepper->set_accumulators(block.stepper->accumulators());
    }
    for_each_ghost(Vector::adjoint, r, [&](double& ghost, double& owner) {
      trace_.push_back(ghost);
      owner += std::exchange(ghost, 0);
    });
    if (after_round) after_round(true, r, guarded(blocks_[0], true));
  }
  Fields gradient;
  for (Block& block : blocks_) {
    std::ranges::copy(block.stepper->accumulators(), std::back_inserter(trace_));
    Fields own;
    Guarded folded{"gradient", block.stepper->fold(own)};
    for (const auto& field : own) folded.add(field.second);
    folded.check();
    for (const auto& field : own) {
      Values& sum = gradient.try_emplace(field.first, grid_.box().size()).first->second;
      block.cells.for_each(block.cells.padded(), [&](Index cell, std::size_t i) {
        sum[grid_.global_index(cell)] += field.second[i];
      });
    }
  }
  check(true);
  return gradient;
}

std::vector<Guarded> SteppedBlocks::guarded(const Block& block, bool reverse) {
  std::vector<Guarded> all = block.stepper->guarded();
  if (reverse) std::ranges::copy(block.stepper->guarded_in_reverse(), std::back_inserter(all));
  return all;
}

void SteppedBlocks::check(bool reverse) const {
  for (const Block& block : blocks_) {
    for (const Guarded& array : guarded(block, reverse)) array.check();
  }
}

Values SteppedBlocks::gather(Vector vector, int field) {
  Values values(grid_.box().size());
  for (Block& block : blocks_) {
    block.cells.for_each(block.cells.owned(), [&](Index cell, std::size_t) {
      values[grid_.global_index(cell)] = block.stepper->state().get(vector, field, cell);
    });
  }
  return values;
}

Round SteppedBlocks::round(int number) const {
  const int k = case_.problem.round_steps;
  return {number * k, std::min(k, case_.problem.steps - number * k)};
}

Fields SteppedBlocks::padded(const Block& block, const Fields& global) const {
  Fields fields;
  for (const auto& field : global) {
    Values& values = fields[field.first];
    block.cells.for_each(block.cells.padded(), [&](Index cell, std::size_t) {
      values.push_back(field.second[grid_.global_index(cell)]);
    });
  }
  return fields;
}

Samples SteppedBlocks::all_samples() const {
  Samples samples;
  for (const Block& block : blocks_) {
    for (Sample sample : block.samples) {
      const std::uint64_t place = grid_.global_index(block.cells.owned().cell(sample.cell));
      sample.cell = place;
      samples[place] = sample;
    }
  }
  return samples;
}

/// And gives their first values to the cells that the pass meets for the first time.
void SteppedBlocks::poison_sleepers(Vector vector, int r) {
  if (!case_.mask) return;
  const bool in_reverse = vector == Vector::adjoint;
  const int before = in_reverse ? r + 1 : r - 1;
  const auto& states = case_.equation->info().states;
  for (Block& block : blocks_) {
    block.cells.for_each(block.cells.padded(), [&](Index cell, std::size_t) {
      const bool awake = case_.awake(cell, round(r).first_step);
      const bool goes_on = before < 0 || case_.awake(cell, round(before).first_step);
      const bool filled = vector != Vector::adjoint && !block.cells.owned().contains(cell);
      for (int field = 0; field < std::ssize(states); ++field) {
        BlockState& state = block.stepper->state();
        if (!goes_on)
          state.set(vector, field, cell, vector == Vector::state ? states[field].initial : 0);
        if (!awake || filled) state.set(vector, field, cell, NAN);
      }
    });
  }
}

void SteppedBlocks::for_each_ghost(Vector vector, int r,
                                   const std::function<void(double&, double&)>& visit) {
  const Partition partition = case_.problem.partition();
  const int states = static_cast<int>(case_.equation->info().states.size());
  for (Block& block : blocks_) {
    const Box inner = grid_.pad(block.cells.owned(), block.cells.depth() - 1);
    block.cells.for_each(block.cells.padded(), [&](Index cell, std::size_t) {
      const bool awake = case_.awake(cell, round(r).first_step);
      if (block.cells.owned().contains(cell) || !awake) return;
      BlockState& here = block.stepper->state();
      BlockState& owner = blocks_[partition.block_at(partition.place_of(cell))].stepper->state();
      for (int field = 0; field < (inner.contains(cell) ? states : 1); ++field) {
        double ghost = here.get(vector, field, cell);
        double owned = owner.get(vector, field, grid_.wrap(cell));
        visit(ghost, owned);
        here.set(vector, field, cell, ghost);
        owner.set(vector, field, grid_.wrap(cell), owned);
      }
    });
  }
}

void SteppedBlocks::fill(Vector vector, int r) {
  poison_sleepers(vector, r);
  for_each_ghost(vector, r, [](double& ghost, const double& owner) { ghost = owner; });
}

}  // namespace adhex::model
