#include "etcd/real_replica.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "etcd/space.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration election_limit = 20s;
constexpr Duration tidy_period = 10min;

/// A founding member first asks its peers whether it has run before. Those that start at the same
/// moment listen without answering, and all then wait for a second.
void wait_for_turn(const Seat& self, const std::vector<Seat>& seats) {
  std::this_thread::sleep_for(80ms * (std::ranges::find(seats, self) - seats.begin()));
}

/// For work of which only a failure matters.
auto log_failure(const char* what) {
  return [what](const auto& /*result*/, const std::string& failure) {
    if (!failure.empty()) spdlog::error("records: cannot {}: {}", what, failure);
  };
}

}  // namespace

RealReplica::RealReplica(os::RealHost& host, Server server, Folder folder, Tls tls,
                         Gateway& gateway)
    : server_(std::move(server)),
      folder_(std::move(folder)),
      tls_(std::move(tls)),
      gateway_(gateway),
      background_(host, 1) {}

RealReplica::~RealReplica() { stopping_ = true; }

void RealReplica::open(std::function<void(std::optional<Holding>, std::string)> done) {
  background_.run([this] { return read_disk(); }, std::move(done));
}

Holding RealReplica::read_disk() {
  process_.reset();
  Holding holding = folder_.read();
  for (const Folder::Leftover& leftover : folder_.members()) {
    std::optional<Copy> copy;
    try {
      copy = server_.salvage(leftover, stopping_);
    } catch (const Failure& failure) {
      if (stopping_) throw;
      // It stays, in case the cause passes, until a member of this node serves again.
      spdlog::warn("records: cannot read {}: {}", leftover.path.native(), failure.what());
      holding.damaged = true;
      continue;
    }
    if (copy) folder_.keep_if_better(*copy, holding);
    folder_.remove(leftover.path);
  }
  reported_ = holding.copy.value_or(Roster{}).position;
  return holding;
}

void RealReplica::start(const Seat& self, const Launch& launch) {
  launch_ = launch;
  table_ = std::make_shared<Table>(gateway_, launch.roster.position.generation);
  const auto work = [this, self, launch] {
    member_folder_ = folder_.member(launch.roster.position.generation, self.life);
    tidied_at_.reset();
    if (launch.founding) wait_for_turn(self, launch.roster.seats);
    try {
      folder_.write_roster("entered", launch.roster);
      process_.emplace(server_.member(self, launch, tls_));
    } catch (const std::exception& error) {
      start_failure_ = error.what();
    }
    return true;
  };
  background_.run(work, log_failure("start etcd"));
}

void RealReplica::inspect(std::function<void(Standing)> done) {
  background_.run([this, table = table_] { return look(*table); },
                  [done = std::move(done)](std::optional<Standing> standing, const std::string&) {
                    done(std::move(standing).value_or(Standing{}));
                  });
}

Standing RealReplica::look(Table& table) {
  if (!process_) return {.failure = start_failure_};
  if (const auto code = process_->exit_code()) return {.failure = server_.obituary(*code)};
  if (table.is_damaged()) return {.failure = "etcd's database is damaged"};
  relieve_quota(gateway_);
  const auto found = table.roster();
  if (!found) return {};
  Standing standing{.roster = found->roster, .roster_version = found->version};
  for (const auto& [life, id] : member_ids()) standing.members.push_back(life);
  tidy();
  return standing;
}

std::map<Life, std::string> RealReplica::member_ids() {
  std::map<Life, std::string> ids;
  const Json list = gateway_.call("cluster/member/list", Json::object(), call_timeout);
  for (const Json& member : list.at("members")) {
    ids[life_in(member.at("peerURLs").at(0))] = member.at("ID");
  }
  return ids;
}

/// Runs only while the member serves, when it holds all that any unreadable leftover did.
void RealReplica::tidy() {
  const auto now = std::chrono::steady_clock::now();
  if (tidied_at_ && now - *tidied_at_ < tidy_period) return;
  tidied_at_ = now;
  for (const Folder::Leftover& leftover : folder_.members()) {
    if (leftover.path != member_folder_) folder_.remove(leftover.path);
  }
  shrink_if_wasteful(gateway_);
}

/// The node may have waited for hours since it read its disk, and was chosen for what it said then.
Copy RealReplica::read_seed(Seed seed) const {
  const bool restoring = seed == Seed::backup;
  std::optional<Copy> copy = read_copy(folder_.file(restoring ? "backup" : "copy"));
  if (restoring ? !copy : (copy ? copy->roster.position : Position{}) != reported_) {
    fail("the copy of the records on this node's disk has been removed or replaced");
  }
  return std::move(copy).value_or(Copy{});
}

void RealReplica::seed(Seed seed, std::function<void(bool)> done) {
  const auto work = [this, seed, table = table_, roster = launch_.roster] {
    Copy first = read_seed(seed);
    const auto can_go_on = [&] {
      return stopping_ || process_->exit_code() || has_leader(gateway_);
    };
    os::wait_until(can_go_on, election_limit);
    if (seed != Seed::own_copy) {
      first.records.emplace_back(setback_prefix + std::to_string(roster.position.generation),
                                 Bytes());
    }
    table->seed(first, roster.seats);
    return true;
  };
  background_.run(work, [done = std::move(done)](const auto& worked, const std::string& failure) {
    log_failure("seed the new generation")(worked, failure);
    done(worked.has_value());
  });
}

void RealReplica::change(const Change& change, const Standing& basis,
                         std::function<void(std::optional<Roster>)> done) {
  background_.run([this, table = table_, change, basis] { return apply(*table, change, basis); },
                  [done = std::move(done)](const auto& roster, const std::string& failure) {
                    log_failure("change the keepers")(roster, failure);
                    done(roster);
                  });
}

Roster RealReplica::apply(Table& table, const Change& change, const Standing& basis) {
  // Read now, so that a late removal can't hit the same life added again.
  const std::map<Life, std::string> ids = member_ids();
  VersionedRoster current{*basis.roster, basis.roster_version};
  for (const Step& step : steps_of(change, *basis.roster)) {
    if (step.kind == Step::Kind::set_seats) {
      current = table.set_seats(step.seats, current.version);
    } else if (step.kind == Step::Kind::add_member) {
      gateway_.call("cluster/member/add", {{"peerURLs", {peer_url(change.seat)}}}, call_timeout);
    } else if (const auto id = ids.find(change.seat.life); id != ids.end()) {
      gateway_.call("cluster/member/remove", {{"ID", id->second}}, call_timeout);
    }
  }
  return current.roster;
}

void RealReplica::remember(const Roster& known) {
  const auto work = [this, known] {
    folder_.write_roster("known", known);
    return true;
  };
  background_.run(work, log_failure("note the keepers"));
}

}  // namespace adhex::etcd
