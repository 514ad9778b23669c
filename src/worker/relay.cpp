#include "worker/relay.hpp"

#include <algorithm>
#include <cstdlib>
#include <set>

#include "base/hash.hpp"
#include "sweep/team.hpp"

namespace adhex::worker {
namespace {

/// Two more hops take about as long as a thread needs to send and receive so many packets. See
/// journal/relaying.md.
constexpr double packets_worth_two_hops = 8;

}  // namespace

Relay::Relay(const model::Problem& problem, const Placement& placement, std::uint32_t here,
             Missing missing)
    : lattice_(problem.partition().blocks()),
      nodes_(placement.nodes.size()),
      here_(here),
      missing_(std::move(missing)),
      node_of_(sweep::first_id(problem, placement.teams(problem.blocks.size()))) {
  for (std::size_t index = 0; index < placement.node_of_block.size(); ++index)
    node_of_[sweep::id_of(problem, index)] = placement.node_of_block[index];
  for (BlockId block = 0; block < node_of_.size(); ++block) {
    if (node_of_[block] != here_) continue;
    for_each_neighbour(block, [&](BlockId other) {
      if (node_of_[other] == here_ && place_of(other)[2] == place_of(block)[2])
        stops_[block].near.push_back(other);
    });
  }
}

bool Relay::pays(int threads) const {
  if (const char* given = ::secure_getenv("ADHEX_RELAY"); given != nullptr && *given != '\0')
    return std::string_view(given) != "0";
  constexpr std::size_t sampled_blocks = 512;  // Each takes some microseconds of the event thread.
  const std::size_t one_in = std::min(1 + node_of_.size() / sampled_blocks, nodes_);
  // Without relaying a node gathers its blocks' packets. With it, each block sends its own.
  std::map<std::uint32_t, std::set<std::uint32_t>> direct;
  double saved = 0;
  for (BlockId block = 0; block < node_of_.size(); ++block) {
    const std::optional<std::uint32_t> node = node_of_[block];
    if (!node || *node % one_in != 0) continue;
    std::set<std::uint32_t>& of_node = direct[*node];
    std::set<std::uint32_t> of_faces;
    for_each_neighbour(block, [&](BlockId other) {
      const std::uint32_t peer = node_of_[other].value();
      if (peer == *node) return;
      if (of_node.insert(peer).second) ++saved;
      if (!has_stops(block, other) && of_faces.insert(peer).second) --saved;
    });
  }
  return saved >= packets_worth_two_hops * threads * static_cast<double>(direct.size());
}

BlockId Relay::block_at(Index place, BlockId fellow) const {
  return static_cast<BlockId>(fellow - fellow % lattice_.size() + lattice_.index(place));
}

void Relay::for_each_neighbour(BlockId block, const std::function<void(BlockId)>& visit) const {
  const Index middle = place_of(block);
  lattice_.intersect({middle - Index{1, 1, 1}, middle + Index{2, 2, 2}}).for_each([&](Index place) {
    if (const BlockId other = block_at(place, block); node_of_[other]) visit(other);
  });
}

std::optional<int> Relay::axis_between(BlockId one, BlockId other) const {
  const Index apart = place_of(other) - place_of(one);
  if (std::ranges::count(apart, 0) != 2) return std::nullopt;
  return std::ranges::find_if(apart, [](int by) { return by != 0; }) - apart.begin();
}

Relay::Way Relay::way_of(BlockId source, BlockId target) const {
  Way way{{source}, 1};
  Index place = place_of(source);
  const Index end = place_of(target);
  for (int axis = 0; axis < 3; ++axis) {
    if (std::exchange(place[axis], end[axis]) == end[axis]) continue;
    const BlockId block = block_at(place, source);
    if (!node_of_.at(block)) return {{source, target}, 2};
    way.blocks[way.size++] = block;
  }
  return way;
}

void Relay::look_again(BlockId block, std::size_t lane) {
  for (const BlockId near : stops_.at(block).near) {
    if (std::ranges::count(changed_, std::pair(near, lane)) == 0) changed_.emplace_back(near, lane);
  }
}

void Relay::note_begun(BlockId block, const halo::Occasion& occasion) {
  if (!carries(occasion)) return;
  std::uint64_t& begun = stops_.at(block).lane[occasion.lane()].begun;
  begun = std::max(begun, occasion.place + 1);  // Two tasks' news may come in either order.
  look_again(block, occasion.lane());
}

void Relay::note_arrival(const halo::Name& name) {
  if (carries(name.occasion)) look_again(name.target, name.occasion.lane());
}

void Relay::take(halo::Message message, Departures& departures) {
  const halo::Occasion occasion = message.name.occasion;
  const Way way = way_of(message.name.source, message.name.target);
  std::size_t next = way.size - 1;
  while (next > 0 && node_of_[way.blocks[next - 1]] != here_) --next;
  if (next == 0 || !carries(occasion)) {
    const std::uint32_t node = node_of_.at(message.name.target).value();
    return departures[node].push_back(std::move(message));
  }
  const BlockId block = way.blocks[next - 1];
  Lane& lane = stops_.at(block).lane[occasion.lane()];
  Parcel parcel{way.blocks[next], std::move(message)};
  const int axis = axis_between(block, parcel.next).value_or(0);
  if (axis == 0) return leave(lane, std::move(parcel), departures);
  lane.waiting[{occasion.place, axis}].push_back(std::move(parcel));
  look_again(block, occasion.lane());
}

bool Relay::has_faces_before(int axis, BlockId block, std::size_t lane, std::uint64_t place) const {
  return std::ranges::none_of(missing_(block, lane), [&](const halo::Name& name) {
    return name.occasion.place == place && node_of_[name.source] != here_ &&
           axis_between(name.source, block).value_or(axis) < axis;
  });
}

/// Blocks of one node hand each other their faces at once, so a block waits for its near ones too.
bool Relay::may_leave(BlockId block, std::size_t lane, std::uint64_t place, int axis) const {
  return std::ranges::all_of(stops_.at(block).near, [&](BlockId near) {
    const Index apart = place_of(near) - place_of(block);
    if (axis == 1 && apart[1] != 0) return true;
    if (stops_.at(near).lane[lane].begun <= place) return false;
    return apart[0] != 0 || has_faces_before(near == block ? axis : 1, near, lane, place);
  });
}

void Relay::leave(Lane& lane, Parcel parcel, Departures& departures) {
  if (const halo::Name& name = parcel.message.name; has_stops(name.source, name.target)) {
    std::vector<Parcel>& left = lane.left[name.occasion.place];
    const auto is_copy = [&](const Parcel& other) { return other.message.name == name; };
    if (std::ranges::none_of(left, is_copy)) left.push_back(parcel);
    if (lane.left.size() > 2) lane.left.erase(lane.left.begin());
  }
  departures[node_of_[parcel.next].value()].push_back(std::move(parcel.message));
}

void Relay::release(Departures& departures) {
  for (const auto& [block, number] : changed_) {
    Lane& lane = stops_.at(block).lane[number];
    for (auto queue = lane.waiting.begin(); queue != lane.waiting.end();) {
      const auto [place, axis] = queue->first;
      if (!may_leave(block, number, place, axis)) {
        ++queue;
        continue;
      }
      for (Parcel& parcel : queue->second) leave(lane, std::move(parcel), departures);
      queue = lane.waiting.erase(queue);
    }
  }
  changed_.clear();
}

bool Relay::holds(const halo::Name& name) const {
  const std::optional<int> axis = axis_between(name.source, name.target);
  return carries(name.occasion) && axis &&
         stops_.at(name.source)
             .lane[name.occasion.lane()]
             .waiting.contains({name.occasion.place, *axis});
}

std::vector<halo::Message> Relay::companions(const halo::Name& name) const {
  std::vector<halo::Message> messages;
  if (!carries(name.occasion)) return messages;
  const auto& left = stops_.at(name.source).lane[name.occasion.lane()].left;
  const auto parcels = left.find(name.occasion.place);
  if (parcels == left.end()) return messages;
  for (const Parcel& parcel : parcels->second) {
    if (parcel.next == name.target) messages.push_back(parcel.message);
  }
  return messages;
}

}  // namespace adhex::worker
