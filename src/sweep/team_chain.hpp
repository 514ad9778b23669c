// Carries whole registers between the teams' copies of one block. The copies stand in a line, and
// each transfer moves what they hold one place along it, so a block never holds more than one
// message however many teams there are. None of it is in the ledger, which one team would not have.
#pragma once

#include "sweep/requests.hpp"
#include "sweep/team.hpp"

namespace adhex::sweep {

class TeamChain {
 public:
  enum class Way : std::int8_t { inward = -1, outward = 1 };

  TeamChain(const model::Problem& problem, BlockId block, Context& context)
      : problem_(problem), block_(block), context_(context) {}

  /// Starts a new epoch.
  void reset() { places_ = 0; }

  /// Gives `held` to the next team along `way`, and takes that of the team before, or nothing at
  /// the line's end. Every team must do the same. Throws halo::Unsound if it comes damaged.
  Routine pass(Way way, Bytes& held);

 private:
  const model::Problem& problem_;
  BlockId block_;
  Context& context_;
  std::uint64_t places_ = 0;
};

}  // namespace adhex::sweep
