#include "halo/exchange.hpp"

#include <algorithm>
#include <utility>

#include "base/hash.hpp"
#include "base/planted.hpp"
#include "base/recycling.hpp"
#include "halo/stream.hpp"

namespace adhex::halo {
namespace {

/// Ties a tally to its step, pass, array and direction, so that no value passes for another's.
std::uint64_t salt(const Occasion& occasion, Index direction, std::size_t array) {
  std::uint64_t salt = mix(occasion.field + (array << 32));
  for (const int part : {occasion.evaluation, occasion.beat, static_cast<int>(occasion.pass),
                         occasion.step, direction[0], direction[1], direction[2]}) {
    salt = (salt + static_cast<std::uint64_t>(part)) * 0xbf58476d1ce4e5b9;
  }
  return mix(salt);
}

bool is_exposed(Index direction) {
  constexpr Box directions{{-1, -1, -1}, {2, 2, 2}};
  return !planted("") && static_cast<int>(directions.index(direction)) == planted_place();
}

[[noreturn]] void unsound(const Name& name, std::string_view problem) {
  throw Unsound(fmt::format("at step {}, the contribution of block {} to block {} {}",
                            name.occasion.step, name.source, name.target, problem));
}

/// Takes a part's values off the front of a plain message's, and fetches as many of the next.
template <class Value>
Value* take_part(std::span<Value>& values, std::size_t count) {
  Value* const first = std::exchange(values, values.subspan(count)).data();
  for (std::size_t i = 0; i < std::min(count, values.size()); i += lane_count)
    fetch_line(&values[i]);
  return first;
}

}  // namespace

std::size_t Exchange::Side::size(const Payload& payload) const {
  std::size_t total = 0;
  for (const Array& array : payload.arrays) total += of(array).size(payload.tiles);
  return total;
}

std::span<const Part> Exchange::Side::parts(const Payload& payload) const {
  thread_local std::vector<Part> parts;
  parts.clear();
  std::size_t first = 0;
  for (const Array& array : payload.arrays) {
    of(array).list(payload.tiles, first, parts);
    first += of(array).part_count();
  }
  return parts;
}

std::uint64_t Exchange::Side::mask_hash(const Name& name, const Payload& payload,
                                        const Bytes& signals) const {
  if (payload.tiles.mask == nullptr) return 0;
  const std::uint64_t key = salt(name.occasion, name.direction, 0);
  return deep.tiles_hash(payload.tiles, key) + mix(key + checksum(signals.view()).low);
}

Exchange::Exchange(const Partition& partition, BlockId block, const Cells& cells, int shallow_depth,
                   const Layout& layout, const Address& address, bool tiled)
    : block_(address(block).value()) {
  const std::vector<Link> shallow = plan(partition, block, shallow_depth);
  for (const Link& link : plan(partition, block, cells.depth())) {
    const std::optional<BlockId> neighbour = address(link.neighbour);
    if (!neighbour) continue;
    Routes routes{*neighbour, link.direction};
    routes.ghost = {Route(cells, link.ghost, layout, tiled), {}, band::tiles_of(link.ghost)};
    routes.edge = {Route(cells, link.edge, layout, tiled), {}, band::tiles_of(link.edge)};
    const auto inner = std::ranges::find(shallow, link.direction, &Link::direction);
    if (inner != shallow.end()) {
      routes.ghost.shallow = Route(cells, inner->ghost, layout, tiled);
      routes.edge.shallow = Route(cells, inner->edge, layout, tiled);
    }
    ghosts_ += routes.ghost.deep.size();
    if (tiled || routes.ghost.deep.size() + routes.edge.deep.size() > 0)
      links_.push_back(std::move(routes));
  }
}

std::vector<const Route*> Exchange::routes() const {
  std::vector<const Route*> routes;
  for (const Routes& link : links_) {
    routes.insert(routes.end(),
                  {&link.ghost.deep, &link.ghost.shallow, &link.edge.deep, &link.edge.shallow});
  }
  return routes;
}

void Exchange::fetch_if_small(Pass pass, const Payload& payload) const {
  constexpr std::size_t most_ghosts = 2048;
  if (ghosts_ > most_ghosts || payload.tiles.is_known_empty()) return;
  for (const Routes& link : links_) {
    for (const Side* side : {&link.ghost, &link.edge}) {
      side->deep.fetch_tables();
      side->shallow.fetch_tables();
    }
  }
  for (const Routes& link : links_) {
    for (const Array& array : payload.arrays) {
      const Route& route = link.incoming(pass).of(array);
      Route::for_each_leg(route.parts(), payload.tiles,
                          [&](Route::Leg leg) { array.field.fetch(route, leg.part); });
    }
  }
}

Tally Exchange::pack(const Routes& link, const Occasion& occasion, const Payload& payload,
                     const Sending& how, const auto& room_for, const auto& packed) {
  Tally tally;
  auto weight = how.weights.begin();
  for (std::size_t s = 0; s < payload.arrays.size(); ++s) {
    const Route& route = link.outgoing(occasion.pass).of(payload.arrays[s]);
    if (route.parts(payload.tiles).empty()) continue;
    Walk walk(payload.arrays[s].field, route, salt(occasion, -link.direction, s));
    Route::for_each_leg(route.parts(), payload.tiles, [&](Route::Leg leg) {
      double* const values = room_for(leg.part.count);
      if (!transposed(occasion.pass)) {
        walk.pack(leg, values);
      } else if (how.weights.empty()) {
        walk.take(leg, values);
      } else {
        ADHEX_CHECK(weight != how.weights.end());
        walk.take(leg, values, how.exponent - *weight++);
      }
      packed();
    });
    tally.add(walk.tally());
  }
  ADHEX_CHECK(weight == how.weights.end());
  return tally;
}

Tally Exchange::apply(const Routes& link, const Occasion& occasion, const Payload& payload,
                      const Receiving& how, const auto& values_of) {
  Tally tally;
  const bool exposed = transposed(occasion.pass) && is_exposed(link.direction);
  for (std::size_t s = 0; s < payload.arrays.size(); ++s) {
    const Array& array = payload.arrays[s];
    const Route& route = link.incoming(occasion.pass).of(array);
    if (route.parts(payload.tiles).empty()) continue;
    Walk walk(array.field, route, salt(occasion, link.direction, s));
    const auto victim = exposed ? std::optional(route.size(payload.tiles) / 2) : std::nullopt;
    Route::for_each_leg(route.parts(), payload.tiles, [&](Route::Leg leg) {
      const double* const values = values_of(leg.part.count);
      if (transposed(occasion.pass)) {
        walk.add(leg, values, victim);
      } else if (how.departures != nullptr) {
        how.departures->push_back(walk.unpack(leg, values, array.rest));
      } else {
        walk.unpack(leg, values);
      }
    });
    tally.add(walk.tally());
  }
  return tally;
}

void Exchange::send(const Occasion& occasion, std::span<const std::size_t> links,
                    const Payload& payload, Ledger& ledger, std::vector<Message>& messages,
                    const std::function<Bytes(const Box&)>& signals,
                    const std::function<Sending(std::size_t link)>& sending) const {
  thread_local std::vector<std::pair<Sending, std::size_t>> of_links;
  of_links.clear();
  std::size_t plain = 0;  // All such messages share one buffer, since a small block has many.
  for (const std::size_t number : links) {
    const auto& [how, count] =
        of_links.emplace_back(sending ? sending(number) : Sending(),
                              links_[number].outgoing(occasion.pass).size(payload));
    ledger.expected_sent += count;
    if (how.stream == nullptr) plain += count;
  }
  const auto room = std::allocate_shared_for_overwrite<double[]>(Recycling<double>(), plain);
  std::span unused(room.get(), plain);

  messages.clear();
  for (std::size_t i = 0; i < links.size(); ++i) {
    const Routes& link = links_[links[i]];
    const Side& side = link.outgoing(occasion.pass);
    const auto& [how, count] = of_links[i];
    Message message{name_to(links[i], occasion)};
    if (count == 0) {
      if (how.stream != nullptr) how.stream->restart();
    } else if (how.stream == nullptr) {
      message.values = Bytes(room, unused.data(), count * sizeof(double));
      message.tally = pack(
          link, occasion, payload, how, [&](std::size_t size) { return take_part(unused, size); },
          [] {});
    } else {
      Stream::Encoder encoder(*how.stream, side.parts(payload), how.on_lattices);
      message.tally = pack(
          link, occasion, payload, how, [&](std::size_t) { return encoder.room(); },
          [&] { encoder.put(); });
      message.values = encoder.finish();
      message.coded = true;
    }
    if (signals) message.signals = signals(side.tiles);
    message.mask_hash = side.mask_hash(message.name, payload, message.signals);
    ledger.sent.add(message.tally);
    messages.push_back(std::move(message));
  }
}

void Exchange::receive(const Occasion& occasion, std::size_t link, const Message& message,
                       const Payload& payload, Ledger& ledger, const Receiving& how) const {
  const Name name = name_from(link, occasion);
  const Side& side = links_[link].incoming(occasion.pass);
  const std::size_t count = side.size(payload);
  ledger.expected_applied += count;
  if (message.name != name) unsound(name, "has another name");
  if (message.mask_hash != side.mask_hash(name, payload, message.signals)) {
    unsound(name, "has other tiles awake");
  }
  Tally applied;
  if (message.coded && how.stream != nullptr) {
    Stream::Decoder decoder(*how.stream, side.parts(payload), message.values);
    applied =
        apply(links_[link], occasion, payload, how, [&](std::size_t) { return decoder.get(); });
    decoder.finish();
  } else if (message.values.size() != count * sizeof(double)) {
    unsound(name, "has the wrong size");
  } else if (count > 0) {
    const Bytes& bytes = message.values;
    const bool aligned = std::bit_cast<std::uintptr_t>(bytes.data()) % alignof(double) == 0;
    const Values copy = aligned ? Values() : bytes.to_vector<double>();
    std::span values(aligned ? std::bit_cast<const double*>(bytes.data()) : copy.data(), count);
    applied = apply(links_[link], occasion, payload, how,
                    [&](std::size_t size) { return take_part(values, size); });
  }
  if (applied != message.tally) unsound(name, "was not applied as it was sent");
  ledger.applied.add(applied);
}

}  // namespace adhex::halo
