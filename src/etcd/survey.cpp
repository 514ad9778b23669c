#include "etcd/survey.hpp"

#include "base/codec.hpp"
#include "etcd/founding.hpp"
#include "etcd/lines.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration freshness = 3s;
/// A node that is silent for this long may have moved.
constexpr Duration missed_after = 1s;
/// For a keeper that has moved, until the leader has given up its former address.
constexpr Duration time_to_be_admitted = 10s;

struct Question {
  std::uint64_t round = 0;
  Duration asked{};
  std::string address;
  Roster known;
  std::optional<std::uint64_t> order;  ///< The one that the asker obeys.
  std::set<NodeName> missed;
  std::uint64_t disk = 0;
  ADHEX_FIELDS(round, asked, address, known, order, missed, disk)
};

struct SurveyAnswer {
  std::uint64_t round = 0;
  Duration asked{};
  Report report;
  std::map<NodeName, std::string> addresses;  ///< Of those that the asker misses.
  ADHEX_FIELDS(round, asked, report, addresses)
};

struct End {
  Life life = 0;
  ADHEX_FIELDS(life)
};

struct Await {
  Roster roster;
  ADHEX_FIELDS(roster)
};

struct Witness {
  Life life = 0;
  std::uint64_t number = 0;
  ADHEX_FIELDS(life, number)
};

struct Witnessed {
  std::uint64_t number = 0;
  ADHEX_FIELDS(number)
};

using Message = std::variant<Question, SurveyAnswer, Launch, End, Await, Witness, Witnessed>;

std::set<NodeName> at_least(Duration span, const std::map<NodeName, Duration>& spans) {
  std::set<NodeName> nodes;
  for (const auto& [node, its] : spans) {
    if (its >= span) nodes.insert(node);
  }
  return nodes;
}

}  // namespace

Survey::Survey(Host& host, Hooks hooks)
    : host_(host), hooks_(std::move(hooks)), round_(host.random()) {
  host.listen(Channel::records, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
    receive(from, bytes);
  }));
}

void Survey::ask(const std::set<NodeName>& nodes, Duration period) {
  const Report own = hooks_.own();
  Question asked{round_, host_.now(), own.seat.address, line_of(own.holding)};
  if (own.orders.contains(host_.name())) asked.order = own.orders.at(host_.name());
  asked.missed = silent_for(missed_after);
  asked.disk = own.seat.disk;
  const Bytes question = encode(Message(asked));
  for (auto* spans : {&silence_, &unreadiness_})
    std::erase_if(*spans, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeName& node : nodes) {
    if (node == host_.name()) continue;
    silence_[node] += period;
    unreadiness_[node] += period;
    try_another_address(node);
    host_.send(node, Channel::records, question);
  }
  ask_where_seen(asked.known, question);
}

/// A leader that has lost its quorum still gives out the former addresses of keepers that have
/// moved. Under that view they can be reached only as twins.
void Survey::ask_where_seen(const Roster& roster, const Bytes& question) {
  for (const auto& [node, address] : std::exchange(seen_, {})) {
    const auto seat = std::ranges::find(roster.seats, node, &Seat::node);
    if (!addressed_.contains(node) || seat == roster.seats.end() || seat->address == address)
      continue;
    host_.learn_address(twin_name(node, address), address);
    host_.send(twin_name(node, address), Channel::records, question);
  }
}

void Survey::tell(const NodeName& node, const Launch& launch) {
  host_.send(node, Channel::records, encode(Message(launch)));
}

void Survey::tell_to_end(const Seat& seat) {
  host_.send(seat.node, Channel::records, encode(Message(End{seat.life})));
}

void Survey::tell_to_await(const NodeName& node, const Roster& roster) {
  host_.send(node, Channel::records, encode(Message(Await{roster})));
}

void Survey::ask_to_witness(const Seat& seat, std::uint64_t number) {
  host_.send(seat.node, Channel::records, encode(Message(Witness{seat.life, number})));
}

void Survey::forget() {
  round_ = host_.random();
  heard_.clear();
}

Reports Survey::reports() const {
  Reports all = reports_of_all_lines();
  const Roster line = all.at(host_.name()).holding.known;
  return seen_from(line, std::move(all));
}

Reports Survey::reports_of_all_lines() const {
  Reports reports{{host_.name(), hooks_.own()}};
  for (const auto& [node, heard] : heard_) {
    if (heard.report && host_.now() - heard.asked <= freshness)
      reports.emplace(node, *heard.report);
  }
  return reports;
}

std::map<NodeName, std::uint64_t> Survey::orders() const {
  std::map<NodeName, std::uint64_t> orders;
  for (const auto& [node, shown] : shown_) {
    if (host_.now() - shown.at <= freshness) orders[node] = shown.order;
  }
  return orders;
}

std::set<NodeName> Survey::askers() const {
  std::set<NodeName> nodes;
  for (const auto& [node, asked] : asked_by_) {
    if (host_.now() - asked.at <= freshness) nodes.insert(node);
  }
  return nodes;
}

std::set<NodeName> Survey::nodes_at(const std::string& address) const {
  std::set<NodeName> nodes;
  for (const auto& [node, its] : told_) {
    if (its == address) nodes.insert(node);
  }
  return nodes;
}

std::map<NodeName, std::size_t> Survey::missed_counts() const {
  std::map<NodeName, std::size_t> counts{{host_.name(), silent_for(missed_after).size()}};
  for (const NodeName& node : askers()) counts.emplace(node, asked_by_.at(node).missed);
  return counts;
}

Duration Survey::round_trip(const NodeName& node) const {
  return heard_.contains(node) ? heard_.at(node).took : Duration{};
}

std::set<NodeName> Survey::silent_for(Duration span) const { return at_least(span, silence_); }

std::set<NodeName> Survey::unready_for(Duration span) const { return at_least(span, unreadiness_); }

void Survey::suggest(const NodeName& node, const std::string& address) {
  if (addressed_.contains(node)) return;
  std::vector<std::string>& addresses = suggested_[node];
  if (addresses.empty()) host_.learn_address(node, address);
  if (std::ranges::count(addresses, address) == 0) addresses.push_back(address);
}

void Survey::introduce(const Roster& roster) {
  for (const Seat& seat : roster.seats) suggest(seat.node, seat.address);
}

void Survey::address_is_known(const NodeName& node) {
  addressed_.insert(node);
  suggested_.erase(node);
}

void Survey::heard_from(const NodeName& node, const std::string& address) {
  host_.learn_address(node, address);
  told_[node] = address;
  address_is_known(node);
}

/// Keepers that chose differently between two processes of one name would never found together. So
/// all prefer the one whose disk has the seat, once it has been heard to run beside the other.
bool Survey::speaks_for(const NodeName& node, const Process& process) {
  const Duration now = host_.now();
  std::map<Process, Spoken>& processes = processes_[node];
  std::erase_if(processes, [&](const auto& one) { return now - one.second.last > freshness; });
  Spoken& spoken = processes.try_emplace(process, Spoken{now}).first->second;
  spoken.last = now;
  if (processes.size() == 1) return true;
  const Roster roster = line_of(hooks_.own().holding);
  const auto seat = std::ranges::find(roster.seats, node, &Seat::node);
  const auto rank = [&](const Process& one) {
    return std::pair(seat != roster.seats.end() && seat->disk == one.first, one);
  };
  return std::ranges::none_of(processes, [&](const auto& other) {
    return other.second.last > spoken.first && rank(other.first) > rank(process);
  });
}

/// A view may still lead to the address that a keeper has left. An impostor's answer from there
/// would show that keeper's life as over, and cost it its seat.
bool Survey::may_hide_its_keeper(const Report& report) const {
  const Roster known = hooks_.own().holding.known;
  const NodeName& node = report.seat.node;
  return is_impostor(report, known) &&
         std::ranges::find(known.seats, node, &Seat::node)->address != report.seat.address &&
         !silent_for(time_to_be_admitted).contains(node);
}

/// At random, since a fixed turn could keep step with the dials that time out.
void Survey::try_another_address(const NodeName& node) {
  const auto found = suggested_.find(node);
  if (found == suggested_.end() || found->second.size() < 2) return;
  host_.learn_address(node, found->second[host_.random() % found->second.size()]);
}

void Survey::receive(const NodeName& from, const Bytes& bytes) {
  const Message message = decode<Message>(bytes);
  const auto answer_to = [&](const Question& question) {
    SurveyAnswer answer{question.round, question.asked, hooks_.own()};
    for (const NodeName& node : question.missed) {
      if (const auto told = told_.find(node); told != told_.end()) answer.addresses.insert(*told);
    }
    host_.send(from, Channel::records, encode(Message(std::move(answer))));
  };
  // A twin has no say, but must learn that the records are served, or it might serve its own.
  if (from != without_twin_mark(from)) {
    const auto* question = std::get_if<Question>(&message);
    if (question != nullptr && hooks_.own().state == Report::State::serving) answer_to(*question);
    return;
  }
  const auto on_question = [&](const Question& question) {
    if (speaks_for(from, {question.disk, question.address})) heard_from(from, question.address);
    hooks_.heard_of(from, question.known);
    asked_by_[from] = {host_.now(), question.missed.size()};
    shown_.erase(from);
    if (question.order) shown_[from] = {host_.now(), *question.order};
    answer_to(question);
  };
  const auto on_answer = [&](const SurveyAnswer& answer) {
    if (answer.round != round_) return;
    const Seat& seat = answer.report.seat;
    if (speaks_for(from, {seat.disk, seat.address}) && !may_hide_its_keeper(answer.report))
      take(from, {answer.asked, answer.report});
    for (const auto& [node, address] : answer.addresses) {
      suggest(node, address);
      seen_[node] = address;
    }
  };
  const auto on_end = [&](const End& end) { hooks_.told_to_end(from, end.life); };
  const auto on_await = [&](const Await& await) { hooks_.told_to_await(await.roster); };
  const auto on_witness = [&](const Witness& asked) {
    hooks_.asked_to_witness(asked.life, lifetime_.bind([this, from, asked] {
      host_.send(from, Channel::records, encode(Message(Witnessed{asked.number})));
    }));
  };
  const auto on_witnessed = [&](const Witnessed& answer) { hooks_.witnessed(answer.number); };
  std::visit(Overloaded{on_question, on_answer, hooks_.launched, on_end, on_await, on_witness,
                        on_witnessed},
             message);
}

void Survey::take(const NodeName& from, Heard heard) {
  if (const auto old = heard_.find(from); old != heard_.end() && old->second.asked >= heard.asked) {
    return;
  }
  silence_.erase(from);
  heard_from(from, heard.report->seat.address);
  const Holding& holding = heard.report->holding;
  if (holding.copy) introduce(*holding.copy);
  introduce(holding.entered);
  hooks_.heard_of(from, line_of(holding));
  if (heard.report->state != Report::State::opening &&
      !is_impostor(*heard.report, hooks_.own().holding.known))
    unreadiness_.erase(from);
  heard.took = host_.now() - heard.asked;
  heard_[from] = std::move(heard);
}

}  // namespace adhex::etcd
