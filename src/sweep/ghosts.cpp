#include "sweep/ghosts.hpp"

#include <algorithm>
#include <mutex>

#include "base/hash.hpp"
#include "base/pipeline.hpp"
#include "base/planted.hpp"
#include "model/grain.hpp"
#include "sweep/in_transit.hpp"

namespace adhex::sweep {
namespace {

using halo::Pass;
using model::Vector;

/// Links that sleep carry an empty message this often, in rounds. A block that ran far ahead of the
/// others would pass the place of a save before it was ordered.
constexpr int pacing_rounds = 4;

/// A link with so many cells is worth another thread.
constexpr std::size_t large_link = 8192;

halo::Exchange::Address address_of(const model::Problem& problem, int team, const Hosts& hosts) {
  return [&problem, team, &hosts](BlockId block) -> std::optional<BlockId> {
    if (!std::ranges::binary_search(problem.blocks, block, {}, &model::BlockInfo::id)) return {};
    return hosts.empty() ? first_id(problem, team) + block : hosts.at(block);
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
               const model::EquationInfo& equation, model::BlockState& state, Band& band,
               Context& context, const Hosts& hosts)
    : problem_(problem),
      state_(state),
      band_(band),
      context_(context),
      coarse_(!hosts.empty()),
      of_stepper_(problem.partition(), block, cells, cells.depth() - equation.radius,
                  state.layout(), address_of(problem, context.team.number, hosts), problem.sleeps),
      of_vectors_(
          problem.partition(), block, cells, 1,
          [&](Index cell) { return cells.padded_index(cell); },
          address_of(problem, context.team.number, hosts)),
      grain_(problem) {}

std::set<BlockId> Ghosts::neighbours() const {
  std::set<BlockId> blocks;
  for (std::size_t link = 0; link < of_stepper_.links(); ++link)
    blocks.insert(of_stepper_.neighbour(link));
  return blocks;
}

std::vector<const halo::Route*> Ghosts::routes() const {
  std::vector<const halo::Route*> routes = of_stepper_.routes();
  std::ranges::copy(of_vectors_.routes(), std::back_inserter(routes));
  return routes;
}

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
  state_.append_to(payload, pass == Pass::reverse ? Vector::adjoint : Vector::state);
  if (pass == Pass::tangent) state_.append_to(payload, Vector::tangent);
  begin(of_stepper_, {.pass = pass, .step = step}, std::move(payload));
}

Routine Ghosts::fill(std::string_view name, Values& padded, Parity* parity) {
  return transfer_field(Pass::field, name, padded, parity);
}

Routine Ghosts::fill_nearest(std::string_view name, Values& padded, Parity& parity) {
  return transfer_field(Pass::field, name, padded, &parity, false);
}

Routine Ghosts::scatter_add(std::string_view name, Values& padded, Parity* parity, double* errors) {
  return transfer_field(Pass::field_gradient, name, padded, parity, true, errors);
}

Routine Ghosts::transfer_field(Pass pass, std::string_view name, Values& padded, Parity* parity,
                               bool deep, double* errors) {
  const auto field = static_cast<std::uint32_t>(checksum(name).low);
  Parity own = parity == nullptr ? parity_of_values(padded) : 0;
  const halo::Field values(padded.data(), errors, parity == nullptr ? &own : parity);
  begin(of_vectors_, {.pass = pass, .field = field}, {{{values, deep}}});
  plant_flip("flip-in-a-padded-vector", padded);
  co_await finish(pass);
  if (parity == nullptr) model::check_parity("padded vectors", own ^ parity_of_values(padded));
}

Ghosts::Lane& Ghosts::open_lane(halo::Occasion occasion) {
  occasion.coarse = coarse_;
  Lane& lane = lanes_[occasion.lane()];
  ADHEX_CHECK(lane.exchange == nullptr);
  occasion.place = context_.places[occasion.lane()]++;
  plant_flip_at("flip-in-a-count-of-exchanges", &context_.places[occasion.lane()]);
  // The neighbours would wait for ever for the right place. A new coarse block has no last one.
  const std::uint64_t last = lane.transfer.occasion.place;
  if (last > 0 && occasion.place != last + 1) model::throw_corrupted("count of exchanges");
  occasion.evaluation = evaluation_;
  occasion.beat = beat_;
  if (!follows(lane.transfer.occasion, occasion, problem_.round_steps)) {
    for (std::vector<halo::Stream>* streams : {&lane.out, &lane.in}) {
      streams->clear();
      streams->resize(of_stepper_.links());
    }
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
  model::check_parity("cached rounds", cached_[link].parity ^ cached_[link].actual_parity());
  const bool here = holds(cached_[link].here, round);
  const bool there = holds(cached_[link].there, round);
  return {.talks = !(here && there), .sends_values = !there, .replays = here};
}

/// Each large link is a stage, the largest first, and all others are one more.
template <class Work>
void Ghosts::share_out(const Lane& lane, const Work& work) {
  halo::Ledger& ledger = ledger_for(lane.transfer.occasion.pass);
  const auto cells = [&](std::size_t link) { return lane.exchange->cells(link); };
  const auto large = static_cast<int>(std::ranges::count_if(links_, [&](std::size_t link) {
    return cells(link) >= large_link && !lane.exchange->is_asleep(link, lane.payload.tiles);
  }));
  if (large == 0) return work(links_, ledger);
  std::ranges::sort(links_, std::greater(), [&](std::size_t link) {
    return std::pair(!lane.exchange->is_asleep(link, lane.payload.tiles) ? cells(link) : 0, link);
  });
  std::vector<halo::Ledger> ledgers(large + 1);
  Pipeline::run(large + 1, [&](Pipeline& /*pipeline*/, int stage) {
    work(std::span(links_).subspan(stage, stage < large ? 1 : std::dynamic_extent), ledgers[stage]);
  });
  for (const halo::Ledger& part : ledgers) ledger.add(part);
}

AdjointGrain::RouteOf Ghosts::ghost_routes(std::size_t link) const {
  return [this, link](const halo::Array& array) -> const halo::Route& {
    return of_stepper_.ghost_route(link, array);
  };
}

/// Whether this exchange's values and the earlier ones of its streams lie on lattices.
bool Ghosts::is_rounded(const Lane& lane) const {
  const halo::Occasion& occasion = lane.transfer.occasion;
  if (lane.payload.tiles.mask == nullptr || occasion.pass == Pass::tangent) return false;
  if (occasion.pass == Pass::reverse) return grain_.rounds() && weights_.contains(occasion.step);
  return model::rounds_voltage_after(problem_.round_steps - 1);
}

void Ghosts::pack(Lane& lane, std::span<const std::size_t> links, halo::Ledger& ledger,
                  std::vector<halo::Message>& messages) {
  const halo::Occasion& occasion = lane.transfer.occasion;
  std::function<Bytes(const Box&)> signals;
  if (carries_signals(occasion)) signals = std::bind_front(&Band::signals, &band_, occasion.step);
  const bool rounded = is_rounded(lane);
  const bool rounds_now = rounded && occasion.pass == Pass::reverse;
  const auto* weights = rounds_now ? weights_.at(occasion.step).data() : nullptr;
  const auto sending = [&](std::size_t link) {
    halo::Sending how{.on_lattices = rounded};
    if (!is_field(occasion.pass) && context_.is_remote(lane.exchange->neighbour(link)))
      how.stream = &lane.out[link];
    if (rounds_now) grain_.round_in(how, weights[link]);
    return how;
  };
  lane.exchange->send(occasion, links, lane.payload, ledger, messages, signals, std::cref(sending));
  if (!rounds_now) return;
  for (const std::size_t link : links) AdjointGrain::check(weights[link]);
}

void Ghosts::send(Lane& lane) {
  const halo::Exchange& exchange = *lane.exchange;
  Transfer& transfer = lane.transfer;
  lane.payload.tiles.find_bounds();
  lane.duties.clear();
  links_.clear();
  for (std::size_t link = 0; link < exchange.links(); ++link) {
    Duty& duty = lane.duties.emplace_back(duty_of(link, lane));
    duty.place = transfer.expected.size();
    if (duty.talks) transfer.expected.push_back(exchange.name_from(link, transfer.occasion));
    duty.sends_values ? links_.push_back(link) : lane.out.at(link).restart();
  }
  std::mutex mutex;
  share_out(lane, [&](std::span<const std::size_t> links, halo::Ledger& ledger) {
    if (links.size() == links_.size()) {
      if (!links.empty()) pack(lane, links, ledger, transfer.out);
      return;
    }
    std::vector<halo::Message> messages;
    pack(lane, links, ledger, messages);
    const std::lock_guard lock(mutex);
    std::ranges::move(messages, std::back_inserter(transfer.out));
  });
  if (transfer.occasion.pass == Pass::reverse) weights_.erase(transfer.occasion.step);
  for (std::size_t link = 0; link < exchange.links(); ++link) {
    if (lane.duties[link].talks && !lane.duties[link].sends_values)
      transfer.out.push_back({exchange.name_to(link, transfer.occasion)});
  }
}

void Ghosts::decode(Lane& lane, std::size_t link) {
  halo::Message& message = lane.transfer.in[lane.duties[link].place];
  if (message.coded)
    lane.in[link].decode(message,
                         lane.exchange->incoming(link, lane.transfer.occasion.pass, lane.payload));
}

/// The message's memory is free for the next link's, while the processor's cache has it.
void Ghosts::apply(Lane& lane, std::size_t link, halo::Ledger& ledger, Values* departures) {
  halo::Message& message = lane.transfer.in[lane.duties[link].place];
  lane.exchange->receive(lane.transfer.occasion, link, message, lane.payload, ledger,
                         {&lane.in[link], departures});
  message.values = {};
}

void Ghosts::fill_ghosts(Lane& lane, bool weighs) {
  std::vector<AdjointGrain::Weights> weights(weighs ? lane.duties.size() : 0);
  share_out(lane, [&](std::span<const std::size_t> links, halo::Ledger& ledger) {
    thread_local Values of_link;
    Values* const departures = weighs ? &of_link : nullptr;
    for (const std::size_t link : links) {
      of_link.clear();
      lane.duties[link].replays ? replay(lane, link, ledger, departures)
                                : apply(lane, link, ledger, departures);
      if (weighs) weights[link] = grain_.weigh(lane.payload, ghost_routes(link), departures);
    }
  });
  if (weighs) weights_[lane.transfer.occasion.step] = std::move(weights);
}

/// Links add to the same cells, which they must do in plan order. Idle threads can only decode.
void Ghosts::add_to_edges(Lane& lane) {
  if (std::ranges::any_of(lane.transfer.in, &halo::Message::coded) && Pipeline::runners() > 1) {
    share_out(lane, [&](std::span<const std::size_t> links, halo::Ledger& /*ledger*/) {
      for (const std::size_t link : links) decode(lane, link);
    });
  }
  for (std::size_t link = 0; link < lane.duties.size(); ++link) {
    if (lane.duties[link].talks) apply(lane, link, ledger_);
  }
}

/// The signals come first, since they say which of the ghosts are awake.
void Ghosts::receive(Lane& lane, bool weighs) {
  const halo::Occasion& occasion = lane.transfer.occasion;
  lane.exchange->fetch_if_small(occasion.pass, lane.payload);
  links_.clear();
  for (std::size_t link = 0; link < lane.duties.size(); ++link) {
    const Duty duty = lane.duties[link];
    if (carries_signals(occasion))
      band_.take(occasion.step, of_stepper_.ghost_tiles(link), lane.transfer.in[link].signals);
    if (duty.talks || duty.replays) links_.push_back(link);
    if (!duty.talks || duty.replays || !lane.transfer.in[duty.place].coded)
      lane.in.at(link).restart();
  }
  if (carries_signals(occasion)) lane.payload.tiles.find_bounds();
  if (occasion.pass == Pass::forward) keep_in_cache(lane);
  halo::transposed(occasion.pass) ? add_to_edges(lane) : fill_ghosts(lane, weighs);
  lane.transfer.in.clear();
}

Routine Ghosts::wait_for_either(Pass urgent, Pass other, bool& urgent_has_come) {
  Await await{std::exchange(fresh_, {}), lane_of(urgent), lane_of(other)};
  co_await context_.port.ask(&await);
  lanes_[await.lane].has_come = true;
  urgent_has_come = await.lane == lane_of(urgent);
}

Routine Ghosts::finish(Pass pass, bool weighs) {
  Await await{std::exchange(fresh_, {}), lane_of(pass)};
  Lane& lane = lanes_[await.lane];
  const bool has_come = std::exchange(lane.has_come, false);
  if ((lane.exchange != nullptr && !has_come) || !await.fresh.empty())
    co_await context_.port.ask(&await);
  if (lane.exchange == nullptr) co_return;
  context_.timed(&Spent::packing, [&] { receive(lane, weighs); });
  lane.exchange = nullptr;
}

}  // namespace adhex::sweep
