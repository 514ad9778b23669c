#include "model/observables/sums.hpp"

#include "base/error.hpp"

namespace adhex::model {

std::vector<ExactSum> BeatSums::list() const {
  std::vector<ExactSum> all;
  all.reserve(count);
  for (const Output kind : all_outputs)
    (*this)[kind].with_fields([&](const auto&... sum) { (all.push_back(sum), ...); });
  return all;
}

BeatSums BeatSums::from(std::span<const ExactSum> list) {
  ADHEX_CHECK(list.size() >= count);
  BeatSums sums;
  auto next = list.begin();
  for (const Output kind : all_outputs)
    sums[kind].with_fields([&](auto&... sum) { ((sum = *next++), ...); });
  return sums;
}

}  // namespace adhex::model
