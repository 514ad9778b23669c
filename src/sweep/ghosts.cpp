#include "sweep/ghosts.hpp"

#include <algorithm>
#include <set>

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

/// Moves the logged values into one buffer of just their size. A predictor leaves room for the
/// worst case, and plain values share their buffer with the companions'.
void compact(Trade& trade) {
  std::size_t total = 0;
  for (const halo::Parcel& parcel : trade.out) {
    total += trade.is_companion(parcel.name.target) ? 0 : parcel.values.size();
  }
  const auto [buffer, first] = Bytes::allocate<char>(total);
  std::size_t used = 0;
  for (halo::Parcel& parcel : trade.out) {
    if (trade.is_companion(parcel.name.target)) continue;
    std::ranges::copy(parcel.values.view(), first + used);
    parcel.values = buffer.slice(used, parcel.values.size());
    used += parcel.values.size();
  }
}

}  // namespace

Ghosts::Ghosts(const model::Problem& problem, BlockId block, const Cells& cells,
               const model::EquationInfo& equation, model::Stepper& stepper, Desk& desk)
    : problem_(problem),
      equation_(equation),
      stepper_(stepper),
      desk_(desk),
      of_stepper_(
          problem.partition(), block, cells, cells.depth() - equation.radius,
          [&](Index cell) { return stepper.offset(cell); }, has_cells(problem),
          first_id(problem, desk.team.number)),
      of_vectors_(
          problem.partition(), block, cells, 0,
          [&](Index cell) { return cells.padded_index(cell); }, has_cells(problem),
          first_id(problem, desk.team.number)) {}

void Ghosts::reset() {
  std::erase_if(fresh_, [](const Trade* trade) { return !trade->occasion.logged; });
  std::fill_n(lanes_.begin(), halo::first_logged_lane, Lane());
  evaluation_ = beat_ = 0;
  ledger_ = {};
}

void Ghosts::start_log(std::uint64_t first_place, bool recomputed) {
  stop_log();
  std::set<BlockId> companions;
  for (const halo::Name& link : of_stepper_.expected({})) {
    if (desk_.starts_alongside(link.source)) companions.insert(link.source);
  }
  log_ = {first_place,
          recomputed,
          std::vector<bool>(problem_.rounds()),
          {companions.begin(), companions.end()}};
}

void Ghosts::stop_log() {
  std::erase_if(fresh_, [](const Trade* trade) { return trade->occasion.logged; });
  std::fill(lanes_.begin() + halo::first_logged_lane, lanes_.end(), Lane());
  log_.reset();
}

halo::Ledger& Ghosts::ledger_for(Pass pass) {
  return pass == Pass::recomputation ? uncounted_ : ledger_;
}

std::size_t Ghosts::lane_of(Pass pass) const {
  return halo::lane_of(pass, log_ && !is_field(pass));
}

/// Without a log, a chapter lasts for as long as the rounds follow each other.
Trade Ghosts::next_trade(Pass pass, int round) {
  const bool back = pass == Pass::reverse;
  Trade trade{{.pass = pass, .step = round * problem_.round_steps, .logged = log_.has_value()}};
  if (!log_) {
    const Trade& last = lanes_[lane_of(pass)].trade;
    const int last_step = (back ? round + 1 : round - 1) * problem_.round_steps;
    const bool follows = last.occasion.pass == pass && last.occasion.step == last_step;
    trade.age = follows && !last.expected.empty() ? last.age + 1 : 0;
    return trade;
  }
  const int rounds = problem_.rounds();
  trade.occasion.pass = back ? Pass::reverse : Pass::forward;
  trade.occasion.place = log_->first_place + (back ? 2 * rounds - round : round);
  trade.age = (back ? rounds - 1 - round : round) % halo::chapter_rounds;
  trade.companions = log_->companions;
  trade.needed_again = log_->recomputed && !back;
  return trade;
}

void Ghosts::begin(Pass pass, int round) {
  std::vector<halo::Strand> strands;
  const auto add = [&](Vector vector) {
    for (int field = 0; field < std::ssize(equation_.states); ++field) {
      strands.push_back({stepper_.values(vector, field), equation_.states[field].coupled});
    }
  };
  add(pass == Pass::reverse ? Vector::adjoint : Vector::state);
  if (pass == Pass::tangent) add(Vector::tangent);
  const bool logs_fill = log_ && pass != Pass::reverse;
  begin(pass, of_stepper_, next_trade(pass, round), std::move(strands),
        logs_fill && log_->sent[round]);
  if (logs_fill) log_->sent[round] = true;
}

Routine Ghosts::fill(std::string_view name, Values& padded) {
  return trade_field(Pass::field, name, padded);
}

Routine Ghosts::scatter_add(std::string_view name, Values& padded) {
  return trade_field(Pass::field_gradient, name, padded);
}

Routine Ghosts::trade_field(Pass pass, std::string_view name, Values& padded) {
  const auto field = static_cast<std::uint32_t>(checksum(name).low);
  begin(pass, of_vectors_, {{.pass = pass, .field = field}}, {{padded.data()}});
  return finish(pass);
}

void Ghosts::begin(Pass pass, const halo::Exchange& exchange, Trade trade,
                   std::vector<halo::Strand> strands, bool sent_before) {
  Lane& lane = lanes_[lane_of(pass)];
  ADHEX_CHECK(lane.exchange == nullptr);
  lane.exchange = &exchange;
  lane.strands = std::move(strands);
  lane.trade = std::move(trade);
  halo::Occasion& occasion = lane.trade.occasion;
  if (!occasion.logged) occasion.place = lane.places++;
  occasion.evaluation = evaluation_;
  occasion.beat = beat_;
  desk_.timed(&Spent::packing, [&] {
    lane.trade.expected = exchange.expected(occasion);
    lane.trade.out = exchange.send(occasion, lane.strands, ledger_for(pass), [&](BlockId block) {
      return !sent_before || lane.trade.is_companion(block);
    });
    encode(lane);
  });
  fresh_.push_back(&lane.trade);
}

bool Ghosts::is_coded(const Trade& trade, BlockId neighbour) const {
  if (trade.occasion.logged) return !trade.is_companion(neighbour);
  return !is_field(trade.occasion.pass) && desk_.is_remote(neighbour);
}

void Ghosts::encode(Lane& lane) {
  Trade& trade = lane.trade;
  for (halo::Parcel& parcel : trade.out) {
    if (is_coded(trade, parcel.name.target)) lane.streams.encode(parcel, trade.age);
  }
  if (!trade.occasion.logged) return;
  compact(trade);
  for (std::size_t link = 0; link < trade.expected.size(); ++link) {
    const halo::Name& name = trade.expected[link];
    if (is_coded(trade, name.source) && !lane.streams.can_decode(name, trade.age))
      trade.earlier[link] = {};
  }
}

void Ghosts::decode(Lane& lane, const halo::Exchange& exchange) {
  Trade& trade = lane.trade;
  for (std::size_t link = 0; link < trade.in.size(); ++link) {
    if (!is_coded(trade, trade.expected[link].source)) continue;
    const std::size_t count = exchange.incoming(link, trade.occasion.pass, lane.strands);
    if (auto earlier = trade.earlier.extract(link)) {
      int age = 0;
      for (halo::Parcel& parcel : earlier.mapped()) lane.streams.decode(parcel, age++, count);
    }
    lane.streams.decode(trade.in[link], trade.age, count);
  }
}

Routine Ghosts::finish(Pass pass) {
  Swap swap{std::exchange(fresh_, {}), lane_of(pass)};
  Lane& lane = lanes_[swap.lane];
  if (lane.exchange != nullptr || !swap.fresh.empty()) co_await desk_.port.ask(&swap);
  if (lane.exchange == nullptr) co_return;
  const halo::Exchange& exchange = *std::exchange(lane.exchange, nullptr);
  desk_.timed(&Spent::packing, [&] {
    decode(lane, exchange);
    exchange.receive(lane.trade.occasion, std::exchange(lane.trade.in, {}), lane.strands,
                     ledger_for(pass));
  });
}

}  // namespace adhex::sweep
