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

  /// Starts a new epoch. The logged exchanges stay as they are.
  void reset();
  void set_evaluation(int evaluation) { evaluation_ = evaluation; }
  void set_beat(int beat) { beat_ = beat; }

  /// Logs the passes of the beat that has this first place. A recomputation then takes the forward
  /// pass's parcels, and sends only those of rounds that this block has not computed before.
  void start_log(std::uint64_t first_place, bool recomputed);
  /// The neighbours whose links are not logged. They share the node, and so the block's fate.
  std::vector<BlockId> companions() const {
    return log_ ? log_->companions : std::vector<BlockId>();
  }
  /// Abandons the logged exchanges that are under way.
  void stop_log();

  /// Fills the ghosts of the stepper's vectors for this pass, or in reverse scatter-adds them, in
  /// two halves. What begin() packs leaves at the next finish() of any pass. Until its own, the
  /// pass's vectors must be left alone. With nothing begun, finish() only sends.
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
    const halo::Exchange* exchange = nullptr;  ///< Null unless a trade is under way.
    std::vector<halo::Strand> strands;
    Trade trade;
    halo::Streams streams;
  };
  struct Log {
    std::uint64_t first_place;
    bool recomputed;
    std::vector<bool> sent;  ///< By round of the forward pass.
    std::vector<BlockId> companions;
  };

  std::size_t lane_of(halo::Pass pass) const;
  Trade next_trade(halo::Pass pass, int round);
  void begin(halo::Pass pass, const halo::Exchange& exchange, Trade trade,
             std::vector<halo::Strand> strands, bool sent_before = false);
  bool is_coded(const Trade& trade, BlockId neighbour) const;
  void encode(Lane& lane);
  void decode(Lane& lane, const halo::Exchange& exchange);
  Routine trade_field(halo::Pass pass, std::string_view name, Values& padded);
  halo::Ledger& ledger_for(halo::Pass pass);

  const model::Problem& problem_;
  const model::EquationInfo& equation_;
  model::Stepper& stepper_;
  Desk& desk_;
  halo::Exchange of_stepper_;
  halo::Exchange of_vectors_;
  std::array<Lane, halo::lanes> lanes_;
  std::optional<Log> log_;
  std::vector<Trade*> fresh_;
  int evaluation_ = 0;
  int beat_ = 0;
  halo::Ledger ledger_;
  halo::Ledger uncounted_;
};

}  // namespace adhex::sweep
