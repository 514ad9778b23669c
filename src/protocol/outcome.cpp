#include "protocol/outcome.hpp"

namespace adhex {

void Effort::add(const Effort& other) {
  computing += other.computing;
  recomputing += other.recomputing;
  packing += other.packing;
  saving += other.saving;
  this->other += other.other;
  waiting += other.waiting;
  cell_steps += other.cell_steps;
  dense_cell_steps += other.dense_cell_steps;
  ghost_bytes += other.ghost_bytes;
  saved_bytes += other.saved_bytes;
}

Digest Outcome::digest_of_numbers() const {
  Digest sum;
  sum.add(Digest::key("loss"), 0, loss);
  const Values& sources = history.empty() ? source_gradient : history.back().sources;
  for (std::size_t i = 0; i < sources.size(); ++i) sum.add(Digest::key("sources"), i, sources[i]);
  std::size_t place = 0;
  for (const fit::Sample& sample : samples) {
    for (const double factor : sample.skew) sum.add(Digest::key("samples"), place++, factor);
    for (const double number : sample.sources) sum.add(Digest::key("samples"), place++, number);
  }
  return sum;
}

double Outcome::computed_share() const {
  double sum = 0;
  for (const BeatOutcome& beat : beats) sum += beat.computed_share;
  return beats.empty() ? 1 : sum / static_cast<double>(beats.size());
}

}  // namespace adhex
