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
  ghost_bytes += other.ghost_bytes;
  saved_bytes += other.saved_bytes;
}

}  // namespace adhex
