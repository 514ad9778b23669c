// A node's etcd process and its files, as the guard sees them. The tests have a model of it.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "etcd/roster.hpp"
#include "etcd/tending.hpp"

namespace adhex::etcd {

struct Standing {
  std::string failure;  ///< Why the member has stopped for good, if it has.
  /// What a quorum has just confirmed. Nothing without one, or before the generation is seeded.
  std::optional<Roster> roster;
  std::int64_t roster_version = 0;
  std::vector<Life> members;   ///< By etcd's own list, read after the roster.
  std::string damage;          ///< What the member has on disk, and could not read again.
  bool leads_in_vain = false;  ///< It leads etcd on a disk that works, and got nothing confirmed.
  std::int64_t learnt = 0;     ///< The revision that it has got to, if it is a learner.
  bool has_set_aside = false;  ///< The node keeps records that have lost to these.
  bool stands_still = false;   ///< It answers nothing at all, although its disk takes a write.
  bool leads = false;          ///< It is etcd's leader, and serves.
};

/// What a new generation begins with. Only `own_copy` is known to have every change.
enum class Seed : std::uint8_t { own_copy, doubtful_copy, backup };

/// Calls take effect in order, and answer on the event thread.
class Replica {
 public:
  virtual ~Replica() = default;

  /// The `known` and `disk` of the Holding, or nothing of them if the disk fails. It blocks, so
  /// that a node that starts knows its line before it hears anyone.
  virtual Holding recall() = 0;
  /// Kills the member if there is one, and turns what it left into the node's copy.
  virtual void open(std::function<void(std::optional<Holding>, std::string failure)> done) = 0;
  /// Has all members of this generation acknowledge nothing more, and makes what they did
  /// acknowledge the node's copy. Without a quorum it does nothing.
  virtual void close_generation(std::function<void(bool worked)> done) = 0;
  /// Notes the launch on disk as `entered`, then starts a member with an empty log.
  virtual void start(const Seat& self, const Launch& launch) = 0;
  virtual void inspect(std::function<void(Standing)> done) = 0;
  /// Writes the records, and last of all the launch's roster, which opens the generation.
  virtual void seed(Seed seed, std::function<void(bool worked)> done) = 0;
  /// Leaves the roster alone if it has changed since `basis`. Gives the new one, once confirmed.
  virtual void change(const Change& change, const Standing& basis,
                      std::function<void(std::optional<Roster>)> done) = 0;
  /// Makes that life's member etcd's leader, if this one is.
  virtual void hand_lead_to(Life life) = 0;
  /// Notes it on disk as `entered`, and starts nothing.
  virtual void await(const Roster& roster, std::function<void(bool worked)> done) = 0;
  /// Notes it on disk as `known`. If no member runs, a copy that it sets back is set aside.
  virtual void remember(const Roster& known, std::function<void(bool worked)> done) = 0;
};

}  // namespace adhex::etcd
