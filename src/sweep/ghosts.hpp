// A block's exchanges: it names them, sends, waits and applies, and keeps the ledger.
//
// A link carries a message each way in an exchange, or none either way, and both ends work out
// which. So neither is ever more than a message ahead of the other.
#pragma once

#include <set>
#include <string_view>

#include "halo/exchange.hpp"
#include "sweep/adjoint_grain.hpp"
#include "sweep/band.hpp"
#include "sweep/ghost_cache.hpp"
#include "sweep/requests.hpp"

namespace adhex::sweep {

class Ghosts {
 public:
  /// A block of a fit's coarse grid is given that grid's `hosts`.
  Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
         const model::EquationInfo& equation, model::BlockState& state, Band& band,
         Context& context, const Hosts& hosts = {});

  std::set<BlockId> neighbours() const;
  std::vector<const halo::Route*> routes() const;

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
  /// If it `weighs` a fill, that round's scatter-add rounds the ghosts by grain() first.
  Routine finish(halo::Pass pass, bool weighs = false);
  /// Waits until the exchange of either pass can finish(), and tells whether that of `urgent` can.
  Routine wait_for_either(halo::Pass urgent, halo::Pass other, bool& urgent_has_come);

  AdjointGrain& grain() { return grain_; }
  void forget_weights() { weights_.clear(); }

  /// Whoever runs the passes says what it is for, and how much room it has.
  GhostCache& cache() { return cache_; }
  /// The next first sweep's exchange begins a stretch of the cache.
  void cache_from_next() { opens_stretch_ = true; }
  /// Before a beat's first recomputation. From then on the cache must drop nothing.
  Routine tell_cached_rounds();
  /// The memory from which its streams predict.
  std::uint64_t bytes_of_pasts() const;

  /// The same two for a padded vector. They keep its running `parity`. If it has none, they guard
  /// it while they wait.
  Routine fill(std::string_view name, Values& padded, Parity* parity = nullptr);
  /// If there are `errors`, they gain what the additions round away, and share that parity.
  Routine scatter_add(std::string_view name, Values& padded, Parity* parity = nullptr,
                      double* errors = nullptr);
  /// Fills only the first layer of ghosts.
  Routine fill_nearest(std::string_view name, Values& padded, Parity& parity);

  /// Recomputation is checked like all else, but left out of it: a name counts once.
  halo::Ledger& ledger() { return ledger_; }

 private:
  /// What a link does in an exchange.
  struct Duty {
    bool talks = false;
    bool sends_values = false;
    bool replays = false;   ///< Its ghosts come from the cache.
    std::size_t place = 0;  ///< Of its message among those that come in, if it talks.
  };
  /// The rounds that each end of a link has in its cache.
  struct Cached {
    std::vector<Rounds> here;
    std::vector<Rounds> there;
    Parity parity = 0;  ///< After a flip the two ends would wait for each other.

    Parity actual_parity() const;
  };
  struct Lane {
    const halo::Exchange* exchange = nullptr;  ///< Null unless a transfer is under way.
    bool has_come = false;                     ///< Whether the wait for it is already over.
    halo::Payload payload;
    Transfer transfer;
    std::vector<Duty> duties;  ///< By link, like the streams.
    std::vector<halo::Stream> out;
    std::vector<halo::Stream> in;
  };

  void begin(const halo::Exchange& exchange, halo::Occasion occasion, halo::Payload payload);
  bool carries_signals(const halo::Occasion& occasion) const;
  std::size_t lane_of(halo::Pass pass) const {
    return halo::Occasion{.pass = pass, .coarse = coarse_}.lane();
  }
  Lane& open_lane(halo::Occasion occasion);
  Duty duty_of(std::size_t link, const Lane& lane) const;
  /// Calls work(some of `links_`, a ledger) for all of them, on idle threads too.
  template <class Work>
  void share_out(const Lane& lane, const Work& work);
  void pack(Lane& lane, std::span<const std::size_t> links, halo::Ledger& ledger,
            std::vector<halo::Message>& messages);
  void send(Lane& lane);
  void keep_in_cache(const Lane& lane);
  void decode(Lane& lane, std::size_t link);
  void apply(Lane& lane, std::size_t link, halo::Ledger& ledger, Values* departures = nullptr);
  void replay(const Lane& lane, std::size_t link, halo::Ledger& ledger, Values* departures);
  void apply_cached(const Lane& lane, std::size_t link, halo::Ledger& ledger, Values* departures);
  void fill_ghosts(Lane& lane, bool weighs);
  void add_to_edges(Lane& lane);
  void receive(Lane& lane, bool weighs);
  AdjointGrain::RouteOf ghost_routes(std::size_t link) const;
  bool is_rounded(const Lane& lane) const;
  std::uint64_t hash_of_sleep(std::size_t link) const;
  Routine transfer_field(halo::Pass pass, std::string_view name, Values& padded, Parity* parity,
                         bool deep = true, double* errors = nullptr);
  halo::Ledger& ledger_for(halo::Pass pass);

  const model::Problem& problem_;
  model::BlockState& state_;
  Band& band_;
  Context& context_;
  bool coarse_;
  halo::Exchange of_stepper_;
  halo::Exchange of_vectors_;
  std::array<Lane, halo::lanes> lanes_;
  std::vector<Transfer*> fresh_;
  std::vector<std::size_t> links_;  ///< Those that have work in the exchange at hand.
  GhostCache cache_;
  bool opens_stretch_ = false;
  AdjointGrain grain_;
  std::map<int, std::vector<AdjointGrain::Weights>> weights_;  ///< By step and link.
  std::vector<Cached> cached_;                                 ///< By link.
  int evaluation_ = 0;
  int beat_ = 0;
  halo::Ledger ledger_;
  halo::Ledger uncounted_;
};

}  // namespace adhex::sweep
