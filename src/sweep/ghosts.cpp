#include "sweep/ghosts.hpp"

#include <algorithm>

#include "base/hash.hpp"

namespace adhex::sweep {
namespace {

using halo::Pass;
using model::Vector;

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

void Ghosts::begin(const halo::Exchange& exchange, halo::Occasion occasion, halo::Payload payload) {
  Lane& lane = lanes_[halo::lane_of(occasion.pass)];
  ADHEX_CHECK(lane.exchange == nullptr);
  lane.exchange = &exchange;
  lane.payload = std::move(payload);
  occasion.place = lane.places++;
  occasion.evaluation = evaluation_;
  occasion.beat = beat_;
  if (!follows(lane.transfer.occasion, occasion, problem_.round_steps)) lane.streams.restart();
  context_.timed(&Spent::packing, [&] {
    std::function<Bytes(const Box&)> signals;
    if (carries_signals(occasion)) signals = std::bind_front(&Band::signals, &band_, occasion.step);
    lane.transfer.occasion = occasion;
    exchange.send(occasion, lane.payload, ledger_for(occasion.pass), lane.transfer.out, signals);
    exchange.expect(occasion, lane.transfer.expected);
    for (std::size_t link = 0; link < lane.transfer.out.size(); ++link) {
      halo::Message& message = lane.transfer.out[link];
      if (is_field(occasion.pass) || !context_.is_remote(message.name.target)) continue;
      lane.streams.encode(message, exchange.outgoing(link, occasion.pass, lane.payload));
    }
  });
  fresh_.push_back(&lane.transfer);
}

/// The signals come first, since they say which of the ghosts are awake.
void Ghosts::receive(Lane& lane, const halo::Exchange& exchange) {
  const halo::Occasion& occasion = lane.transfer.occasion;
  std::vector<halo::Message>& messages = lane.transfer.in;
  for (std::size_t link = 0; link < messages.size(); ++link) {
    halo::Message& message = messages[link];
    if (carries_signals(occasion))
      band_.take(occasion.step, exchange.ghost_tiles(link), message.signals);
    if (message.coded)
      lane.streams.decode(message, exchange.incoming(link, occasion.pass, lane.payload));
  }
  exchange.receive(occasion, messages, lane.payload, ledger_for(occasion.pass));
  messages.clear();
}

Routine Ghosts::finish(Pass pass) {
  Await await{std::exchange(fresh_, {}), halo::lane_of(pass)};
  Lane& lane = lanes_[await.lane];
  if (lane.exchange != nullptr || !await.fresh.empty()) co_await context_.port.ask(&await);
  if (lane.exchange == nullptr) co_return;
  const halo::Exchange& exchange = *std::exchange(lane.exchange, nullptr);
  context_.timed(&Spent::packing, [&] { receive(lane, exchange); });
}

}  // namespace adhex::sweep
