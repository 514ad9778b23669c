#include "real_cluster.hpp"

#include <spdlog/spdlog.h>

#include <random>

#include "control/stored.hpp"
#include "etcd/folder.hpp"
#include "os/process.hpp"

namespace adhex::etcd::test {

using namespace std::chrono_literals;

os::ClusterConfig loopback_cluster(int size, bool lone) {
  std::random_device random;
  const auto host =
      fmt::format("127.{}.{}.{}", 1 + random() % 250, random() % 250, 1 + random() % 250);
  std::vector<os::ListedNode> nodes(size);
  for (int index = 0; index < size; ++index) {
    nodes[index] = {fmt::format("n{}", index),
                    fmt::format("{}:{}", host, 9100 + index * os::ports_per_node)};
  }
  return os::make_cluster(std::move(nodes), /*rehearsal=*/!lone);
}

bool eventually(const std::function<bool()>& condition) { return os::wait_until(condition, 90s); }

RealCluster::Running::Running(const os::ClusterConfig& config, const os::ListedNode& node,
                              const std::filesystem::path& data)
    : host(config, {.name = node.name, .address = node.address, .data = data}),
      keeper(host, config,
             {.address = node.address, .data = data, .patience = 2s, .scrub_period = 1s}),
      thread([this] { host.run(); }) {}

RealCluster::Running::~Running() {
  host.stop();
  thread.join();
}

RealCluster::RealCluster(int size, bool lone, int listed)
    : config(loopback_cluster(size, lone)), listed_(listed > 0 ? listed : size) {
  spdlog::set_level(spdlog::level::info);
  Folder(data(0)).note_first_start();
  for (int index = 0; index < listed_; ++index) start(index);
}

RealCluster::~RealCluster() = default;

void RealCluster::start(int index) {
  os::ClusterConfig file = config;
  file.nodes.resize(listed_);
  running_[index] = std::make_unique<Running>(file, nodes_[index], data(index));
}

void RealCluster::kill(int index) { running_.erase(index); }

std::filesystem::path RealCluster::data(int index) const {
  return folder.path() / config.nodes[index].name;
}

void RealCluster::move(int index) {
  os::Address address = os::Address::parse(nodes_[index].address);
  address.port += 100;
  nodes_[index].address = address.text();
}

void RealCluster::send_view(const ClusterLife& life) {
  View view{.life = life};
  for (const auto& [name, address] : nodes_) {
    const int index = static_cast<int>(view.members.size());
    const auto state = draining_.contains(index) ? Member::State::draining : Member::State::up;
    view.members.push_back(
        {name, address, name, running_.contains(index) ? state : Member::State::down});
  }
  for (const auto& entry : running_) {
    entry.second->host.post([&node = *entry.second, view] {
      for (const Member& member : view.members)
        node.host.learn_address(member.name, member.address);
      node.keeper.set_view(view);
    });
  }
}

Committed RealCluster::commit(int index, const Transaction& transaction) {
  return ask<Committed>(index,
                        [&](Keeper& keeper, auto done) { keeper.commit(transaction, done); });
}

std::optional<std::vector<Record>> RealCluster::load(int index, const std::string& prefix,
                                                     const std::string& but) {
  return ask<std::optional<std::vector<Record>>>(
      index, [&](Keeper& keeper, auto done) { keeper.load_all_but(prefix, but, done); });
}

RecordsHealth RealCluster::health(int index) {
  return ask<RecordsHealth>(index, [](Keeper& keeper, auto done) { done(keeper.health()); });
}

std::int64_t RealCluster::put(int index, const std::string& key, const std::string& value) {
  Committed committed;
  const auto is_done = [&] {
    committed = commit(index, {.puts = {{key, Bytes::copy(value)}}});
    return committed.status == Committed::Status::done;
  };
  if (!eventually(is_done)) fail("n{} takes no write: {}", index, health(index).warning);
  return committed.revision;
}

std::map<std::string, std::string> RealCluster::contents(int index) {
  std::optional<std::vector<Record>> records;
  if (!eventually([&] { return (records = load(index, "")).has_value(); })) {
    fail("n{} serves nothing: {}", index, health(index).warning);
  }
  std::map<std::string, std::string> all;
  for (const Record& record : *records) all[record.key] = record.value.view();
  all.erase(control::keys::restart);  // It has the time.
  return all;
}

}  // namespace adhex::etcd::test
