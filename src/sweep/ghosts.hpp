// A block's exchanges: it names them, sends, waits and applies, and keeps the ledger.
#pragma once

#include <string_view>

#include "halo/exchange.hpp"
#include "halo/streams.hpp"
#include "sweep/band.hpp"
#include "sweep/requests.hpp"

namespace adhex::sweep {

class Ghosts {
 public:
  Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
         const model::EquationInfo& equation, model::Stepper& stepper, Band& band,
         Context& context);

  /// Starts a new epoch.
  void reset();
  void set_evaluation(int evaluation) { evaluation_ = evaluation; }
  int evaluation() const { return evaluation_; }
  void set_beat(int beat) { beat_ = beat; }

  /// Fills the ghosts of the stepper's vectors for this pass, or in reverse scatter-adds them, in
  /// two halves. What begin() packs leaves at the next finish() of any pass. Until its own, the
  /// pass's vectors must be left alone. With nothing begun, finish() only sends. A first sweep's
  /// exchanges also carry the band's signals.
  void begin(halo::Pass pass, int round);
  Routine finish(halo::Pass pass);

  /// The same two for a padded vector.
  Routine fill(std::string_view name, Values& padded);
  Routine scatter_add(std::string_view name, Values& padded);

  /// Recomputation is checked like all else, but left out of it: a name counts once.
  halo::Ledger& ledger() { return ledger_; }

 private:
  struct Lane {
    std::uint64_t places = 0;
    const halo::Exchange* exchange = nullptr;  ///< Null unless a transfer is under way.
    halo::Payload payload;
    Transfer transfer;
    halo::Streams streams;
  };

  void begin(const halo::Exchange& exchange, halo::Occasion occasion, halo::Payload payload);
  bool carries_signals(const halo::Occasion& occasion) const;
  void receive(Lane& lane, const halo::Exchange& exchange);
  Routine transfer_field(halo::Pass pass, std::string_view name, Values& padded);
  halo::Ledger& ledger_for(halo::Pass pass);

  const model::Problem& problem_;
  const model::EquationInfo& equation_;
  model::Stepper& stepper_;
  Band& band_;
  Context& context_;
  halo::Exchange of_stepper_;
  halo::Exchange of_vectors_;
  std::array<Lane, halo::lanes> lanes_;
  std::vector<Transfer*> fresh_;
  int evaluation_ = 0;
  int beat_ = 0;
  halo::Ledger ledger_;
  halo::Ledger uncounted_;
};

}  // namespace adhex::sweep
