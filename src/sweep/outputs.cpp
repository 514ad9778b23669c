#include "sweep/outputs.hpp"

#include "model/observables/signals.hpp"

namespace adhex::sweep {

using model::Observable;

namespace {

/// The register of the last beat's values as their loss reads them, if that needs a copy.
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

Routine Outputs::read_all_for(const model::Loss& loss, Names names, Values& values) {
  values.clear();
  for (const std::string& name : names) {
    Values more;
    Values& next = values.empty() ? values : more;
    co_await read_for(loss, name, next);
    values.insert(values.end(), more.begin(), more.end());
  }
}

bool Outputs::needs_copy(model::Output kind) const {
  const Observable& output = observable(kind);
  return losses_[kind]->reads_ghosts() || !output.traits().is_sampled || output.origin(beat());
}

void Outputs::reset() {
  has_outputs_ = false;
  losses_ = {};
}

void Outputs::reread_inputs() {
  if (!has_outputs_) return;
  const int number = passes_.beat();
  for (const model::Output kind : model::all_outputs)
    losses_[kind] = observable(kind).loss(problem_, number, cells_, inputs(number));
}

void Outputs::put(const std::string& name, Values values) {
  const Parity parity = parity_of_values(values);
  registers_.put(name, std::move(values), parity);
}

Routine Outputs::write(Values& shares, Values& rests) {
  has_outputs_ = true;
  reread_inputs();
  const auto outputs = observables_of(beat());
  for (const Observable& output : outputs) {
    const std::string name = output.output_name(passes_.beat());
    Values values = readout().sampler(output.kind()).values(passes_.samples());
    if (output.traits().is_summed) {
      shares.insert(shares.end(), values.begin(), values.end());
      rests = model::rests_of_shares(problem_, beat(), cells_, passes_.samples());
      ADHEX_CHECK(rests.size() == shares.size());  // Only signals are summed.
      continue;
    }
    if (output.traits().is_sampled) put(name, std::move(values));
    registers_.erase(padded_name(output.kind()));
    if (!needs_copy(output.kind())) continue;
    const Names compared = output.compared_names(beat(), passes_.beat());
    Values padded;
    co_await read_all_for(*losses_[output.kind()], compared, padded);
    registers_[padded_name(output.kind())] = std::move(padded);
  }
  passes_.check_samples();
}

bool Outputs::holds(const Observable& summed) const {
  return !summed.rows_in(problem_, beat(), cells_.owned()).empty();
}

void Outputs::take(const TakeTotals& op) {
  const Values totals = op.totals.to_vector<double>();
  if (!op.pull.empty()) {
    Values& pull = registers_.at(op.pull);
    pull.insert(pull.end(), totals.begin(), totals.end());
    return;
  }
  auto next = totals.begin();
  for (const Observable& output : observables_of(beat())) {
    if (!output.traits().is_summed) continue;
    const auto size = static_cast<std::ptrdiff_t>(readout().sampler(output.kind()).size());
    ADHEX_CHECK(totals.end() - next >= size);
    put(output.output_name(passes_.beat()),
        holds(output) ? output.from_totals(problem_, Values(next, next + size)) : Values());
    next += size;
  }
}

const Values& Outputs::values_for_loss(model::Output kind) const {
  static const Values none;
  inputs(passes_.beat());  // The loss is about to read them, so they must be checked.
  if (!observable(kind).is_in(beat())) return none;
  return registers_.read(needs_copy(kind) ? padded_name(kind)
                                          : observable(kind).output_name(passes_.beat()));
}

model::BeatSums Outputs::sums(const model::Alignment& alignment) const {
  model::BeatSums sums;
  for (const Observable& output : observables_of(beat())) {
    const model::Output kind = output.kind();
    sums[kind] = losses_[kind]->sums(values_for_loss(kind), alignment);
    readout().sampler(kind).count(passes_.samples(), sums[kind]);
  }
  return sums;
}

Routine Outputs::pull(Pull op, Values& shares) {
  Values all;
  const auto outputs = observables_of(beat());
  for (const Observable& output : outputs) {
    const model::Output kind = output.kind();
    Values part = losses_[kind]->pull(values_for_loss(kind), op.alignment, op.total_weights[kind]);
    if (losses_[kind]->reads_ghosts()) {
      co_await ghosts_.scatter_add(op.into, part);
      part = cells_.unpad(part);
    }
    if (const std::optional<model::Output> origin = output.origin(beat())) {
      const std::span of_origin = std::span(all).subspan(readout().start(*origin));
      for (std::size_t i = 0; i < part.size(); ++i) of_origin[i] -= part[i];
    }
    if (output.traits().is_summed) {
      if (holds(output))
        std::ranges::copy(output.to_totals(problem_, part), std::back_inserter(shares));
    } else if (all.empty()) {
      all = std::move(part);
    } else {
      all.insert(all.end(), part.begin(), part.end());
    }
  }
  all.reserve(readout().size());
  registers_[op.into] = std::move(all);
}

std::vector<model::Sample> Outputs::seeds(std::span<const model::Sample> samples,
                                          const Values& pull) const {
  return readout().seeds(samples, pull);
}

std::span<const double> Outputs::on_final_states(const Values& pull) const {
  return std::span(pull).subspan(readout().start(model::Output::states));
}

void Outputs::for_each_value(model::Output kind, const model::Alignment& alignment,
                             const std::function<void(const model::TraceValue&)>& visit) const {
  losses_[kind]->for_each_value(values_for_loss(kind), alignment, visit);
}

}  // namespace adhex::sweep
