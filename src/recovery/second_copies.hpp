// Whether all that a job's save or result needs is on two machines. Nothing is shown as saved on
// any other ground.
//
// It keeps two vouchers for each piece, from the piece's write or from a lookup, and looks up only
// the pieces whose vouchers do not count (see holders.hpp). So a machine that is lost costs lookups
// in step with what it held. A job's inputs begin with none, and so does all under a new leader.
#pragma once

#include <map>

#include "control/local_services.hpp"
#include "membership/member_table.hpp"
#include "placement/live_job.hpp"
#include "recovery/holders.hpp"

namespace adhex::recovery {

/// One for each block, or in a pass for each block of each team.
std::vector<PieceId> pieces_of(const Manifest& manifest, const ItemId& item, const Job& job);
/// Those of all its items.
std::vector<PieceId> pieces_of(const Manifest& manifest, const Job& job);
std::vector<PieceId> inputs_of(const Job& job);

/// Items, each with the manifest that names it.
using NamedItems = std::vector<std::pair<const Manifest*, const ItemId*>>;
/// All that a save needs, which includes the items of the beats that it has left over.
NamedItems items_of(const Progress& save);
NamedItems items_of(const Manifest& manifest);
/// Those of the job's last save that its driver would wait for, since no pass makes them again.
NamedItems irreplaceable_items(const placement::LiveJob& live);

class SecondCopies {
 public:
  /// `looked` hears of the end of each lookup, outside any call.
  SecondCopies(Host& host, control::LocalServices& services, const membership::MemberTable& members,
               std::function<void(JobId)> looked);

  /// Call it with every change of the members.
  void members_changed();
  /// See Holders.
  bool receive(const control::CopyReport& report) { return holders_.receive(report); }
  /// From the job's driver.
  void take(JobId id, const ItemVouchers& vouchers);
  void begin_epoch(const placement::LiveJob& live);
  void keep_only(const placement::LiveJobs& live_jobs);

  /// Of `items` and the job's inputs. If it is not known, it looks some of them up, unless it
  /// has just done so in vain. So ask again.
  bool are_known(const placement::LiveJob& live, const NamedItems& items);

  /// What the lookups have found for a while.
  struct Lack {
    bool of_input = false;
    std::optional<Duration> none_since;  ///< If a piece is on no sound disk that answers.
    /// If every member says so too, and none has joined or gone since.
    std::optional<Duration> lost_since;
  };
  std::optional<Lack> lack(JobId id) const;
  /// Forgets the lack, since another manifest will be asked about.
  void look_anew(JobId id);
  /// Forgets what was found too, since the job has missed a piece.
  void forget(JobId id) { jobs_.erase(id); }

 private:
  struct Search {
    std::optional<Lifetime> open;
    control::Backoff again{100ms, 2s};
    std::optional<Duration> in_vain_since;
    std::optional<Lack> lack;
  };
  struct Item {
    VoucherList vouchers;
    std::uint64_t saved_under = 0;  ///< The Holders::version() under which they all last counted.
  };
  struct Known {
    std::map<ItemId, Item> items;  ///< An input is an item of job 0.
    Search search;
  };
  /// An item, or an input.
  struct Needed {
    ItemId id;
    const Manifest* manifest = nullptr;
    const std::vector<Hash>* contents = nullptr;
  };
  /// The places of the pieces that a lookup asks about, in its order.
  using Asked = std::vector<std::pair<ItemId, std::vector<std::uint32_t>>>;

  bool is_saved(Item& item) const;
  void look_up(const placement::LiveJob& live, const std::vector<Needed>& unknown);
  /// Returns whether every piece that was asked about, and is still needed, has two copies.
  bool enter(Known& known, const Asked& asked, const VoucherList& found) const;
  void note_lack(Search& search, bool of_input, bool has_none, bool lost) const;

  Host& host_;
  control::LocalServices& services_;
  const membership::MemberTable& members_;
  std::function<void(JobId)> looked_;
  Holders holders_;
  std::map<JobId, Known> jobs_;
};

}  // namespace adhex::recovery
