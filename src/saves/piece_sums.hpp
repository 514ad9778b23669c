// A save names each piece by its content. This keeps what the workers report of their pieces' sums
// until a record has them.
#pragma once

#include "protocol/orders.hpp"

namespace adhex::saves {

/// How many bytes of each checksum the names have, if a save holds up to `depth` checkpoints. It is
/// 8 up to 1,024 blocks and then 4, and less only where a record would outgrow its limit.
std::uint8_t sum_length(const Assignment& assignment, int depth);

class PieceSums {
 public:
  void hear(const WrittenItems& written);
  void forget_up_to(std::uint32_t save);
  /// Of an item of this epoch.
  ItemSums of(const ItemId& item) const;

 private:
  WrittenItems written_;

 public:
  ADHEX_FIELDS(written_)
};

}  // namespace adhex::saves
