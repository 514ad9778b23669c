// Removes garbage, on the leader's word alone. See store/holdings.hpp for what that word means.
#pragma once

#include "store/holdings.hpp"
#include "store/lap.hpp"

namespace adhex::store {

class Collector {
 public:
  Collector(Host& host, LocalCopies& local)
      : host_(host),
        local_(local),
        items_(local, Lap::Over::items),
        inputs_(local, Lap::Over::inputs) {}

  Holdings review();
  void collect(const Holdings& garbage);
  void keep_only(JobId job, Epoch epoch, std::uint32_t save, const std::vector<ItemId>& keep,
                 Epoch spared);

 private:
  bool is_idle(const LocalCopies::Entry& input) const;
  /// Removes the pieces of the items from `first` to `last`, but for `keep` and what is `spared`.
  void remove_items(const ItemId& first, const ItemId& last, const std::set<ItemId>& keep,
                    Epoch spared);

  Host& host_;
  LocalCopies& local_;
  // Each review goes on from where the last one stopped, and inputs do not wait for items.
  Lap items_;
  Lap inputs_;
  std::map<std::uint64_t, Duration> input_tickets_;  ///< When each review with inputs was made.
};

}  // namespace adhex::store
