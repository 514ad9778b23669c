// How logged passes outlive their epoch. The ops that wait for a pass are abandoned, but the pass's
// own routine is kept, and the next epoch's ops wait for it in their place.
#include "base/planted.hpp"
#include "sweep/passes.hpp"

namespace adhex::sweep {

Routine Passes::run(Routine pass) {
  pass_ = std::move(pass);
  in_pass_ = true;
  co_await pass_;
  in_pass_ = false;
}

void Passes::park() {
  if (std::exchange(in_pass_, false)) {
    ledger_ = ghosts_.ledger();
    bookmark_ = desk_.port.bookmark();
    // Its number means another save in the next epoch.
    if (std::holds_alternative<Save*>(bookmark_.request)) {
      bookmark_.request = &in_place_of_a_save_;
    }
  }
  parked_ = stand_ != Stand::nowhere;
}

std::optional<Mark> Passes::mark() const {
  if (!parked_ || !op_.log) return std::nullopt;
  return Mark{op_.log->place + tick_, op_.log->parameters, op_.log->beats};
}

void Passes::discard() {
  pass_ = {};
  gradient_.clear();
  parked_ = false;
  stand_ = Stand::nowhere;
  ghosts_.stop_log();
}

/// The schedule stays the old one, and only the saves are the new epoch's.
Routine Passes::take_over(Forward op) {
  ADHEX_CHECK(op.log && op_.log && op.log->place == op_.log->place);
  parked_ = false;
  op_.first_save = op.first_save;
  op_.carried = std::move(op.carried);
  if (stand_ == Stand::forward) {
    co_await go_on();
  } else {
    desk_.tick = problem_.rounds();
    ghosts_.ledger() = ledger_;
  }
}

Routine Passes::go_on() {
  desk_.tick = tick_;
  if (!planted("survivor-forgets-ledger")) ghosts_.ledger() = ledger_;
  in_pass_ = true;
  co_await desk_.port.rejoin(pass_, bookmark_);
  in_pass_ = false;
}

}  // namespace adhex::sweep
