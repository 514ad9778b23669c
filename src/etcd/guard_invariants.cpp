// The states of a guard's life, and what holds in them. A broken invariant stops the node, which to
// the others is a crash.
#include "etcd/guard.hpp"

namespace adhex::etcd {
namespace {

using State = Report::State;

/// Within one life. Any state may end it, and the next life begins in `opening`. Nothing leads back
/// to `idle`, so a life enters one generation only.
constexpr std::pair<State, State> transitions[] = {
    {State::opening, State::idle},     // It has read its disk.
    {State::idle, State::waiting},     // It has entered a generation.
    {State::waiting, State::seeding},  // It is the founder, and all seats have entered.
    {State::seeding, State::waiting},  // The records are written.
    {State::waiting, State::serving},  // Its member has a quorum and the records.
    {State::serving, State::waiting},  // Its member has lost the quorum, or hangs.
};

}  // namespace

void Guard::become(State next) {
  const State before = std::exchange(life_.state, next);
  ADHEX_CHECK(before == next || std::ranges::count(transitions, std::pair(before, next)) == 1);
  check_invariants();
}

void Guard::check_invariants() const {
  const State state = life_.state;
  const Launch& launch = life_.launch;
  const Roster& roster = launch.roster;
  const bool has_entered = state != State::opening && state != State::idle;
  const bool is_founder = launch.founder == life_.id;

  ADHEX_CHECK(life_.id != 0);
  ADHEX_CHECK(state == State::opening || has_read_disk_);
  ADHEX_CHECK(!obeyed_ || obedience_);

  // A member runs only in a generation that gave this life a seat. It may lose that seat later.
  ADHEX_CHECK(has_entered == (launch.founder != 0));
  ADHEX_CHECK(!has_entered || life_.has_served || roster.has(life_.id));
  ADHEX_CHECK(has_entered || !life_.has_served);
  ADHEX_CHECK(state != State::serving || (life_.has_served && !launch.founding));

  // Only the founder writes the first records, and never over any that were served.
  ADHEX_CHECK(state != State::seeding || (is_founder && launch.founding && !life_.has_served));
  // Records that may lack a write are founded far above all others.
  ADHEX_CHECK(life_.seed == Seed::own_copy ||
              (is_founder && roster.position.generation >= setback_leap));

  // No life has two votes, and no two keepers remove one member each.
  for (const Seat& seat : roster.seats)
    ADHEX_CHECK(std::ranges::count(roster.seats, seat.life, &Seat::life) == 1);
  ADHEX_CHECK(std::ranges::count(roster.seats, true, &Seat::doomed) <= 1);
}

}  // namespace adhex::etcd
