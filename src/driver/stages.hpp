// How a job's routines reach its blocks. A stage is a list of ops for each team, and is answered
// with the totals of all blocks.
#pragma once

#include <functional>

#include "base/fingerprint.hpp"
#include "base/routine.hpp"
#include "protocol/orders.hpp"

namespace adhex::driver {

using sweep::Ops;
using TeamOps = std::vector<Ops>;

/// Run `stage` on every block, and answer with the totals.
struct Dispatch {
  Stage stage;
  sweep::PackedTotals totals;
};
/// Answer once SaveTracker::kept().
struct AwaitKept {};
/// Answer once the save that the beat owes, if any, is recorded or has failed.
struct AwaitSaved {};
/// Once SaveTracker::shown(), hand out `shown`, and answer with the true cotangents.
struct AwaitCotangents {
  Outcome shown;
  Inputs cotangents;
};
using Need = std::variant<Dispatch*, AwaitKept, AwaitSaved, AwaitCotangents*>;

/// Finds a bit that flips in a program's state while the program waits.
class SealedPort : public Port<Need> {
 public:
  explicit SealedPort(std::function<Fingerprint()> of_state) : of_state_(std::move(of_state)) {}

  /// Throws halo::Corrupted if the state is not as the last call left it.
  const Need* resume();

 private:
  std::function<Fingerprint()> of_state_;
  std::optional<Fingerprint> seal_;
};

class Stages {
 public:
  /// `check` is called after each stage, before its totals are used.
  Stages(int teams, Position start, std::function<void()> check,
         std::function<Fingerprint()> of_state)
      : port(std::move(of_state)), position(start), teams_(teams), check_(std::move(check)) {}

  /// The sums of the coarse grid's ops come before the others. Throws a Failure if the simulation
  /// has blown up, and halo::Unsound if the ledgers disagree.
  Routine run(TeamOps ops, sweep::Totals& totals, int first_tick = 0);
  /// For the first team alone.
  Routine run(Ops ops, sweep::Totals& totals, int first_tick = 0);
  Routine run_packed(TeamOps ops, sweep::PackedTotals& totals, int first_tick);
  /// As run(). But if the teams' ops have a TakeTotals, that and the rest are a second stage, which
  /// begins at `later_tick`.
  Routine run_sharing(TeamOps ops, sweep::Totals& totals, int first_tick, int later_tick);
  TeamOps for_first_team(Ops ops) const;
  int teams() const { return teams_; }
  /// How many have begun.
  std::uint32_t count() const { return count_; }

  SealedPort port;
  Position position;  ///< Each stage carries it.

 private:
  int teams_;
  std::function<void()> check_;
  std::uint32_t count_ = 0;
};

/// Of the totals of a Seal, and the outcome's numbers. Refuses a result that is not finite.
Digest sealed_digest(const sweep::Totals& sealed, const Outcome& outcome);

}  // namespace adhex::driver
