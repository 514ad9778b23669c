// A block's exchanges: it names them, sends, waits and applies, and keeps the ledger.
#pragma once

#include <string_view>

#include "halo/exchange.hpp"
#include "halo/streams.hpp"
#include "model/equation.hpp"
#include "sweep/requests.hpp"

namespace adhex::sweep {

class Ghosts {
 public:
  Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
         const model::EquationInfo& equation, model::Stepper& stepper, Desk& desk);

  /// Starts a new epoch.
  void reset();
  void set_evaluation(int evaluation) { occasion_.evaluation = evaluation; }
  void set_beat(int beat) { occasion_.beat = beat; }

  /// Fills the ghosts of the stepper's vectors for this pass, or in reverse scatter-adds them.
  Routine exchange(halo::Pass pass, int step);

  /// The same two for a padded vector.
  Routine fill(std::string_view name, Values& padded);
  Routine scatter_add(std::string_view name, Values& padded);

  /// Recomputation is checked like all else, but left out of it: a name counts once.
  halo::Ledger& ledger() { return ledger_; }

 private:
  Routine trade(const halo::Exchange& exchange, halo::Occasion occasion,
                std::vector<halo::Strand> strands);
  Routine trade_field(halo::Pass pass, std::string_view name, Values& padded);
  halo::Occasion next(halo::Pass pass, int step, std::uint32_t field);

  const model::EquationInfo& equation_;
  model::Stepper& stepper_;
  Desk& desk_;
  halo::Exchange of_stepper_;
  halo::Exchange of_vectors_;
  int round_steps_;
  halo::Streams streams_;
  halo::Occasion occasion_;
  halo::Ledger ledger_;
};

}  // namespace adhex::sweep
