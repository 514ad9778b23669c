#include "model/observables/sums.hpp"

#include "base/error.hpp"

namespace adhex::model {

void LossSums::note(const Filter& filter) {
  low_pass.add(filter.low_pass);
  filter_order.add(filter.is_causal ? filter.order : -filter.order);
}

Filter LossSums::filter_like(Filter given) const {
  const auto order = static_cast<int>(filter_order.value());
  return order == 0 ? given : Filter{low_pass.value(), given.high_pass, std::abs(order), order > 0};
}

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
