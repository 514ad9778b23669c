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

double Outcome::computed_share() const {
  double sum = 0;
  for (const BeatOutcome& beat : beats) sum += beat.computed_share;
  return beats.empty() ? 1 : sum / static_cast<double>(beats.size());
}

}  // namespace adhex
