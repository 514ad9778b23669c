// Stores on simulated hosts, with the test in the leader's place.
#pragma once

#include <gtest/gtest.h>

#include <set>

#include "protocol/ring.hpp"
#include "sim/sim_host.hpp"
#include "store/copy.hpp"
#include "store/node_store.hpp"

namespace adhex::store {

using namespace std::chrono_literals;
using Names = std::set<NodeName>;

inline Bytes some_bytes(std::size_t size, std::uint64_t seed = 1) {
  std::vector<char> bytes(size);
  for (std::size_t i = 0; i < size; ++i) bytes[i] = static_cast<char>(mix(mix(seed) + i));
  return Bytes::adopt(std::move(bytes));
}

inline PieceId item_piece(const NodeName& home, std::uint32_t save = 1, std::uint32_t block = 0) {
  return {.item = {7, 1, save, "state"}, .block = block, .home = home};
}

/// Nodes n0, n1, ... on the machines that the letters of `machines` name. Only "ann" may read.
struct StoreCluster {
  explicit StoreCluster(std::string_view machines, std::uint64_t seed = 1) : world(seed) {
    for (const char machine : machines) {
      const NodeName name = fmt::format("n{}", view.members.size());
      view.members.push_back({name, "", {machine}, Member::State::up});
      world.add(name);
    }
    std::ranges::sort(view.members, {}, &Member::name);
    for (const Member& member : view.members) start(member.name);
    world.run_for(10ms);
  }

  void start(const NodeName& name) {
    world.host(name).start();
    stores[name] = std::make_unique<NodeStore>(
        world.host(name),
        LeaderCalls{
            [](const User& user, JobId /*job*/, const auto& answer) { answer(user.name == "ann"); },
            [this](const User& user, JobId id, const auto& answer) {
              answer(jobs.contains({user.name, id}) ? std::optional(jobs[{user.name, id}])
                                                    : std::nullopt);
            },
            [this](const auto& answer) { answer(view); },
            [] {},
            {},
            [this] { return records; }});
    announce(name, Member::State::up);
  }

  void cut_power(const NodeName& name) {
    world.host(name).lose_power();
    stores.erase(name);
  }

  void announce(const NodeName& name, Member::State state) {
    std::ranges::find(view.members, name, &Member::name)->state = state;
    ++view.version;
    for (const auto& [node, store] : stores) store->set_view(std::make_shared<View>(view));
  }

  /// Runs the world until `begin` has called back.
  template <class Result, class Begin>
  Result await(Begin begin) {
    const auto result = std::make_shared<std::optional<Result>>();
    begin([result](Result value) { result->emplace(std::move(value)); });
    EXPECT_TRUE(world.run_until([&] { return result->has_value(); }, 120s));
    return result->value();
  }

  /// The error, or "" for none.
  std::string put(const PieceId& id, const Bytes& bytes, Worth worth = Worth::recomputable) {
    const auto begin = [&](auto done) { stores.at(id.home)->put(id, bytes, worth, done); };
    return await<std::optional<PutError>>(begin).value_or(PutError()).reason;
  }

  Fetched get(const NodeName& at, const PieceId& id) {
    return await<Fetched>([&](auto done) { stores.at(at)->get(id, done); });
  }

  std::optional<std::string> file(const NodeName& node, const PieceId& id) {
    for (const Worth worth : {Worth::recomputable, Worth::precious}) {
      const std::string name = FileName{id, worth, view.life.id}.text();
      if (disk(node).files.contains(name)) return name;
    }
    return std::nullopt;
  }

  /// The nodes that have synced a sound copy.
  Names holders(const PieceId& id) {
    Names names;
    for (const Member& member : view.members) {
      const auto name = file(member.name, id);
      if (name && from_file(id, disk(member.name).files[*name])) names.insert(member.name);
    }
    return names;
  }

  /// The node at this place in the piece's order.
  NodeName preferred(const PieceId& id, std::size_t place) const {
    const Ring ring(std::make_shared<View>(view));
    return Ring::Order(ring, id)[place].name;
  }
  Names first(const PieceId& id, std::initializer_list<std::size_t> places) const {
    Names names;
    for (const std::size_t place : places) names.insert(preferred(id, place));
    return names;
  }

  sim::SimDisk& disk(const NodeName& node) { return world.host(node).disk(); }
  void damage(const NodeName& node, const PieceId& id) {
    disk(node).damage(file(node, id).value());
  }

  sim::World world;
  RecordsHealth records;
  View view{.term = 1};
  std::map<std::pair<std::string, JobId>, Job> jobs;  ///< For each user who may read it.
  std::map<NodeName, std::unique_ptr<NodeStore>> stores;
};

}  // namespace adhex::store
