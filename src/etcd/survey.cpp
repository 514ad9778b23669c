#include "etcd/survey.hpp"

#include "base/codec.hpp"

namespace adhex::etcd {
namespace {

using namespace std::chrono_literals;

constexpr Duration freshness = 3s;

struct Question {
  std::uint64_t round = 0;
  Duration asked{};
  std::string address;
  Roster known;
  ADHEX_FIELDS(round, asked, address, known)
};

struct Answer {
  std::uint64_t round = 0;
  Duration asked{};
  Report report;
  ADHEX_FIELDS(round, asked, report)
};

using Message = std::variant<Question, Answer, Launch>;

}  // namespace

Survey::Survey(Host& host, Hooks hooks)
    : host_(host), hooks_(std::move(hooks)), round_(host.random()) {
  host.listen(Channel::records, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
    receive(from, bytes);
  }));
}

void Survey::ask(const std::set<NodeName>& nodes, Duration period) {
  const Report own = hooks_.own();
  const Bytes question =
      encode(Message(Question{round_, host_.now(), own.seat.address, own.holding.known}));
  std::erase_if(silence_, [&](const auto& entry) { return !nodes.contains(entry.first); });
  for (const NodeName& node : nodes) {
    if (node == host_.name()) continue;
    silence_[node] += period;
    host_.send(node, Channel::records, question);
  }
}

void Survey::tell(const NodeName& node, const Launch& launch) {
  host_.send(node, Channel::records, encode(Message(launch)));
}

void Survey::forget() {
  round_ = host_.random();
  heard_.clear();
}

Reports Survey::reports() const {
  Reports reports{{host_.name(), hooks_.own()}};
  for (const auto& [node, heard] : heard_) {
    if (heard.report && host_.now() - heard.asked <= freshness)
      reports.emplace(node, *heard.report);
  }
  return reports;
}

std::set<NodeName> Survey::silent_for(Duration span) const {
  std::set<NodeName> nodes;
  for (const auto& [node, silence] : silence_) {
    if (silence >= span) nodes.insert(node);
  }
  return nodes;
}

void Survey::introduce(const Roster& roster) {
  for (const Seat& seat : roster.seats) {
    if (!addressed_.contains(seat.node)) host_.learn_address(seat.node, seat.address);
  }
}

void Survey::receive(const NodeName& from, const Bytes& bytes) {
  const auto on_question = [&](const Question& question) {
    if (addressed_.insert(from).second) host_.learn_address(from, question.address);
    hooks_.heard_of(question.known);
    host_.send(from, Channel::records,
               encode(Message(Answer{question.round, question.asked, hooks_.own()})));
  };
  const auto on_answer = [&](const Answer& answer) {
    if (answer.round == round_) take(from, {answer.asked, answer.report});
  };
  std::visit(Overloaded{on_question, on_answer, hooks_.launched}, decode<Message>(bytes));
}

void Survey::take(const NodeName& from, Heard heard) {
  if (const auto old = heard_.find(from); old != heard_.end() && old->second.asked >= heard.asked) {
    return;
  }
  silence_.erase(from);
  const Holding& holding = heard.report->holding;
  if (holding.copy) introduce(*holding.copy);
  introduce(holding.entered);
  hooks_.heard_of(holding.known);
  heard_[from] = std::move(heard);
}

}  // namespace adhex::etcd
