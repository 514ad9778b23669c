#include "etcd/keeper.hpp"

#include <spdlog/spdlog.h>

#include "control/stored.hpp"
#include "etcd/allowance.hpp"
#include "etcd/guard.hpp"
#include "etcd/orders.hpp"
#include "etcd/real_replica.hpp"
#include "os/files.hpp"
#include "os/machine.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::size_t calling_threads = 4;
/// For a call's wait in the queue and its first request together.
constexpr Duration call_limit = 3s;
constexpr Duration order_period = 500ms;
constexpr Duration allowance_period = 250ms;

Origin origin_of(const os::ClusterConfig& cluster) {
  Origin origin{
      .keepers = cluster.keepers, .cluster = cluster.id, .single_machine = cluster.single_machine};
  for (const os::ListedNode& node : cluster.nodes) {
    origin.nodes.push_back(node.name);
    origin.addresses[node.name] = node.address;
  }
  return origin;
}

Folder prepared_folder(const KeeperSettings& settings) {
  Folder folder(settings.data);
  try {
    std::filesystem::remove(folder.file("order"));  // An old disk may bring back an old order.
    os::write_file(folder.file("address"), settings.address);
  } catch (const std::exception& failure) {
    spdlog::warn("records: {}", failure.what());  // Its pieces and its copy may still be needed.
  }
  return folder;
}

}  // namespace

struct Keeper::Parts {
  Parts(os::RealHost& host, const os::ClusterConfig& cluster, const KeeperSettings& settings)
      : address(os::Address::parse(settings.address)),
        folder(prepared_folder(settings)),
        tls(make_tls(cluster.etcd_authority, address)),
        gateway(address, tls),
        replica(host, Server(folder, address), folder, tls, gateway, settings.scrub_period),
        guard(host, replica,
              {origin_of(cluster), settings.address, os::hardware_identity(),
               os::instance_identity(), settings.is_named, settings.has_had_name, settings.patience,
               std::bind_front(&Parts::catch_up, this)}),
        allowance(allowance_of(folder)),
        calls(host, calling_threads),
        claim_calls(host, calling_threads) {
    lifetime.repeat(host, allowance_period, [this] { measure_allowance(); });
    lifetime.repeat(host, order_period, [this, take_name = settings.take_name] {
      look_for_order();
      if (const auto name = guard.name_of_its_machine()) take_name(*name);
    });
  }
  ~Parts() { gateway.close(); }

  /// Runs `work` on the table with the time that is left, unless this node is no keeper.
  template <class Work, class Done>
  void call(Background& threads, Work work, Done done) {
    threads.run(
        [work = std::move(work), table = guard.is_keeper() ? replica.table() : nullptr,
         deadline = Clock::now() + call_limit] {
          const auto left = std::chrono::ceil<Duration>(deadline - Clock::now());
          if (!table) fail("this node is not a keeper");
          if (left <= Duration{}) fail("etcd is too slow");
          return work(*table, left);
        },
        [done = std::move(done)](auto result, const std::string& failure) {
          if (!result) spdlog::debug("records: a call failed: {}", failure);
          done(std::move(result));
        });
  }

  void catch_up(const Callback& synced) {
    call(
        claim_calls,
        [](Table& table, Duration /*left*/) { return table.load(control::keys::leader); },
        [synced](const auto& loaded) {
          if (loaded) synced();
        });
  }

  Background& threads_to_read(const std::string& prefix) {
    return prefix == control::keys::leader ? claim_calls : calls;
  }

  /// Each opening removes a member's folder, at any moment until it is over.
  std::uint64_t bytes_to_leave_free() const {
    return measured_after == replica.openings() ? allowance.unused : allowance.whole;
  }

  void measure_allowance() {
    if (!guard.is_open() || std::exchange(is_measuring, true)) return;
    calls.run([this] { return allowance_of(folder); },
              [this, opening = replica.openings()](const auto& measured, const std::string&) {
                is_measuring = false;
                if (!measured) return;
                allowance = *measured;
                measured_after = opening;
              });
  }

  using Order = std::shared_ptr<const TakenOrder>;

  void look_for_order() {
    if (!guard.is_open() || std::exchange(is_looking, true)) return;
    calls.run([this] { return TakenOrder::take(folder); },
              [this](const auto& taken, const std::string& failure) {
                is_looking = false;
                if (!taken) return spdlog::error("records: cannot take an order: {}", failure);
                if (*taken) read_backup(*taken);
              });
  }

  void read_backup(const Order& taken) {
    calls.run([taken] { return taken->read_backup(); },
              [this, taken](const auto& backup, const std::string& failure) {
                backup ? obey(taken, *backup) : answer(taken, Failure(FailureKind::other, failure));
              });
  }

  void obey(const Order& taken, std::shared_ptr<const Copy> backup) {
    const auto refusal = guard.obey(taken->order(), std::bind_front(&Parts::answer, this, taken));
    refusal ? answer(taken, refusal) : replica.set_backup(std::move(backup));
  }

  void answer(const Order& taken, const std::optional<Failure>& failure) {
    if (failure) spdlog::warn("records: an order is not carried out: {}", failure->what());
    // Copies of an exception share their text, by a count that the thread sanitizer can't see.
    const auto write = [taken, kind = failure ? failure->kind() : FailureKind::other,
                        message = std::string(failure ? failure->what() : "")] {
      taken->answer(kind, message);
      return true;
    };
    calls.run(write, [](const auto& written, const std::string& why) {
      if (!written) spdlog::error("records: cannot answer an order: {}", why);
    });
  }

  const os::Address address;
  const Folder folder;
  const Tls tls;
  Gateway gateway;
  RealReplica replica;
  Guard guard;
  Allowance allowance;
  int measured_after = 0;  ///< So many openings.
  bool is_measuring = false;
  bool is_looking = false;  ///< For an order.
  Background calls;
  /// Commits, and reads of the leader's claim, never wait for loads that may outlast a lease.
  Background claim_calls;
  Lifetime lifetime;
};

Keeper::Keeper(os::RealHost& host, const os::ClusterConfig& cluster, KeeperSettings settings)
    : parts_(std::make_unique<Parts>(host, cluster, settings)) {}

Keeper::~Keeper() = default;

std::uint64_t Keeper::bytes_to_leave_free() const { return parts_->bytes_to_leave_free(); }

std::uint64_t Keeper::bytes_for_records() const { return parts_->allowance.whole; }

void Keeper::introduce(const NodeName& node, const std::string& address) {
  parts_->guard.introduce(node, address);
}

bool Keeper::is_impostor() const { return parts_->guard.is_impostor(); }

bool Keeper::is_keeper() const { return parts_->guard.is_keeper(); }

void Keeper::load(const std::string& prefix,
                  std::function<void(std::optional<std::vector<Record>>)> done) {
  load_all_but(prefix, {}, std::move(done));
}

void Keeper::load_all_but(const std::string& prefix, const std::string& but,
                          std::function<void(std::optional<std::vector<Record>>)> done) {
  parts_->call(
      parts_->threads_to_read(prefix),
      [=](Table& table, Duration /*left*/) { return table.load(prefix, but); }, std::move(done));
}

void Keeper::peek(const std::string& prefix,
                  std::function<void(std::optional<std::vector<Record>>)> done) {
  parts_->call(
      parts_->threads_to_read(prefix),
      [prefix](Table& table, Duration /*left*/) { return table.peek(prefix); }, std::move(done));
}

void Keeper::commit(Transaction transaction, std::function<void(Committed)> done) {
  parts_->call(
      parts_->claim_calls,
      [transaction = std::move(transaction)](Table& table, Duration left) {
        return table.commit(transaction, left);
      },
      [done = std::move(done)](std::optional<Committed> committed) {
        done(committed.value_or(Committed{}));
      });
}

void Keeper::once_in_two_zones(const Callback& saved) { parts_->guard.once_in_two_zones(saved); }

void Keeper::set_view(const View& view) { parts_->guard.set_view(view); }

Line Keeper::line() const { return parts_->guard.line(); }

bool Keeper::follows(const Line& line) const { return parts_->guard.follows(line); }

RecordsHealth Keeper::health() const { return parts_->guard.health(); }

}  // namespace adhex::etcd
