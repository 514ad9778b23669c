#include "sweep/beat_data.hpp"

namespace adhex::sweep {

model::Guarded BeatData::guarded_samples() const {
  model::Guarded guarded{"samples", samples_parity};
  guarded.add(samples);
  return guarded;
}

model::Guarded BeatData::guarded_tangents() const {
  model::Guarded guarded{"samples", tangents_parity};
  if (tangents) guarded.add(*tangents);
  return guarded;
}

model::Guarded BeatData::guarded_checkpoints() const {
  model::Guarded guarded{"checkpoints"};
  for (const CodedState& checkpoint : checkpoints) guarded.add(checkpoint.memory());
  return guarded;
}

model::Guarded BeatData::guarded_seeds() const {
  model::Guarded guarded{"seeds", seeds_parity};
  guarded.add(seeds);
  return guarded;
}

model::Guarded BeatData::guarded_gradient() const {
  model::Guarded guarded{"gradient", gradient_parity};
  for (const auto& [name, values] : gradient) guarded.add(values);
  return guarded;
}

void BeatData::add_leak(const model::Leak& more) {
  leak_parity ^= guarded_leak().actual_parity();
  leak.add(more);
  leak_parity ^= guarded_leak().actual_parity();
}

model::Guarded BeatData::guarded_leak() const {
  model::Guarded guarded{"totals", leak_parity};
  guarded.add(std::span(&leak, 1));
  return guarded;
}

}  // namespace adhex::sweep
