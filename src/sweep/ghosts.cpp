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
               const model::EquationInfo& equation, model::Stepper& stepper, Context& context)
    : problem_(problem),
      equation_(equation),
      stepper_(stepper),
      context_(context),
      of_stepper_(
          problem.partition(), block, cells, cells.depth() - equation.radius,
          [&](Index cell) { return stepper.offset(cell); }, has_cells(problem),
          first_id(problem, context.team.number)),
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

void Ghosts::begin(Pass pass, int round) {
  std::vector<halo::Array> arrays;
  const auto add = [&](Vector vector) {
    for (int field = 0; field < std::ssize(equation_.states); ++field) {
      arrays.push_back({stepper_.values(vector, field), equation_.states[field].coupled});
    }
  };
  add(pass == Pass::reverse ? Vector::adjoint : Vector::state);
  if (pass == Pass::tangent) add(Vector::tangent);
  begin(of_stepper_, {.pass = pass, .step = round * problem_.round_steps}, std::move(arrays));
}

Routine Ghosts::fill(std::string_view name, Values& padded) {
  return transfer_field(Pass::field, name, padded);
}

Routine Ghosts::scatter_add(std::string_view name, Values& padded) {
  return transfer_field(Pass::field_gradient, name, padded);
}

Routine Ghosts::transfer_field(Pass pass, std::string_view name, Values& padded) {
  const auto field = static_cast<std::uint32_t>(checksum(name).low);
  begin(of_vectors_, {.pass = pass, .field = field}, {{padded.data()}});
  return finish(pass);
}

void Ghosts::begin(const halo::Exchange& exchange, halo::Occasion occasion,
                   std::vector<halo::Array> arrays) {
  Lane& lane = lanes_[halo::lane_of(occasion.pass)];
  ADHEX_CHECK(lane.exchange == nullptr);
  lane.exchange = &exchange;
  lane.arrays = std::move(arrays);
  occasion.place = lane.places++;
  occasion.evaluation = evaluation_;
  occasion.beat = beat_;
  if (!follows(lane.transfer.occasion, occasion, problem_.round_steps)) lane.streams.restart();
  context_.timed(&Spent::packing, [&] {
    lane.transfer = {occasion, exchange.send(occasion, lane.arrays, ledger_for(occasion.pass)),
                     exchange.expected(occasion)};
    for (halo::Message& message : lane.transfer.out) {
      if (!is_field(occasion.pass) && context_.is_remote(message.name.target)) {
        lane.streams.encode(message);
      }
    }
  });
  fresh_.push_back(&lane.transfer);
}

Routine Ghosts::finish(Pass pass) {
  Await await{std::exchange(fresh_, {}), halo::lane_of(pass)};
  Lane& lane = lanes_[await.lane];
  if (lane.exchange != nullptr || !await.fresh.empty()) co_await context_.port.ask(&await);
  if (lane.exchange == nullptr) co_return;
  const halo::Exchange& exchange = *std::exchange(lane.exchange, nullptr);
  context_.timed(&Spent::packing, [&] {
    for (std::size_t link = 0; link < lane.transfer.in.size(); ++link) {
      halo::Message& message = lane.transfer.in[link];
      if (message.coded) lane.streams.decode(message, exchange.incoming(link, pass, lane.arrays));
    }
    exchange.receive(lane.transfer.occasion, std::exchange(lane.transfer.in, {}), lane.arrays,
                     ledger_for(pass));
  });
}

}  // namespace adhex::sweep
