// One node's part of the store. It keeps pieces on the node's disk, talks to the other nodes on
// Channel::store, serves Service::pieces, and makes lost or damaged copies again by itself.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "protocol/records.hpp"
#include "protocol/view.hpp"
#include "store/holdings.hpp"
#include "store/shortfall.hpp"
#include "store/store.hpp"

namespace adhex::store {

/// Asks the leader whether a user may read a job's items. `answer` need not be called when the
/// leader can't be reached. The store remembers a yes for a while, and never asks for an operator.
using MayRead = std::function<void(const User&, JobId, std::function<void(bool)> answer)>;

/// Asks the leader for the present view. `answer` gets nothing if no leader confirms one.
using FetchView = std::function<void(std::function<void(std::optional<View>)> answer)>;

/// Asks the leader for a job that has a result or a preview. `answer` gets nothing unless the user
/// may read that, and need not be called when the leader can't be reached.
using FetchJob =
    std::function<void(const User&, JobId, std::function<void(std::optional<Job>)> answer)>;

/// Asks the leader to bring a job's pieces back from the cluster's archive. `answer` is told
/// whether that has given all that it can.
using Recall = std::function<void(JobId, std::function<void(bool)> answer)>;

struct LeaderCalls {
  MayRead may_read;
  FetchJob fetch_job;
  FetchView fetch_view;
  Callback shortfall_changed = [] {};  ///< Or it may have. It must not call the store at once.
  Recall recall;                       ///< Empty if there is no archive.
  std::function<RecordsHealth()> records = [] { return RecordsHealth(); };
};

class NodeStore final : public Pieces {
 public:
  NodeStore(Host& host, const LeaderCalls& leader);
  ~NodeStore() override;

  void put(const PieceId& id, Bytes bytes, const Hash& sum, Worth worth, PutDone done) override;
  /// The same, for bytes that have not been summed.
  void put(const PieceId& id, const Bytes& bytes, Worth worth,
           std::function<void(std::optional<PutError>)> done);
  void get(const PieceId& id, std::function<void(Fetched)> done) override;

  /// Finds which of `owner`'s inputs lack sound copies on two machines, or can't be shown to have
  /// them now. The others are kept for `input_grace` from now on. A host that is no member can call
  /// it too.
  void find_inputs(const std::string& owner, const std::vector<Hash>& contents,
                   std::function<void(std::vector<Hash> missing)> done);

  /// Finds whether any of these is lost, as get() would, but without reading those that are listed
  /// where they belong.
  void find_lost(std::vector<PieceId> pieces, std::function<void(Fetched::Status)> done);

  /// Finds whether sound disks of two machines list each of these. Only if `thorough` does it ask
  /// every member, and have the lack made up for at once.
  void count_copies(std::vector<PieceId> pieces, bool thorough,
                    std::function<void(const Counted&)> done);

  /// Takes the disk to have room for no more than `bytes` of pieces.
  void limit_to(std::uint64_t bytes);

  /// See protocol/shrinking.hpp. Call it before the first view.
  void set_made_with_one_machine();
  /// Pass on every view.
  void set_view(std::shared_ptr<const View> view);

  /// What to ask the leader about now: new things often, old ones seldom. Call it about once a
  /// second, and send it unless it is empty.
  Holdings review();
  /// Removes what the leader's answer to a review() names.
  void collect(const Holdings& garbage);
  /// Removes the job's items up to (epoch, save), but for `keep` and what is `spared`, without
  /// waiting for a review.
  void keep_only(JobId job, Epoch epoch, std::uint32_t save, const std::vector<ItemId>& keep,
                 Epoch spared = 0);

  /// Whether this node is draining and has handed on all its pieces and backups, so that it may
  /// leave.
  bool drained() const;
  /// The node will soon end. It takes no more pieces, and keeps those that it hands on.
  void take_notice();
  /// Whether nodes that stay have all the copies of its pieces. After notice, ask until they do.
  bool has_handed_over();
  Shortfall shortfall() const;
  /// Whether it may hold pieces from the time of one machine that still have one copy. A node that
  /// has just started can't know.
  bool lacks_second_copies() const;
  /// The bytes of checkpoints that it would still take.
  std::uint64_t room() const;
  /// The same for inputs and results, and that if the disk were empty.
  std::uint64_t room_for_results() const;
  std::uint64_t most_room() const;
  /// What third copies would add to the room for those.
  std::uint64_t yieldable() const;
  std::uint64_t yieldable_to_saves() const;
  /// What removing all pieces would add to it.
  std::uint64_t removable() const;
  /// How many copies have been found damaged, unreadable or missing since the node started.
  std::uint64_t damaged() const;
  /// See Capacity.
  std::map<JobId, std::uint64_t> checkpoints() const;

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace adhex::store
