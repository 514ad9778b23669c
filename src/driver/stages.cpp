#include "driver/stages.hpp"

#include <cmath>

#include "base/planted.hpp"
#include "halo/exchange.hpp"
#include "model/watched.hpp"

namespace adhex::driver {
namespace {

sweep::Totals unpacked(sweep::PackedTotals packed) {
  return {packed.sums.unpacked(),
          packed.receipt,
          packed.digest,
          std::move(packed.screenings),
          std::move(packed.bands),
          std::move(packed.maxima),
          packed.coarse_sums.unpacked(),
          {},
          {},
          std::move(packed.repolarisation_screenings),
          std::move(packed.digests),
          {},
          packed.lacks_coarse_tape};
}

bool takes_totals(const sweep::Op& op) { return std::holds_alternative<sweep::TakeTotals>(op); }

}  // namespace

const Need* SealedPort::resume() {
  if (seal_ && *seal_ != of_state_())
    throw halo::Corrupted("the memory of the job's state has changed by itself", true);
  const Need* need = Port::resume();
  seal_ = of_state_();
  return need;
}

/// The others hand over empty saves, since one is complete only when every team has.
TeamOps Stages::for_first_team(Ops ops) const {
  Ops others;
  for (const sweep::Op& op : ops) {
    if (const auto* keep = std::get_if<sweep::Keep>(&op))
      others.emplace_back(sweep::Keep{keep->save});
  }
  TeamOps all(teams_, others);
  all.front() = std::move(ops);
  return all;
}

Routine Stages::run(Ops ops, sweep::Totals& totals, int first_tick) {
  return run(for_first_team(std::move(ops)), totals, first_tick);
}

Routine Stages::run(TeamOps ops, sweep::Totals& totals, int first_tick) {
  sweep::PackedTotals packed;
  co_await run_packed(std::move(ops), packed, first_tick);
  totals = unpacked(std::move(packed));
}

Routine Stages::run_sharing(TeamOps ops, sweep::Totals& totals, int first_tick, int later_tick) {
  TeamOps later;
  for (Ops& own : ops) {
    const auto split = std::ranges::find_if(own, takes_totals);
    later.emplace_back(split, own.end());
    own.erase(split, own.end());
  }
  sweep::PackedTotals packed;
  const model::Watched waiting("waiting ops", later);
  for (const sweep::Op& op : later.front()) {
    if (const auto* measure = std::get_if<sweep::Measure>(&op))
      plant_flip_at("flip-in-a-waiting-op", &measure->alignment);
  }
  co_await run_packed(std::move(ops), packed, first_tick);
  waiting.check();
  if (!later.front().empty()) {
    const Bytes all = std::exchange(packed.share_totals, {});
    const std::size_t each = all.size() / teams_;
    ADHEX_CHECK(each > 0 && each * teams_ == all.size());
    for (int team = 0; team < teams_; ++team) {
      std::get<sweep::TakeTotals>(later[team].at(0)).totals = all.slice(team * each, each);
    }
    sweep::PackedTotals more;
    const model::Watched earlier("totals", packed);
    co_await run_packed(std::move(later), more, later_tick);
    earlier.check();
    packed.add(more);
  }
  totals = unpacked(std::move(packed));
}

/// The sums begin with the coarse grid's.
Routine Stages::run_packed(TeamOps ops, sweep::PackedTotals& totals, int first_tick) {
  Dispatch dispatch;
  dispatch.stage = {++count_, std::move(ops), first_tick, position};
  co_await port.ask(&dispatch);
  check_();
  totals = std::move(dispatch.totals);
  PackedSums sums = totals.coarse_sums;
  sums.append(totals.sums);
  totals.sums = std::move(sums);
  if (std::ranges::any_of(totals.bands, &sweep::BandTotals::blown_up)) {
    refuse(
        "the simulation blew up: some values are no longer finite. Try a smaller time.dt, or "
        "weaker stimuli, and check the units of any initial states");
  }
  if (!totals.receipt.balanced()) {
    throw halo::Unsound(fmt::format("the ledgers disagree: {} expected, {} sent and {} applied",
                                    totals.receipt.expected, totals.receipt.sent,
                                    totals.receipt.applied));
  }
}

Digest sealed_digest(const sweep::Totals& sealed, const Outcome& outcome) {
  const auto is_broken = [](double value) { return !std::isfinite(value); };
  const double broken = sealed.sums[0].value() + static_cast<double>(std::ranges::count_if(
                                                     outcome.source_gradient, is_broken));
  if (broken > 0 || is_broken(outcome.loss)) {
    refuse("the computation overflowed: the loss is {}, and {} values of the result are not finite",
           outcome.loss, broken);
  }
  Digest digest = sealed.digest;
  digest.add(outcome.digest_of_numbers());
  return digest;
}

}  // namespace adhex::driver
