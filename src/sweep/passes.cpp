#include "sweep/passes.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "model/grain.hpp"
#include "model/readout.hpp"
#include "sweep/observer.hpp"

namespace adhex::sweep {

using halo::Pass;
using model::Sample;
using Kind = schedule::Action::Kind;

namespace {

std::vector<const halo::Route*> routes_of(const Ghosts& ghosts, const Snapshots& snapshots) {
  std::vector<const halo::Route*> routes = ghosts.routes();
  routes.push_back(&snapshots.route());
  return routes;
}

Parity parity_from(std::size_t first, std::span<const Sample> samples) {
  return parity_of(std::as_bytes(samples.subspan(first)));
}

}  // namespace

Passes::Passes(const model::Problem& problem, const Cells& cells, model::Stepper& stepper,
               Band& band, Ghosts& ghosts, Context& context, fit::Registers& registers)
    : problem_(problem),
      cells_(cells),
      stepper_(stepper),
      band_(band),
      ghosts_(ghosts),
      context_(context),
      snapshots_(problem, cells, stepper.state(), band),
      guard_(stepper, band, beat_, routes_of(ghosts, snapshots_)),
      saver_(problem, cells, stepper, band, snapshots_, ghosts.ledger(), beat_, guard_, context,
             registers),
      ends_(problem, stepper, snapshots_.route(), registers),
      movie_(problem, cells, stepper, context) {}

model::Round Passes::steps_of(int round) const {
  const int first = round * problem_.round_steps;
  return {first, std::min(problem_.round_steps, problem_.steps - first)};
}

void Passes::count(Pass pass, int round) {
  // No round is computed that the save has left behind.
  ADHEX_CHECK(pass == Pass::forward ? round >= op_.from.tick
                                    : round < 2 * problem_.rounds() - op_.from.tick);
  const model::Round steps = steps_of(round);
  const int step = steps.first_step;
  context_.spent.cell_steps += band_.awake_cells(step) * steps.steps;
  if (op_.coarse) return;
  context_.spent.dense_cell_steps += cells_.owned_count() * steps.steps;
  if (const auto& observe = round_observer()) {
    observe({context_.job, context_.epoch, op_, ghosts_.evaluation(), context_.team.number, cells_,
             pass, round, context_.tick, [this] { return guard_.arrays(); }});
  }
}

BandTotals Passes::band_totals(BlockId block) const {
  const bool planted_here = planted("premise-fails") && planted_place() == op_.beat && !op_.dense;
  BandTotals totals{.failures = band_.holds() && !planted_here ? 0U : 1U,
                    .blown_up = blew_up_ ? 1U : 0U,
                    .amplification = band_.amplification(),
                    .risk = band_.risk(),
                    .lacks_midpoints = !midpoints_.are_wanted()};
  for (int step = 0; step < problem_.steps; step += band::period_steps) {
    const int steps = std::min(band::period_steps, problem_.steps - step);
    totals.awake += band_.awake_cells(step) * steps;
    totals.all += cells_.owned_count() * steps;
  }
  for (std::int64_t phase = 0; phase < op_.phases; ++phase) {
    const auto middle = static_cast<int>((2 * phase + 1) * problem_.steps / (2L * op_.phases));
    totals.shares[block].push_back(255 * band_.awake_cells(middle) /
                                   std::max<std::uint64_t>(cells_.owned_count(), 1));
  }
  return totals;
}

Routine Passes::forward(Forward op) {
  const int end = op.stops_at > 0 ? op.stops_at / problem_.round_steps : problem_.rounds();
  start_beat(std::move(op));
  if (op_.from.tick > 0) co_await saver_.restore_samples();
  if (op_.from.tick > problem_.rounds()) ends_.restore(std::exchange(beat_.final_states, {}));
  if (op_.from.tick < end) co_await first_sweep(op_.from.tick, end);
}

void Passes::start_beat(Forward op) {
  guard_.begin(Pass::forward);
  in_reverse_ = blew_up_ = is_outgrown_ = false;
  op_ = std::move(op);
  ghosts_.set_beat(op_.beat);
  ghosts_.forget_weights();
  fold_weights_.clear();
  saver_.begin_beat(op_);
  ends_.set_beat(op_.beat);
  movie_.begin_beat(op_);
  band_.start(op_.beat, op_.dense, op_.width);
  beat_.checkpoints.assign(op_.shape.slots, {});
  beat_.samples.clear();
  beat_.samples_parity = beat_.tangents_parity = 0;
  beat_.tangents.reset();
  beat_.samples.reserve(model::Readout(problem_, op_.beat, cells_).size());
  snapshots_.hashes() = {};
  cursor_.reset();
  action_.reset();
  midpoints_.reset(false);
  recorded_.clear();
  taped_rounds_ = advanced_rounds_ = 0;
  ghosts_.cache().resume({ghosts_.evaluation(), op_.beat, op_.dense}, op_.from.tick);
  if (!op_.reversed) return;
  stores_in_reverse_ = schedule::work_of(op_.shape, op_.from).advances_again;
  midpoints_.reset(wants_midpoints());
  reserve_tape();
  share_memory();
  cursor_.emplace(op_.shape, op_.from);
}

void Passes::drop_beat() {
  beat_.checkpoints.clear();
  midpoints_.reset(false);
  stepper_.tape().clear();
  if (context_.budget.lent > 0) release_tape();
}

void Passes::reserve_tape() {
  const int rounds = op_.shape.segments.length;
  const schedule::Budget& node = context_.budget;
  if (op_.coarse) {  // The rest is for the coarse blocks themselves.
    context_.tape_pool->set_limit({.bytes = node.bytes / 4 * 3, .is_enforced = op_.may_outgrow});
    stepper_.tape().draw_on(context_.tape_pool);
  } else if (problem_.sleeps) {
    context_.tape_pool->set_limit({.bytes = node.in_beat() + node.savings.pasts,
                                   .is_enforced = node.savings.any(),
                                   .reserved = rounds * node.per_taped_round});
    stepper_.tape().draw_on(context_.tape_pool);
  }
  stepper_.tape().reserve(rounds);
}

/// On one node no thread waits. A plan with room for dense checkpoints is likely to hold twice as
/// many coded ones. One that counts on the band must hold the cache too, which is about as large as
/// its checkpoints and gains more than midpoints do.
bool Passes::wants_midpoints() const {
  constexpr int shortest_segment = 8;
  const int length = op_.shape.segments.length;
  if (!context_.is_spread || op_.coarse || stores_in_reverse_ || length < shortest_segment)
    return false;
  const schedule::Budget& node = context_.budget;
  if (const schedule::Budget planned = node.with_savings(); node.savings.any())
    return planned.beside_tape(length) >= planned.per_slot * 3 * op_.shape.slots;
  return (problem_.sleeps && !op_.dense) ||
         node.beside_tape(length) >= node.per_slot * 2 * op_.shape.slots;
}

/// Each stretch of the cache begins with a copy of the decoders' pasts, which is as large as the
/// messages of 16 rounds. So two short segments share one, and the second decodes the first again.
bool Passes::begins_stretch(int round) const {
  const schedule::Segments& segments = op_.shape.segments;
  const bool shares = context_.budget.savings.any() && segments.length < schedule::fold_rounds;
  return segments.begins_at(round) && (!shares || segments.of(round) % 2 == 0);
}

/// In the first sweep.
bool Passes::is_kept_midpoint(int round) const {
  return midpoints_.are_wanted() && action_.value().kind == Kind::advance &&
         round == op_.shape.segments.midpoint(round);
}

std::uint64_t Passes::stored_bytes() const {
  std::uint64_t stored = 0;
  for (const CodedState& checkpoint : beat_.checkpoints) stored += checkpoint.size();
  return stored;
}

/// A dense plan has set aside the most that the pasts can take.
void Passes::count_memory() {
  const std::uint64_t pasts = context_.budget.savings.any() ? ghosts_.bytes_of_pasts() : 0;
  try {
    stepper_.tape().hold_beside(stored_bytes() + midpoints_.bytes() + ghosts_.cache().bytes() +
                                pasts);
  } catch (const model::Outgrown&) {
    if (!outgrows_later()) throw;
  }
}

/// The tape of the busiest moment then has the room of all later checkpoints.
void Passes::drop_checkpoints_from(int round) {
  for (CodedState& checkpoint : beat_.checkpoints) {
    if (checkpoint.round() >= round) checkpoint = {};
  }
  if (!op_.coarse) count_memory();
}

/// The midpoints, and then the cache, have what the tape and the checkpoints leave. The cache can't
/// give any back in reverse, so it leaves room for those that are stored there.
void Passes::share_memory() {
  if (op_.coarse) return;  // A coarse block caches nothing, and its checkpoints are small.
  if (!in_reverse_) {
    const schedule::Budget& node = context_.budget;
    const schedule::Budget planned = node.with_savings();
    const schedule::Shape& shape = op_.shape;
    const std::uint64_t dense = snapshots_.dense_bytes();
    const auto own_part = [&](std::uint64_t bytes) {
      return static_cast<std::uint64_t>(__uint128_t{bytes} * dense / node.per_slot);
    };
    const std::uint64_t tape = std::max(shape.segments.length * planned.per_taped_round,
                                        context_.tape_pool->most_expected());
    const std::uint64_t room = own_part(planned.bytes - std::min(planned.bytes, tape));
    const int segments = shape.segments.count(0, shape.segments.rounds);
    const int later = op_.from.tick > 0 ? shape.slots : std::max(segments - shape.slots, 1);
    std::uint64_t taken =
        std::min(stored_bytes() + (stores_in_reverse_ ? later : 1) * dense, shape.slots * dense);
    // The plan is for the node's mean block, so what this one saves may be needed by another.
    if (node.savings.any()) taken = std::max(taken, own_part(shape.slots * planned.per_slot));
    if (taken + midpoints_.bytes() > room) midpoints_.reset(false);
    taken += midpoints_.bytes();
    ghosts_.cache().set_room(room - std::min(room, taken));
  }
  count_memory();
}

Routine Passes::load(int round, Bytes& coded) {
  if (in_reverse_) guard_.check();  // A new start would hide a flip in what has been recomputed.
  stepper_.start(op_.beat, beat_.samples);
  if (round == 0) co_return ends_.start_state();
  const auto& saved = op_.from.checkpoints;
  const auto place = std::ranges::lower_bound(saved, round);
  const bool goes_back = round != op_.from.tick && place != saved.begin();
  co_await saver_.restore_state(round, goes_back ? *std::prev(place) : 0, coded);
}

Routine Passes::next_rounds() {
  Bytes loaded;  // The state as it is, if it has just been read.
  while (cursor_ && (action_ = cursor_->next())) {
    const schedule::Action action = *action_;
    if (action.kind == Kind::load) {
      co_await load(action.first, loaded);
    } else if (action.kind == Kind::store) {
      // The one that it replaces may be on its way to the disks, and there is no memory for both.
      CodedState& slot = beat_.checkpoints.at(action.slot);
      if (slot.size() > 0 && saver_.is_writing()) co_await saver_.flush();
      slot = {};
      context_.timed(&Spent::recomputing, [&] {
        slot = {action.first, loaded.empty() ? snapshots_.read_state(action.first) : loaded};
      });
      share_memory();
    } else if (action.kind == Kind::restore) {
      context_.timed(&Spent::recomputing, [&] {
        snapshots_.write_state(action.first, beat_.checkpoints.at(action.slot).checked());
      });
    } else if (action.kind == Kind::restore_midpoint) {
      context_.timed(&Spent::recomputing,
                     [&] { snapshots_.write_state(action.first, midpoints_.take(action.first)); });
    } else {
      co_return;
    }
  }
}

bool Passes::weighs() const {
  return action_.value().kind == Kind::record && !op_.dense &&
         model::may_round_adjoint(problem_, problem_.beats[op_.beat]);
}

halo::Payload Passes::awake_part(model::Vector vector, int round) {
  halo::Payload payload{.tiles = band_.awake_at(steps_of(round).first_step)};
  stepper_.state().append_to(payload, vector);
  return payload;
}

AdjointGrain::RouteOf Passes::owned_route() const {
  return [this](const halo::Array&) -> const halo::Route& { return snapshots_.route(); };
}

Routine Passes::fill_ghosts(Pass pass, int round) {
  const int step = steps_of(round).first_step;
  band_.wake(step);
  band_.observe(step, beat_.samples);
  ghosts_.begin(pass, round);
  co_await ghosts_.finish(pass, pass == Pass::forward && weighs());
  band_.decide(step);
}

Routine Passes::first_sweep(int first, int end) {
  if (!cursor_ && first == op_.from.tick) {
    Bytes loaded;
    co_await load(op_.from.tick, loaded);
    action_ = {Kind::advance, first, problem_.rounds()};
  }
  for (int round = first; round < end; context_.tick = ++round) {
    if (!action_ || action_->first == action_->end) co_await next_rounds();
    if (is_outgrown_ && cursor_) keep_nothing_from(round);
    if (round > op_.from.tick && !is_outgrown_ && saver_.is_due(round)) {
      context_.timed(&Spent::computing, [&] { stepper_.complete_samples(beat_.samples); });
      beat_.samples_parity ^= stepper_.take_completions();
      Saver::Checkpoints checkpoints(1, {round, round});
      if (cursor_) checkpoints = cursor_->saved_at(round);
      co_await movie_.flush();
      co_await saver_.save_forward(std::move(checkpoints));
    }
    if (action_->kind == Kind::record) {
      ghosts_.cache().close();
    } else if (op_.reversed && (round == op_.from.tick || begins_stretch(round))) {
      ghosts_.cache_from_next();
    }
    co_await fill_ghosts(Pass::forward, round);
    const bool has_frames = movie_.aim(round);
    advance_first();
    if (has_frames) co_await movie_.write(round);
  }
  co_await movie_.flush();
  ends_.end_state();
  if (end == problem_.rounds()) band_.finish(beat_.samples);
  // A map of crossings would hide it. A gradient shows it by itself, and a fit then steps back.
  blew_up_ = (!op_.reversed || op_.shown) && !snapshots_.state_is_finite();
  context_.timed(&Spent::computing, [&] { guard_.check(); });
}

/// The stepper asks for a round's slot before it changes anything.
void Passes::advance_first() {
  const int round = action_.value().first;
  try {
    advance(&beat_.samples);
  } catch (const model::Outgrown&) {
    if (!op_.may_outgrow) throw;
    release_tape();
    cursor_.reset();
    action_ = {Kind::advance, round, problem_.rounds()};
    advance(&beat_.samples);
  }
}

void Passes::check_state(int round) {
  try {
    snapshots_.check(round);
  } catch (const halo::Unsound&) {
    guard_.check();  // If it finds the cause, no other machine is to blame.
    throw;
  }
}

void Passes::advance(std::vector<Sample>* samples) {
  const int round = action_.value().first++;
  const model::Round steps = steps_of(round);
  const auto taped = action_->kind == Kind::record ? model::Taped::yes : model::Taped::no;
  if (round % schedule::fold_rounds == 0 && round > 0 && weighs()) {
    context_.timed(&Spent::saving, [&] {
      const halo::Payload state = awake_part(model::Vector::state, round);
      fold_weights_[round] = ghosts_.grain().weigh(state, owned_route());
    });
  }
  context_.timed(samples != nullptr ? &Spent::computing : &Spent::recomputing, [&] {
    const std::size_t sampled = beat_.samples.size();
    step_round(steps, taped, samples);
    beat_.samples_parity ^= parity_from(sampled, beat_.samples);
    beat_.samples_parity ^= stepper_.take_completions();
    const int end = round + 1;
    if (samples != nullptr && is_kept_midpoint(end)) {
      midpoints_.keep(end, snapshots_.read_first_state(end));
      return share_memory();
    }
    if (samples == nullptr) return check_state(end);
    // Segments may move when a recovery plans anew, so the folds have a hash too.
    if (op_.reversed && (end % schedule::fold_rounds == 0 || op_.shape.segments.begins_at(end)))
      snapshots_.note_hash(end);
  });
  taped_rounds_ += taped == model::Taped::yes ? 1 : 0;
  count(samples != nullptr ? Pass::forward : Pass::recomputation, round);
}

void Passes::step_round(model::Round steps, model::Taped taped, std::vector<Sample>* samples) {
  try {
    stepper_.advance(steps, taped, samples);
  } catch (const model::Outgrown&) {
    if (!outgrows_later()) throw;
    stepper_.advance(steps, model::Taped::no, samples);
  }
}

bool Passes::outgrows_later() {
  return is_outgrown_ = !in_reverse_ && !op_.coarse && !op_.dense && op_.phases > 0;
}

void Passes::keep_nothing_from(int round) {
  drop_beat();
  ghosts_.cache().close();
  ghosts_.cache().set_room(0);
  cursor_.reset();
  action_ = {Kind::advance, round, problem_.rounds()};
}

Routine Passes::tangent(Forward op, const InTransit& direction, Values& change) {
  start_beat(std::move(op));
  std::vector<Sample>& changes = beat_.tangents.emplace();
  const int first = op_.from.tick;
  if (first > 0) co_await saver_.restore_samples();
  Bytes loaded;
  co_await load(first, loaded);
  loaded = {};
  stepper_.start_tangent(direction.padded);
  direction.check();
  guard_.begin(Pass::tangent);
  first == 0 ? ends_.start_tangent()
             : snapshots_.write_tangent(first, std::exchange(beat_.saved_tangent, {}));
  for (int round = first; round < problem_.rounds(); context_.tick = ++round) {
    if (round > first && saver_.is_due(round)) {
      Saver::Checkpoints checkpoints(1, {round, round});
      co_await saver_.save_forward(std::move(checkpoints));
    }
    co_await fill_ghosts(Pass::tangent, round);
    context_.timed(&Spent::computing, [&] {
      const std::size_t sampled = changes.size();
      stepper_.advance_tangent(steps_of(round), beat_.samples, changes);
      beat_.samples_parity ^= parity_from(sampled, beat_.samples);
      beat_.tangents_parity ^= parity_from(sampled, changes);
    });
    count(Pass::tangent, round);
  }
  guard_.check();  // The readout follows the samples' indices.
  const model::Readout readout(problem_, op_.beat, cells_);
  change = readout.tangent(beat_.samples, changes);
  ends_.end_tangent(std::span(change).subspan(readout.start(model::Output::states)));
  guard_.check();
  beat_.tangents.reset();
}

}  // namespace adhex::sweep
