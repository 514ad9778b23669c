#include "sweep/ghosts.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace adhex::sweep {
namespace {

using halo::Pass;
using model::Vector;

/// Links that sleep carry an empty message this often, in rounds. A block that ran far ahead of the
/// others would pass the place of a save before it was ordered.
constexpr int pacing_rounds = 4;

auto has_cells(const model::Problem& problem) {
  return [&problem](BlockId block) {
    return std::ranges::binary_search(problem.blocks, block, {}, &model::BlockInfo::id);
  };
}

bool is_field(Pass pass) { return pass == Pass::field || pass == Pass::field_gradient; }

bool follows(const halo::Occasion& last, const halo::Occasion& next, int round_steps) {
  const int step = next.pass == Pass::reverse ? -round_steps : round_steps;
  return next.place > 0 && next.pass == last.pass && next.step == last.step + step;
}

bool holds(std::span<const Rounds> held, int round) {
  const auto next = std::ranges::upper_bound(held, round, {}, &Rounds::end);
  return next != held.end() && next->first <= round;
}

}  // namespace

Ghosts::Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
               const model::EquationInfo& equation, model::Stepper& stepper, Band& band,
               Context& context)
    : problem_(problem),
      equation_(equation),
      stepper_(stepper),
      band_(band),
      context_(context),
      of_stepper_(
          problem.partition(), block, cells, cells.depth() - equation.radius,
          [&](Index cell) { return stepper.offset(cell); }, has_cells(problem),
          first_id(problem, context.team.number), problem.sleeps),
      of_vectors_(
          problem.partition(), block, cells, 0,
          [&](Index cell) { return cells.padded_index(cell); }, has_cells(problem),
          first_id(problem, context.team.number)) {}

void Ghosts::reset() {
  fresh_.clear();
  lanes_ = {};
  context_.places = {};
  opens_stretch_ = false;
  evaluation_ = beat_ = 0;
  ledger_ = {};
}

halo::Ledger& Ghosts::ledger_for(Pass pass) {
  return pass == Pass::recomputation ? uncounted_ : ledger_;
}

bool Ghosts::carries_signals(const halo::Occasion& occasion) const {
  const bool first_sweep = occasion.pass == Pass::forward || occasion.pass == Pass::tangent;
  return first_sweep && band_.changes_at(occasion.step);
}

void Ghosts::begin(Pass pass, int round) {
  const int step = round * problem_.round_steps;
  halo::Payload payload{.tiles = band_.awake_at(step)};
  const auto add = [&](Vector vector) {
    for (int field = 0; field < std::ssize(equation_.states); ++field) {
      payload.arrays.push_back({stepper_.values(vector, field), equation_.states[field].coupled});
    }
  };
  add(pass == Pass::reverse ? Vector::adjoint : Vector::state);
  if (pass == Pass::tangent) add(Vector::tangent);
  begin(of_stepper_, {.pass = pass, .step = step}, std::move(payload));
}

Routine Ghosts::fill(std::string_view name, Values& padded) {
  return transfer_field(Pass::field, name, padded);
}

Routine Ghosts::scatter_add(std::string_view name, Values& padded) {
  return transfer_field(Pass::field_gradient, name, padded);
}

Routine Ghosts::transfer_field(Pass pass, std::string_view name, Values& padded) {
  const auto field = static_cast<std::uint32_t>(checksum(name).low);
  begin(of_vectors_, {.pass = pass, .field = field}, {{{padded.data()}}});
  return finish(pass);
}

Ghosts::Lane& Ghosts::open_lane(halo::Occasion occasion) {
  Lane& lane = lanes_[halo::lane_of(occasion.pass)];
  ADHEX_CHECK(lane.exchange == nullptr);
  occasion.place = context_.places[halo::lane_of(occasion.pass)]++;
  occasion.evaluation = evaluation_;
  occasion.beat = beat_;
  if (!follows(lane.transfer.occasion, occasion, problem_.round_steps)) {
    lane.out.assign(of_stepper_.links(), {});
    lane.in.assign(of_stepper_.links(), {});
  }
  lane.transfer.occasion = occasion;
  lane.transfer.out.clear();
  lane.transfer.expected.clear();
  fresh_.push_back(&lane.transfer);
  return lane;
}

void Ghosts::begin(const halo::Exchange& exchange, halo::Occasion occasion, halo::Payload payload) {
  Lane& lane = open_lane(occasion);
  lane.exchange = &exchange;
  lane.payload = std::move(payload);
  context_.timed(&Spent::packing, [&] { send(lane); });
}

Ghosts::Duty Ghosts::duty_of(std::size_t link, const Lane& lane) const {
  const halo::Occasion& occasion = lane.transfer.occasion;
  const int round = occasion.step / problem_.round_steps;
  const bool paces = occasion.pass == Pass::reverse && round % pacing_rounds == 0;
  if (lane.payload.tiles.mask != nullptr && !carries_signals(occasion) && !paces &&
      lane.exchange->is_asleep(link, lane.payload.tiles)) {
    return {};
  }
  if (occasion.pass != Pass::recomputation) return {.talks = true, .sends_values = true};
  const bool here = holds(cached_[link].here, round);
  const bool there = holds(cached_[link].there, round);
  return {.talks = !(here && there), .sends_values = !there, .replays = here};
}

void Ghosts::send(Lane& lane) {
  const halo::Exchange& exchange = *lane.exchange;
  const halo::Occasion& occasion = lane.transfer.occasion;
  lane.duties.clear();
  sending_.clear();
  for (std::size_t link = 0; link < exchange.links(); ++link) {
    const Duty duty = lane.duties.emplace_back(duty_of(link, lane));
    if (duty.talks) lane.transfer.expected.push_back(exchange.name_from(link, occasion));
    if (duty.sends_values) sending_.push_back(link);
  }
  std::function<Bytes(const Box&)> signals;
  if (carries_signals(occasion)) signals = std::bind_front(&Band::signals, &band_, occasion.step);
  std::vector<halo::Message>& out = lane.transfer.out;
  exchange.send(occasion, sending_, lane.payload, ledger_for(occasion.pass), out, signals);
  if (is_field(occasion.pass)) return;
  for (std::size_t link = 0, next = 0; link < exchange.links(); ++link) {
    const Duty duty = lane.duties[link];
    if (duty.talks && !duty.sends_values) out.push_back({exchange.name_to(link, occasion)});
    halo::Message* message = duty.sends_values ? &out[next++] : nullptr;
    if (message == nullptr || message->values.empty()) {
      lane.out[link].restart();
    } else if (context_.is_remote(message->name.target)) {
      lane.out[link].encode(*message, exchange.outgoing(link, occasion.pass, lane.payload));
    }
  }
}

void Ghosts::open_stretch(const Lane& lane) {
  cache_.open(lane.transfer.occasion.step / problem_.round_steps);
  for (std::size_t link = 0; link < of_stepper_.links(); ++link) {
    if (context_.is_remote(of_stepper_.neighbour(link))) cache_.follow(link, lane.in[link]);
  }
}

void Ghosts::take(Lane& lane, std::size_t link, halo::Message& message) {
  const halo::Occasion& occasion = lane.transfer.occasion;
  if (message.coded && !is_field(occasion.pass)) {
    const auto parts = lane.exchange->incoming(link, occasion.pass, lane.payload);
    if (occasion.pass == Pass::forward) cache_.keep(link, message, parts);
    lane.in[link].decode(message, parts);
  } else if (!is_field(occasion.pass)) {
    lane.in[link].restart();
  }
  lane.exchange->receive(occasion, link, message, lane.payload, ledger_for(occasion.pass));
}

/// The message is checked as it was when it first came.
void Ghosts::replay(const Lane& lane, std::size_t link) {
  halo::Occasion occasion = lane.transfer.occasion;
  const auto message = cache_.replay(link, occasion.step / problem_.round_steps);
  if (!message) {
    if (of_stepper_.incoming(link, Pass::forward, lane.payload).empty()) return;
    throw halo::Unsound(fmt::format("at step {}, cached ghosts are missing", occasion.step));
  }
  occasion.pass = Pass::forward;
  occasion.place = message->name.occasion.place;
  of_stepper_.receive(occasion, link, *message, lane.payload, uncounted_);
}

/// The signals come first, since they say which of the ghosts are awake.
void Ghosts::receive(Lane& lane) {
  const halo::Occasion& occasion = lane.transfer.occasion;
  std::vector<halo::Message>& messages = lane.transfer.in;
  for (std::size_t link = 0; link < messages.size() && carries_signals(occasion); ++link)
    band_.take(occasion.step, lane.exchange->ghost_tiles(link), messages[link].signals);
  if (occasion.pass == Pass::forward && std::exchange(opens_stretch_, false)) open_stretch(lane);
  for (std::size_t link = 0, next = 0; link < lane.duties.size(); ++link) {
    const Duty duty = lane.duties[link];
    if (duty.replays) replay(lane, link);
    if (duty.talks && !duty.replays) {
      take(lane, link, messages[next]);
    } else {
      lane.in.at(link).restart();
    }
    next += duty.talks ? 1 : 0;
  }
  if (occasion.pass == Pass::forward) cache_.end_round();
  messages.clear();
}

Routine Ghosts::finish(Pass pass) {
  Await await{std::exchange(fresh_, {}), halo::lane_of(pass)};
  Lane& lane = lanes_[await.lane];
  if (lane.exchange != nullptr || !await.fresh.empty()) co_await context_.port.ask(&await);
  if (lane.exchange == nullptr) co_return;
  context_.timed(&Spent::packing, [&] { receive(lane); });
  lane.exchange = nullptr;
}

std::uint64_t Ghosts::hash_of_sleep(std::size_t link) const {
  std::uint64_t hash = 0;
  for (int step = 0; step < problem_.steps && band_.changes_at(step); step += band::period_steps)
    hash += of_stepper_.is_asleep(link, band_.awake_at(step)) ? mix(step + 1) : 0;
  return hash;
}

/// The two ends also compare when the link sleeps, since one would wait for ever if they differed.
Routine Ghosts::tell_cached_rounds() {
  cache_.close();
  cached_.assign(of_stepper_.links(), {});
  Transfer& transfer = open_lane({.pass = Pass::cached_rounds}).transfer;
  for (std::size_t link = 0; link < cached_.size(); ++link) {
    cached_[link].here = cache_.held(link);
    transfer.out.push_back({.name = of_stepper_.name_to(link, transfer.occasion),
                            .signals = Bytes::adopt(cached_[link].here)});
    halo::Message& message = transfer.out.back();
    message.mask_hash = hash_of_sleep(link) + checksum(message.signals.view()).low;
    transfer.expected.push_back(of_stepper_.name_from(link, transfer.occasion));
  }
  co_await finish(Pass::cached_rounds);
  for (std::size_t link = 0; link < cached_.size(); ++link) {
    const halo::Message& message = transfer.in[link];
    if (message.name != transfer.expected[link] ||
        message.mask_hash != hash_of_sleep(link) + checksum(message.signals.view()).low) {
      throw halo::Unsound(fmt::format("blocks {} and {} disagree on when their link sleeps",
                                      transfer.expected[link].source,
                                      transfer.expected[link].target));
    }
    cached_[link].there = message.signals.to_vector<Rounds>();
  }
  transfer.in.clear();
}

}  // namespace adhex::sweep
