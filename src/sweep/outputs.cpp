#include "sweep/outputs.hpp"

namespace adhex::sweep {

using model::Observable;

namespace {

/// The register of the last beat's values with their ghosts, if their loss reads those.
std::string padded_name(model::Output kind) {
  return "padded." + std::to_string(static_cast<int>(kind));
}

}  // namespace

const Fields& Outputs::inputs(int beat) const {
  const model::Beat& given = problem_.beats[beat];
  Names names;
  for (const Observable& output : observables_of(given))
    std::ranges::move(output.input_names(given, beat), std::back_inserter(names));
  return registers_.read_only(names);
}

Routine Outputs::read_for(const model::Loss& loss, std::string name, Values& values) {
  values = registers_.read(name);
  if (!loss.reads_ghosts()) co_return;
  values = cells_.pad(values);
  co_await ghosts_.fill(name, values);
}

void Outputs::reset() {
  readout_.reset();
  losses_ = {};
}

void Outputs::reread_inputs() {
  if (!readout_) return;
  const int number = passes_.beat();
  for (const model::Output kind : model::all_outputs)
    losses_[kind] = observable(kind).loss(problem_, number, cells_, inputs(number));
}

Routine Outputs::write() {
  const model::Readout& readout = readout_.emplace(problem_, passes_.beat(), cells_);
  reread_inputs();
  const auto outputs = observables_of(beat());
  for (const Observable& output : outputs) {
    const std::string name = output.output_name(passes_.beat());
    Values values = readout.sampler(output.kind()).values(passes_.samples());
    const Parity parity = parity_of_values(values);
    registers_.put(name, std::move(values), parity);
    registers_.erase(padded_name(output.kind()));
    if (!losses_[output.kind()]->reads_ghosts()) continue;
    Values padded;
    co_await read_for(*losses_[output.kind()], name, padded);
    registers_[padded_name(output.kind())] = std::move(padded);
  }
  passes_.check_samples();
}

const Values& Outputs::values_for_loss(model::Output kind) const {
  static const Values none;
  inputs(passes_.beat());  // The loss is about to read them, so they must be checked.
  if (!observable(kind).is_in(beat())) return none;
  return registers_.read(losses_[kind]->reads_ghosts()
                             ? padded_name(kind)
                             : observable(kind).output_name(passes_.beat()));
}

model::BeatSums Outputs::sums(const model::Alignment& alignment) const {
  model::BeatSums sums;
  for (const Observable& output : observables_of(beat())) {
    const model::Output kind = output.kind();
    sums[kind] = losses_[kind]->sums(values_for_loss(kind), alignment);
    readout_.value().sampler(kind).count(passes_.samples(), sums[kind]);
  }
  return sums;
}

Routine Outputs::pull(Pull op) {
  Values all;
  const auto outputs = observables_of(beat());
  for (const Observable& output : outputs) {
    const model::Output kind = output.kind();
    Values part = losses_[kind]->pull(values_for_loss(kind), op.alignment, op.total_weights[kind]);
    if (losses_[kind]->reads_ghosts()) {
      co_await ghosts_.scatter_add(op.into, part);
      part = cells_.unpad(part);
    }
    if (all.empty()) {
      all = std::move(part);
    } else {
      all.insert(all.end(), part.begin(), part.end());
    }
  }
  registers_[op.into] = std::move(all);
}

std::vector<model::Sample> Outputs::seeds(const Values& pull) const {
  return readout_.value().seeds(passes_.samples(), pull);
}

void Outputs::for_each_value(model::Output kind, const model::Alignment& alignment,
                             const std::function<void(const model::TraceValue&)>& visit) const {
  losses_[kind]->for_each_value(values_for_loss(kind), alignment, visit);
}

}  // namespace adhex::sweep
