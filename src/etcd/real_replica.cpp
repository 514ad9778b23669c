#include "etcd/real_replica.hpp"

#include <spdlog/spdlog.h>

#include <thread>

#include "control/clock_ids.hpp"
#include "control/stored.hpp"
#include "etcd/allowance.hpp"
#include "etcd/lines.hpp"
#include "os/files.hpp"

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

/// See control/clock_ids.hpp.
void note_restart(Copy& copy) {
  const Record note = control::to_record(control::keys::restart,
                                         control::clock_id(std::chrono::system_clock::now()));
  std::erase_if(copy.records, [&](const auto& record) { return record.first == note.key; });
  copy.records.emplace_back(note.key, note.value);
}

/// For work of which only a failure matters.
auto log_failure(const char* what) {
  return [what](const auto& /*result*/, const std::string& failure) {
    if (!failure.empty()) spdlog::error("records: cannot {}: {}", what, failure);
  };
}

auto tell_outcome(const char* what, std::function<void(bool)> done) {
  return [what, done = std::move(done)](const auto& worked, const std::string& failure) {
    log_failure(what)(worked, failure);
    done(worked.has_value());
  };
}

}  // namespace

RealReplica::RealReplica(os::RealHost& host, Server server, Folder folder, Tls tls,
                         Gateway& gateway, Duration scrub_period)
    : server_(std::move(server)),
      folder_(std::move(folder)),
      tls_(std::move(tls)),
      gateway_(gateway),
      scrubber_(folder_, scrub_period),
      background_(host, 1) {}

RealReplica::~RealReplica() { stopping_ = true; }

Holding RealReplica::recall() {
  try {
    return folder_.read_line();
  } catch (const std::exception&) {
    return {};  // open() says why.
  }
}

void RealReplica::open(std::function<void(std::optional<Holding>, std::string)> done) {
  ++openings_;
  const auto work = [this, table = table_] {
    if (!std::exchange(damage_, {}).empty() && is_alone_) rescue_lone_member(*table);
    return read_disk();
  };
  background_.run(work, std::move(done));
}

/// No other disk can make up for its log, so its records are read from the running member.
void RealReplica::rescue_lone_member(Table& table) {
  table.close();
  copy_from(table);
  process_.reset();
  folder_.remove(member_folder_);
}

void RealReplica::copy_from(Table& table) const {
  Holding holding = folder_.read();
  if (const auto copy = table.dump()) folder_.keep_if_better(*copy, holding);
}

void RealReplica::close_generation(std::function<void(bool)> done) {
  const auto work = [this, table = table_] {
    table->close();
    copy_from(*table);
    return true;
  };
  background_.run(work, tell_outcome("close the generation", std::move(done)));
}

Holding RealReplica::read_disk() {
  process_.reset();
  Holding holding = folder_.read();
  std::vector<Folder::Leftover> unread = folder_.members();
  std::erase_if(unread,
                [&](const Folder::Leftover& leftover) { return salvage(leftover, holding); });
  for (const Folder::Leftover& leftover : unread) {
    holding.damaged |= !leftover.is_set_back_by(holding.copy.value_or(Roster{}));
  }
  holding.came_after(folder_.last_generation());
  reported_ = holding.copy;
  is_set_aside_ = false;
  entered_ = holding.entered;
  try {
    set_copy_aside_for(holding.known);
    if (has_left_its_copy(holding)) {
      remove_own_copy();
      holding.forget_copy();
    }
  } catch (const std::exception& error) {
    spdlog::warn("records: cannot set a copy aside yet: {}", error.what());
  }
  return holding;
}

/// What can't be read or copied stays, in case the cause passes.
bool RealReplica::salvage(const Folder::Leftover& leftover, Holding& holding) {
  try {
    if (const auto copy = server_.salvage(leftover, stopping_))
      folder_.keep_if_better(*copy, holding);
  } catch (const std::exception& error) {
    if (stopping_) throw;
    spdlog::warn("records: cannot read {}: {}", leftover.path.native(), error.what());
    return false;
  }
  folder_.remove(leftover.path);
  return true;
}

void RealReplica::set_copy_aside_for(const Roster& roster) {
  if (!reported_ || is_set_aside_ || !is_set_back(roster, *reported_)) return;
  folder_.set_own_copy_aside(*reported_);
  is_set_aside_ = true;
}

void RealReplica::make_way_for(const Roster& roster) {
  if (is_set_back(roster, entered_)) {
    for (const Folder::Leftover& leftover : folder_.members()) folder_.keep(leftover);
  }
  if (!reported_ || !is_set_back(roster, *reported_)) return;
  folder_.set_own_copy_aside(*reported_);
  if (must_make_way(*reported_, roster)) remove_own_copy();
}

void RealReplica::remove_own_copy() {
  std::error_code error;
  std::filesystem::remove(folder_.own_file("copy"), error);
  if (error) fail("cannot remove the copy of the records: {}", error.message());
  reported_.reset();
}

void RealReplica::start(const Seat& self, const Launch& launch) {
  launch_ = launch;
  table_ = std::make_shared<Table>(gateway_, launch.roster.position.generation);
  const auto work = [this, self, launch] {
    member_folder_ = folder_.member(launch.roster.position.generation, self.life);
    tidied_at_.reset();
    history_ = {};
    if (launch.founding) wait_for_turn(self, launch.roster.seats);
    try {
      make_way_for(launch.roster);
      folder_.write_roster("entered", entered_ = launch.roster);
      folder_.confirm_name();
      process_.emplace(server_.member(self, launch, tls_));
    } catch (const std::exception& error) {
      start_failure_ = error.what();
    }
    return true;
  };
  background_.run(work, log_failure("start etcd"));
}

void RealReplica::inspect(std::function<void(Standing)> done) {
  background_.run([this, table = table_] { return look(table); },
                  [done = std::move(done)](std::optional<Standing> standing, const std::string&) {
                    done(std::move(standing).value_or(Standing{}));
                  });
}

/// A member is not given up for a disk that hangs: no other could start there, and its vote is of
/// use again afterwards.
void RealReplica::wait_for_disk() const { os::write_file(member_folder_ / "probe", ""); }

Standing RealReplica::look(const std::shared_ptr<Table>& table) {
  if (!process_) return {.failure = start_failure_};
  if (const auto code = process_->exit_code()) return {.failure = server_.obituary(*code)};
  if (table->is_damaged()) return {.failure = "etcd's database is damaged"};
  const Pulse pulse = pulse_of(gateway_);
  if (pulse == Pulse::silent) {
    wait_for_disk();
    return {.stands_still = true};
  }
  relieve_quota(gateway_);
  std::optional<VersionedRoster> found;
  try {
    found = table->roster();
  } catch (const Failure&) {
    const bool leads = pulse_of(gateway_) == Pulse::leads;
    const auto asked = std::chrono::steady_clock::now();
    if (leads) wait_for_disk();  // Its heartbeats hang with the disk, and the others elect another.
    const bool has_hung = std::chrono::steady_clock::now() - asked > std::chrono::seconds(1);
    return {.leads_in_vain = leads && !has_hung, .learnt = revision_learnt(gateway_)};
  }
  if (!found) return {};
  Standing standing{.roster = found->roster, .roster_version = found->version};
  for (const auto& [life, listed] : list_members()) standing.members.push_back(life);
  is_alone_ = without_learner(found->roster.seats).size() == 1;
  tidy();
  reserve_growth(member_folder_);
  history_.trim(gateway_);
  scrub(table);
  standing.damage = damage_;
  standing.leads = pulse == Pulse::leads;
  standing.has_set_aside = folder_.has_set_aside();
  return standing;
}

/// The member serves, so it has all that a damaged copy had.
void RealReplica::scrub(const std::shared_ptr<Table>& table) {
  const Scrubber::Findings findings = scrubber_.poll(member_folder_, table);
  if (!findings.in_member.empty()) damage_ = findings.in_member;
  if (!findings.in_own_files) return;
  copy_from(*table);
  folder_.write_roster("entered", entered_);
  folder_.write_roster("known", known_);
}

std::map<Life, RealReplica::Listed> RealReplica::list_members() {
  std::map<Life, Listed> members;
  const Json list = gateway_.call("cluster/member/list", Json::object(), call_timeout);
  for (const Json& member : list.at("members")) {
    members[life_in(member.at("peerURLs").at(0))] = {member.at("ID"),
                                                     member.value("isLearner", false)};
  }
  return members;
}

/// Runs only while the member serves, when it holds all that an unreadable leftover did, unless
/// the records have been set back since.
void RealReplica::tidy() {
  const auto now = std::chrono::steady_clock::now();
  if (tidied_at_ && now - *tidied_at_ < tidy_period) return;
  tidied_at_ = now;
  for (const Folder::Leftover& leftover : folder_.members()) {
    if (leftover.path == member_folder_ || leftover.is_set_back_by(entered_)) continue;
    folder_.remove(leftover.path);
  }
  shrink_if_wasteful(gateway_);
}

/// The node may have waited for hours since it read its disk, and was chosen for what it said then.
Copy RealReplica::read_own_copy() const {
  if (!reported_) return {};
  std::optional<Copy> copy = read_copy(folder_.own_file("copy"));
  const Position found = copy ? copy->roster.position : Position{};
  if (found != reported_->position) {
    fail("the copy of the records on this node's disk has been removed or replaced");
  }
  return std::move(copy).value_or(Copy{});
}

bool RealReplica::has_copy_after(const Copy& backup) const {
  return reported_ && reported_->belongs_to(backup.roster.cluster_life) &&
         is_later(*reported_, backup.roster);
}

/// Machines that were added since the backup may hold its jobs' pieces by now. A restore must work
/// whatever has become of the records that it replaces.
void RealReplica::keep_later_nodes(Copy& backup) const {
  if (!has_copy_after(backup)) return;
  std::map<std::string, Bytes> nodes;
  try {
    for (const auto& [key, value] : read_own_copy().records) {
      if (!key.starts_with(control::keys::node)) continue;
      control::from_record<control::NodeRecord>({key, value});
      nodes[key] = value;
    }
  } catch (const Failure& failure) {
    return spdlog::warn("records: the nodes are set back too: {}", failure.what());
  }
  std::erase_if(backup.records, [&](const auto& record) { return nodes.contains(record.first); });
  backup.records.insert(backup.records.end(), nodes.begin(), nodes.end());
}

/// A restore must work though what it replaces can't be read.
Bytes RealReplica::describe_replaced(const Copy& backup) const {
  try {
    const Copy replaced = read_own_copy();
    return has_copy_after(backup) ? control::setback_over(replaced.records, backup.records)
                                  : control::setback_over(replaced.records);
  } catch (const Failure& failure) {
    spdlog::warn("records: the forgotten jobs can't be listed: {}", failure.what());
    return {};
  }
}

void RealReplica::seed(Seed seed, std::function<void(bool)> done) {
  const auto work = [this, seed, table = table_, roster = launch_.roster,
                     opening = openings_.load(),
                     backup = seed == Seed::backup ? std::exchange(backup_, {}) : nullptr] {
    Copy first = seed == Seed::backup ? *backup : read_own_copy();
    if (seed == Seed::backup) keep_later_nodes(first);
    const auto can_go_on = [&] {
      return stopping_ || openings_ != opening || process_->exit_code() || has_leader(gateway_);
    };
    os::wait_until(can_go_on, election_limit);
    if (openings_ != opening) fail("its member has been given up");
    if (seed != Seed::own_copy) {
      first.records.emplace_back(setback_prefix + std::to_string(roster.position.generation),
                                 seed == Seed::backup ? describe_replaced(*backup) : Bytes());
    }
    if (!roster.is_first_generation() || !folder_.is_first_start()) note_restart(first);
    table->seed(first, roster,
                [&] { return stopping_ || openings_ != opening || process_->exit_code(); });
    folder_.end_first_start();
    return true;
  };
  background_.run(work, tell_outcome("seed the new generation", std::move(done)));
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
  const std::map<Life, Listed> members = list_members();
  const auto listed = members.find(change.seat.life);
  VersionedRoster current{*basis.roster, basis.roster_version};
  for (const Step& step : steps_of(change, *basis.roster)) {
    if (step.kind == Step::Kind::set_seats) {
      current = table.set_roster(current.roster.reseated(step.seats), current.version);
    } else if (step.kind == Step::Kind::add_member) {
      gateway_.call("cluster/member/add",
                    {{"peerURLs", {peer_url(change.seat)}}, {"isLearner", change.seat.learner}},
                    call_timeout);
    } else if (step.kind == Step::Kind::promote_member) {
      if (listed == members.end()) fail("the learner has been removed");
      if (!listed->second.learner) continue;
      gateway_.call("cluster/member/promote", {{"ID", listed->second.id}}, call_timeout);
    } else if (listed != members.end()) {
      gateway_.call("cluster/member/remove", {{"ID", listed->second.id}}, call_timeout);
    }
  }
  return current.roster;
}

void RealReplica::hand_lead_to(Life life) {
  const auto work = [this, life] {
    if (pulse_of(gateway_) != Pulse::leads) return false;
    gateway_.call("maintenance/transfer-leadership", {{"targetID", list_members().at(life).id}},
                  call_timeout);
    return true;
  };
  background_.run(work, log_failure("hand etcd's lead on"));
}

void RealReplica::await(const Roster& roster, std::function<void(bool)> done) {
  const auto work = [this, roster] {
    folder_.write_roster("entered", roster);
    return true;
  };
  background_.run(work, tell_outcome("note an order", std::move(done)));
}

void RealReplica::remember(const Roster& known, std::function<void(bool)> done) {
  const auto work = [this, known] {
    if (known.past.founder != 0 && known.past.founder != folder_.last_generation().founder)
      folder_.write_roster("generation", known);
    folder_.write_roster("known", known_ = known);
    if (!process_) set_copy_aside_for(known);
    return true;
  };
  background_.run(work, tell_outcome("note the keepers", std::move(done)));
}

}  // namespace adhex::etcd
