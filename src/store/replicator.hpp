// The two-machine rule. A piece is offered to the members in its order, passing over those that
// are silent, slow or full, until enough of them on distinct machines have confirmed it. Those
// must be in two zones, if two are up.
#pragma once

#include "protocol/ring.hpp"
#include "store/local_copies.hpp"
#include "store/peers.hpp"
#include "store/transfer_timer.hpp"

namespace adhex::store {

/// How many machines must hold a piece before it counts as stored.
inline std::size_t copies_needed(const View& view) { return view.single_machine ? 1 : 2; }

/// A write tries every member, but only this many that are silent, and as many with defective
/// disks. See also look_further().
inline constexpr std::size_t most_refusals = 16;

class Replicator {
 public:
  /// `ring` follows the latest view.
  Replicator(Host& host, Peers& peers, const Ring& ring)
      : host_(host), peers_(peers), ring_(ring) {}

  struct Result {
    std::optional<std::string> error;
    std::vector<Member> holders;  ///< Only one, if more do not count for lack of a second zone.
    bool moved = false;           ///< Some member had to fetch the piece.
    bool lacks_room = false;      ///< It failed, but only at members whose disks are full or fail.
    bool met_silence = false;     ///< It failed, and some member did not answer.
    bool vouched =
        false;  ///< One of the `holders` has found a second, which this node can't reach.
    bool may_make_room = false;  ///< Enough of the full disks would have room without pieces.
    bool is_cut_off = false;     ///< This and the next are as in a PutError.
    bool name_is_barred = false;
    VoucherPair vouchers{};  ///< Of two `holders`, unless it failed or needed only one.
  };
  using Done = std::function<void(const Result&)>;
  /// Which member is asked first: this node, or the one that the piece prefers.
  enum class First : std::uint8_t { preferred, own };
  /// This node must hold the piece, or else enclose it and, if it exceeds a chunk, pin it.
  /// If a precious piece finds no two disks with room, they are asked to make some.
  void replicate(Offer offer, std::size_t copies, Done done, First first = First::preferred);
  /// Has two machines confirm a piece that this node holds, and does not count its own copy.
  void replicate_elsewhere(Offer offer, Done done);
  /// The piece is no longer held here.
  void forget(const PieceId& id) { far_holders_.erase(id); }

 private:
  struct Attempt;
  void advance(const std::shared_ptr<Attempt>& attempt);
  VoucherPair vouchers_of(const Attempt& attempt) const;
  void finish(Attempt& attempt, const Result& result);
  void look_further(Attempt& attempt);
  void ask_for_room(const Attempt& attempt);
  void recount(Attempt& attempt) const;
  /// `counted_on` are the machines that have confirmed, or are awaited.
  const Member* next_candidate(const Attempt& attempt,
                               const std::vector<std::string_view>& counted_on) const;
  bool is_cut_off(const Attempt& attempt) const;
  bool is_slow(const NodeName& name) const;
  void probe_candidates(const Attempt& attempt);
  void time_transfer(const std::weak_ptr<Attempt>& watched, const NodeName& name);
  void make_offer(const std::shared_ptr<Attempt>& attempt, const Member& member);

  Host& host_;
  Peers& peers_;
  const Ring& ring_;
  TransferTimer timer_;
  Duration next_probes_{};
  /// Who last confirmed the pieces for which it had to look further.
  std::map<PieceId, std::set<NodeName>> far_holders_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
