// Working memory that is kept from round to round, so that it is touched only once.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/pages.hpp"

namespace adhex::model {

enum class Scratch : std::uint8_t {
  handed,
  tile,
  rings,
  seams,
  forcing,
  windows,
  carries,
  crossings,
  falls,
  count
};

/// This many doubles, aligned to a line, that belong to this thread until it asks for `use` again.
double* scratch(Scratch use, std::size_t count);

/// Scratch that may be large, or go from thread to thread. Any thread may run a block's next round,
/// so in time each would keep its own. Of this kind the process keeps only as many as it has used
/// at one time, but for small ones and those that a thread `keeps` for the sake of its cache.
class LentScratch {
 public:
  explicit LentScratch(Scratch use) : use_(use) {}
  LentScratch(const LentScratch&) = delete;
  LentScratch(LentScratch&&) = default;
  LentScratch& operator=(const LentScratch&) = delete;
  ~LentScratch();

  /// Like scratch(), until this ends. It is called at most once.
  double* borrow(std::size_t count, bool keeps = false);

 private:
  Scratch use_;
  bool keeps_ = false;
  Pages pages_;
};

}  // namespace adhex::model
