// Working memory that is kept from round to round, so that it is touched only once.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/pages.hpp"

namespace adhex::model {

/// This many doubles, aligned to a line, that belong to this thread until it asks for `use` again.
enum class Scratch : std::uint8_t {
  tile,
  rings,
  forcing,
  windows,
  carries,
  crossings,
  falls,
  count
};
double* scratch(Scratch use, std::size_t count);

/// What the threads of one round share. It grows with the block, and any thread may run the next
/// round. So it is lent, and the process keeps only as many as it has used at one time.
class RoundScratch {
 public:
  enum class Use : std::uint8_t { handed, seams, count };

  explicit RoundScratch(Use use) : use_(use) {}
  RoundScratch(const RoundScratch&) = delete;
  RoundScratch& operator=(const RoundScratch&) = delete;
  ~RoundScratch();

  /// This many doubles, aligned to a line. It is called at most once.
  double* borrow(std::size_t count);

 private:
  Use use_;
  Pages pages_;
};

}  // namespace adhex::model
