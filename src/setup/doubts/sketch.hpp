// Samples and quantiles, from which doubts judge inputs of any size.
#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/hash.hpp"
#include "grid/cells.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// The items whose places have the least hashes: a random sample that depends neither on the order
/// in which they come, nor on the blocks.
template <class Item, std::size_t size>
class Sketch {
 public:
  /// Calls make() only if the item may be kept.
  void add(std::uint64_t place, const auto& make) {
    const std::uint64_t hash = mix(place + 1);
    if (hash > cutoff_) return;
    kept_.emplace_back(hash, make());
    if (kept_.size() > 2 * size) trim();
  }

  void add(const Sketch& other) {
    for (const Entry& entry : other.kept_) {
      if (entry.first <= cutoff_) kept_.push_back(entry);
    }
    if (kept_.size() > 2 * size) trim();
  }

  /// An empty one that is to be added to this one, and so skips what this would not keep.
  Sketch part() const {
    Sketch part;
    part.cutoff_ = cutoff_;
    return part;
  }

  std::vector<Item> items() const {
    Sketch copy = *this;
    copy.trim();
    std::ranges::sort(copy.kept_, {}, &Entry::first);
    std::vector<Item> items;
    for (Entry& entry : copy.kept_) items.push_back(std::move(entry.second));
    return items;
  }

 private:
  using Entry = std::pair<std::uint64_t, Item>;

  void trim() {
    if (kept_.size() <= size) return;
    std::ranges::nth_element(kept_, kept_.begin() + size - 1, {}, &Entry::first);
    kept_.resize(size);
    cutoff_ = kept_.back().first;
  }

  std::vector<Entry> kept_;
  std::uint64_t cutoff_ = UINT64_MAX;
};

/// The item that this share of `items`, which is not empty, lies below.
template <class Item, class Key = std::identity>
Item quantile(std::vector<Item> items, double share, Key key = {}) {
  const auto place = items.begin() + std::lround(share * static_cast<double>(items.size() - 1));
  std::ranges::nth_element(items, place, {}, key);
  return *place;
}

inline double median(Values values) { return quantile(std::move(values), 0.5); }

/// The range of all but the lowest and the highest tenth.
inline double robust_span(const Values& values) {
  return quantile(values, 0.9) - quantile(values, 0.1);
}

Values values_of(const auto& items, const auto& value) {
  Values values;
  for (const auto& item : items) values.push_back(std::invoke(value, item));
  return values;
}

/// The share of `items`, which is not empty, for which test(item) holds.
double share_of(const auto& items, const auto& test) {
  return static_cast<double>(std::ranges::count_if(items, test)) /
         static_cast<double>(items.size());
}

}  // namespace adhex::setup
