#include "halo/exchange.hpp"

#include <algorithm>

#include "base/hash.hpp"
#include "base/planted.hpp"
#include "base/recycling.hpp"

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

}  // namespace

std::size_t Exchange::Side::size(const Payload& payload) const {
  std::size_t total = 0;
  for (const Array& array : payload.arrays) total += of(array).size(payload.tiles);
  return total;
}

std::vector<Part> Exchange::Side::parts(const Payload& payload) const {
  std::vector<Part> parts;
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
  if (ghosts_ > most_ghosts) return;
  for (const Routes& link : links_) {
    for (const Side* side : {&link.ghost, &link.edge}) {
      side->deep.fetch_tables();
      side->shallow.fetch_tables();
    }
  }
  for (const Routes& link : links_) {
    for (const Array& array : payload.arrays) array.field.fetch(link.incoming(pass).of(array));
  }
}

void Exchange::send(const Occasion& occasion, std::span<const std::size_t> links,
                    const Payload& payload, Ledger& ledger, std::vector<Message>& messages,
                    const std::function<Bytes(const Box&)>& signals) const {
  std::size_t total = 0;
  for (const std::size_t number : links)
    total += links_[number].outgoing(occasion.pass).size(payload);
  ledger.expected_sent += total;
  const auto room = std::allocate_shared_for_overwrite<double[]>(Recycling<double>(), total);
  const Bytes buffer(room, room.get(), total * sizeof(double));
  double* next = room.get();
  std::size_t used = 0;

  messages.clear();
  for (const std::size_t number : links) {
    const Routes& link = links_[number];
    const Side& side = link.outgoing(occasion.pass);
    Message message{name_to(number, occasion)};
    for (std::size_t s = 0; s < payload.arrays.size(); ++s) {
      const Route& route = side.of(payload.arrays[s]);
      if (route.part_count() == 0) continue;
      const Field& field = payload.arrays[s].field;
      const std::uint64_t key = salt(occasion, -link.direction, s);
      message.tally.add(transposed(occasion.pass) ? field.take(route, payload.tiles, key, next)
                                                  : field.pack(route, payload.tiles, key, next));
      next += route.size(payload.tiles);
    }
    message.values = buffer.slice(used, side.size(payload) * sizeof(double));
    used += message.values.size();
    if (signals) message.signals = signals(side.tiles);
    message.mask_hash = side.mask_hash(message.name, payload, message.signals);
    ledger.sent.add(message.tally);
    messages.push_back(std::move(message));
  }
}

void Exchange::receive(const Occasion& occasion, std::size_t link, const Message& message,
                       const Payload& payload, Ledger& ledger) const {
  const Name name = name_from(link, occasion);
  const Side& side = links_[link].incoming(occasion.pass);
  const std::size_t count = side.size(payload);
  ledger.expected_applied += count;
  if (message.name != name) unsound(name, "has another name");
  if (message.mask_hash != side.mask_hash(name, payload, message.signals)) {
    unsound(name, "has other tiles awake");
  }
  if (message.values.size() != count * sizeof(double)) unsound(name, "has the wrong size");
  const Tally applied = apply(links_[link], occasion, message.values, payload);
  if (applied != message.tally) unsound(name, "was not applied as it was sent");
  ledger.applied.add(applied);
}

Tally Exchange::apply(const Routes& link, const Occasion& occasion, const Bytes& bytes,
                      const Payload& payload) {
  const bool aligned = std::bit_cast<std::uintptr_t>(bytes.data()) % alignof(double) == 0;
  const Values copy = aligned ? Values() : bytes.to_vector<double>();
  const double* next = aligned ? std::bit_cast<const double*>(bytes.data()) : copy.data();
  Tally applied;
  for (std::size_t s = 0; s < payload.arrays.size(); ++s) {
    const Route& route = link.incoming(occasion.pass).of(payload.arrays[s]);
    if (route.part_count() == 0) continue;
    const Field& field = payload.arrays[s].field;
    const std::uint64_t key = salt(occasion, link.direction, s);
    applied.add(transposed(occasion.pass)
                    ? field.add(route, payload.tiles, key, next, is_exposed(link.direction))
                    : field.unpack(route, payload.tiles, key, next));
    next += route.size(payload.tiles);
  }
  return applied;
}

}  // namespace adhex::halo
