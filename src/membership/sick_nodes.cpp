#include "membership/sick_nodes.hpp"

#include <algorithm>

#include "protocol/cost_model.hpp"
#include "protocol/crowd.hpp"

namespace adhex::membership {
namespace {

constexpr Duration judging_period = 500ms;
constexpr Duration complaints_last = 1500ms;
/// Several reports may be lost in a row.
constexpr Duration defects_last = 3s;
constexpr Duration hangs_last = 5min;
constexpr int least_witnesses = 2;
/// Any less, and a job that stalls for another reason would have a slow link count for too much.
constexpr double least_pace = 0.1;
/// As an epoch begins, nodes touch fresh memory and open links, and so answer late. Among many,
/// some would always be blamed for that.
constexpr Duration wide_jobs_settle = 12s;
constexpr Duration trials_last = 12s;
constexpr std::size_t starved_trials = 3;
constexpr double starving_pace = 1.0 / 3;
constexpr double crowded_pace = 0.7;

}  // namespace

int fewer_health_messages(std::size_t nodes) { return crowd::is_large(nodes) ? 4 : 1; }

SickNodes::SickNodes(Host& host, std::uint64_t term, MemberTable& members, JobLoads loads)
    : host_(host),
      members_(members),
      loads_(std::move(loads)),
      link_trials_(host, term, members, loads_) {
  lifetime_.repeat(host, judging_period, [this] { tick(); });
}

void SickNodes::receive(const NodeName& from, const control::HealthReport& report) {
  // Each stall may get it marked down, so that it never reports while it is up.
  if (report.stalls && !members_.single_machine() && members_.find(from) != nullptr)
    members_.health(from).blame_stalls(host_.now());
  if (!members_.answers(from)) return;
  heard_[from] = {host_.now(), report.slow_links};
  members_.set_defect(from, report.defect ? report.defect : own_finding(from));
  if (report.doubted_link && !members_.single_machine())
    link_trials_.doubt(from, *report.doubted_link);
  if (report.slow_disk) members_.health(from).blame_disk(host_.now());
}

void SickNodes::receive(const control::SpeedReport& report) {
  if (!members_.answers(report.node)) return;
  judge_cores(report);
  if (!(report.seconds > 0)) return;
  Trial& trial = trials_[report.node];
  trial.rate = 1 / report.seconds / members_.find(report.node)->record.offer.capacity.speed;
  trial.time = host_.now();
  trial.is_new = !report.starved;
  if (!report.starved) return trial.starved_paces.clear();
  trial.starved_paces.push_back(pace_beside_others(report.node, trial.rate));
  if (trial.starved_paces.size() > starved_trials) trial.starved_paces.pop_front();
  // Trials on busy cores scatter widely, so it takes several in a row that are far too slow.
  const double best = std::ranges::max(trial.starved_paces);
  if (trial.starved_paces.size() == starved_trials && best < starving_pace)
    members_.health(report.node).blame_starving(host_.now(), best);
}

/// On a host that is overloaded, idle nodes have no more left. A job of several nodes compares them
/// itself, and its network takes a part of each one's cores.
void SickNodes::judge_cores(const control::SpeedReport& report) {
  Cores& own = cores_[report.node];
  if (!is_current(std::exchange(own.time, host_.now())) || !report.left_to_blocks)
    own.left_to_blocks.clear();
  own.left_idle = report.left_idle;
  if (report.left_to_blocks) own.left_to_blocks.push_back(*report.left_to_blocks);
  if (own.left_to_blocks.size() > starved_trials) own.left_to_blocks.pop_front();
  if (own.left_to_blocks.size() < starved_trials) return;
  std::vector<double> idle;
  for (const auto& [node, cores] : cores_) {
    if (cores.left_idle && is_current(cores.time)) idle.push_back(*cores.left_idle);
  }
  if (idle.empty()) return;
  const auto median = idle.begin() + std::ssize(idle) / 2;
  std::ranges::nth_element(idle, median);
  const double left = std::ranges::max(own.left_to_blocks);
  const auto spreads_from_it = [&](const JobLoad& job) {
    return job.nodes.size() > 1 && std::ranges::count(job.nodes, report.node) > 0;
  };
  if (left < crowded_pace * *median && std::ranges::none_of(loads_(), spreads_from_it))
    members_.health(report.node).blame_starving(host_.now(), left / *median);
}

/// If all others are busy, their last trials count: they would make new ones if they starved.
double SickNodes::pace_beside_others(const NodeName& node, double rate) const {
  std::vector<double> rates;
  std::vector<double> earlier;
  for (const auto& [other, trial] : trials_) {
    if (other != node) (is_current(trial.time) ? rates : earlier).push_back(trial.rate);
  }
  if (rates.empty()) rates = std::move(earlier);
  if (rates.empty()) return 1;
  const auto median = rates.begin() + (std::ssize(rates) - 1) / 2;
  std::ranges::nth_element(rates, median);
  return rate / *median;
}

bool SickNodes::is_current(Duration trial) const {
  return host_.now() - trial < trials_last * fewer_health_messages(members_.nodes().size());
}

/// A node that is busy now counts with its last trial, so that a lone spare has a yardstick.
void SickNodes::judge_trials() {
  std::erase_if(trials_, [this](const auto& of) { return !members_.answers(of.first); });
  if (trials_.size() < 2) return;
  std::vector<double> rates;
  for (const auto& [node, trial] : trials_) rates.push_back(trial.rate);
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  for (auto& [node, trial] : trials_) {
    if (std::exchange(trial.is_new, false))
      members_.health(node).take_trial(host_.now(), trial.rate / *median);
  }
}

/// A median node that starves is no yardstick.
void SickNodes::measure(Rates rates) {
  if (rates.size() < 2) return;
  std::ranges::sort(rates);
  const auto [median, median_node] = rates[rates.size() / 2];
  if (members_.health(*median_node).starves(host_.now())) return;
  for (const auto& [rate, node] : rates) {
    const control::Offer& offer = members_.find(*node)->record.offer;
    const double available = offer.keeper ? 1 - cost::keeper_threads / offer.capacity.threads : 1;
    members_.health(*node).measure(host_.now(), rate / median, available);
  }
}

void SickNodes::blame_for_hang(const NodeName& node) {
  const MemberEntry* member = members_.find(node);
  if (member == nullptr) return;
  hangs_[node] = {host_.now(), member->record.offer.incarnation};
  if (!member->defect) members_.set_defect(node, own_finding(node));
}

std::optional<Defect> SickNodes::own_finding(const NodeName& node) const {
  if (!hangs_.contains(node)) return std::nullopt;
  return Defect{Defect::Kind::threads, "had a computation that never ended; restart it"};
}

void SickNodes::tick() {
  std::erase_if(hangs_, [this](const auto& of) {
    const MemberEntry& node = *members_.find(of.first);
    const bool over = host_.now() - of.second.time >= hangs_last ||
                      node.record.offer.incarnation != of.second.incarnation;
    if (over && node.has(Defect::Kind::threads)) members_.set_defect(of.first, std::nullopt);
    return over;
  });
  std::erase_if(heard_, [this](const auto& of) {
    const bool expired = host_.now() - of.second.time >=
                         defects_last * fewer_health_messages(members_.nodes().size());
    if (expired) members_.set_defect(of.first, own_finding(of.first));
    return expired;
  });
  std::erase_if(cores_, [this](const auto& of) { return !is_current(of.second.time); });
  judge_trials();
  link_trials_.tick();
  const std::set<NodeName> blamed = blamed_links();
  const auto was_blamed = [this](const auto& of) {
    return of.second.health.is_link_blamed(host_.now());
  };
  if (!blamed.empty() || std::ranges::any_of(members_.nodes(), was_blamed)) judge_links(blamed);
  members_.publish_health();
}

/// If many are blamed, it is the network.
std::set<NodeName> SickNodes::blamed_links() const {
  std::map<NodeName, int> witnesses;
  for (const auto& [witness, heard] : heard_) {
    if (host_.now() - heard.time > complaints_last * fewer_health_messages(members_.nodes().size()))
      continue;
    for (const NodeName& node : heard.slow_links) ++witnesses[node];
  }
  std::set<NodeName> blamed = link_trials_.slow();
  for (const auto& [node, count] : witnesses) {
    if (count >= least_witnesses && members_.answers(node)) blamed.insert(node);
  }
  if (3 * blamed.size() > members_.nodes().size()) blamed.clear();
  return blamed;
}

/// A job that a link holds back leaves even its busiest node idle, and by just as much. Complaints
/// end when a node is relieved, too, so their end counts only under the same load.
void SickNodes::judge_links(const std::set<NodeName>& blamed) {
  std::map<NodeName, double> paces;
  for (const NodeName& node : blamed) paces[node] = 1;
  std::set<NodeName> excused;
  for (const JobLoad& job : loads_()) {
    const bool settles = job.nodes.size() > crowd::few && job.running_since &&
                         host_.now() - *job.running_since < wide_jobs_settle;
    for (const NodeName& node : job.nodes) {
      if (blamed.contains(node)) {
        paces[node] = std::min(paces[node], std::max(job.busiest, least_pace));
        if (settles) excused.insert(node);
      } else if (job.running_since && job.nodes.size() > least_witnesses) {
        members_.health(node).acquit_link_if_blamed_after(*job.running_since);
      }
    }
  }
  for (const NodeName& node : excused) paces.erase(node);
  for (const auto& [node, pace] : paces) members_.health(node).blame_link(host_.now(), pace);
}

}  // namespace adhex::membership
