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

}  // namespace

Ghosts::Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
               const model::EquationInfo& equation, model::Stepper& stepper, Desk& desk)
    : equation_(equation),
      stepper_(stepper),
      desk_(desk),
      of_stepper_(
          problem.partition(), block, cells, cells.depth() - equation.radius,
          [&](Index cell) { return stepper.offset(cell); }, has_cells(problem)),
      of_vectors_(
          problem.partition(), block, cells, 0,
          [&](Index cell) { return cells.padded_index(cell); }, has_cells(problem)),
      round_steps_(problem.round_steps),
      streams_(round_steps_) {}

void Ghosts::reset() {
  streams_ = halo::Streams(round_steps_);
  occasion_ = {};
  ledger_ = {};
}

halo::Occasion Ghosts::next(Pass pass, int step, std::uint32_t field) {
  return {occasion_.place++, occasion_.evaluation, occasion_.beat, pass, step, field};
}

Routine Ghosts::exchange(Pass pass, int step) {
  std::vector<halo::Strand> strands;
  const auto add = [&](Vector vector) {
    for (int field = 0; field < std::ssize(equation_.states); ++field) {
      strands.push_back({stepper_.values(vector, field), equation_.states[field].coupled});
    }
  };
  add(pass == Pass::reverse ? Vector::adjoint : Vector::state);
  if (pass == Pass::tangent) add(Vector::tangent);
  return trade(of_stepper_, next(pass, step, 0), std::move(strands));
}

Routine Ghosts::fill(std::string_view name, Values& padded) {
  return trade_field(Pass::field, name, padded);
}

Routine Ghosts::scatter_add(std::string_view name, Values& padded) {
  return trade_field(Pass::field_gradient, name, padded);
}

Routine Ghosts::trade_field(Pass pass, std::string_view name, Values& padded) {
  const auto field = static_cast<std::uint32_t>(checksum(name).low);
  return trade(of_vectors_, next(pass, 0, field), {{padded.data()}});
}

Routine Ghosts::trade(const halo::Exchange& exchange, halo::Occasion occasion,
                      std::vector<halo::Strand> strands) {
  halo::Ledger uncounted;
  halo::Ledger& ledger = occasion.pass == Pass::recomputation ? uncounted : ledger_;
  Trade trade{.occasion = occasion, .expected = exchange.expected(occasion)};
  desk_.timed(&Spent::packing, [&] {
    trade.out = exchange.send(occasion, strands, ledger);
    streams_.begin(occasion);
    for (halo::Parcel& parcel : trade.out) {
      if (desk_.is_remote(parcel.name.target)) streams_.encode(parcel);
    }
  });
  co_await desk_.port.ask(&trade);
  desk_.timed(&Spent::packing, [&] {
    for (std::size_t link = 0; link < trade.in.size(); ++link) {
      if (!desk_.is_remote(trade.expected[link].source)) continue;
      streams_.decode(trade.in[link], exchange.incoming(link, occasion.pass, strands));
    }
    exchange.receive(occasion, trade.in, strands, ledger);
  });
}

}  // namespace adhex::sweep
