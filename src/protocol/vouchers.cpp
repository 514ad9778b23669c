#include "protocol/vouchers.hpp"

#include <algorithm>

namespace adhex {

/// A node writes to only a few others, so a look at the last few pairs finds most repeats.
void VoucherList::push_back(const VoucherPair& pair) {
  constexpr std::ptrdiff_t most_compared = 16;
  const auto first = pairs.end() - std::min(std::ssize(pairs), most_compared);
  pair_of.push_back(
      static_cast<std::uint32_t>(std::find(first, pairs.end(), pair) - pairs.begin()));
  if (pair_of.back() == pairs.size()) pairs.push_back(pair);
}

void VoucherList::append(const VoucherList& other) {
  const auto offset = static_cast<std::uint32_t>(pairs.size());
  for (const std::uint32_t place : other.pair_of) pair_of.push_back(offset + place);
  pairs.insert(pairs.end(), other.pairs.begin(), other.pairs.end());
}

}  // namespace adhex
