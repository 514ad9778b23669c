#include "control/agent.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace adhex::control {
namespace {

constexpr int heartbeats_per_silence = 6;
/// Longer than any way up the tree. Nodes whose views differ can pass a review in a circle.
constexpr std::size_t longest_path = 6;

}  // namespace

Agent::Agent(Host& host, Records& records, NodeSettings settings, Workshop& workshop)
    : host_(host),
      records_(records),
      settings_(std::move(settings)),
      workshop_(workshop),
      relay_(host, settings_.silence / heartbeats_per_silence,
             std::bind_front(&Agent::take_news, this)),
      applicant_(host, settings_, records, relay_, workshop, [this] { follow_new_leader(); }),
      vitals_(host, applicant_),
      driver_link_(host, settings_.silence / heartbeats_per_silence, applicant_, workshop),
      gateway_(host, applicant_, records),
      election_(
          host, records, settings_.address, settings_.silence,
          {std::bind_front(&Agent::lead, this), std::bind_front(&Applicant::hear_of, &applicant_),
           std::bind_front(&Gateway::set_obstacle, &gateway_)}) {
  host.listen(Channel::cluster, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
    receive(from, decode_message(bytes));
  }));
  if (settings_.computes) host.after(1s, lifetime_.bind([this] { review(); }));
}

void Agent::receive(const NodeName& from, const Message& message) {
  std::visit(Overloaded{
                 [&](const Seek& seek) { applicant_.receive(from, seek); },
                 [&](const LeaderId& leader) { applicant_.hear_of(leader); },
                 [&](const Challenge& challenge) { applicant_.receive(from, challenge); },
                 [&](const Heartbeat& heartbeat) { relay_.receive(from, heartbeat); },
                 [&](const Bulletin& bulletin) { relay_.receive(from, bulletin); },
                 [&](const Probe& probe) { pass_on(from, probe); },
                 [&](const Review& review) { pass_on(from, review); },
                 [&](const Assign& assign) { driver_link_.receive(assign); },
                 [&](const Order& order) { driver_link_.receive(order); },
                 [&](const Recorded& recorded) { driver_link_.receive(recorded); },
                 [&](const Echo& echo) { vitals_.receive(from, echo); },
                 [&](const Word& word) { obey(word); },
                 [&](const Answer& answer) { gateway_.receive(answer); },
                 [&](const auto& /*for_the_leader*/) {
                   if (leader_) leader_->receive(from, message);
                 },
             },
             message);
}

void Agent::pass_on(const NodeName& from, Probe probe) {
  if (++probe.hop < probe.route.size()) {
    send(host_, probe.route[probe.hop], probe);
  } else if (leader_ && !probe.route.empty()) {
    leader_->receive(from, probe);
  }
}

void Agent::pass_on(const NodeName& from, Review review) {
  if (review.path.empty()) return;
  if (review.answered) {
    review.path.pop_back();
    review.path.empty() ? workshop_.collect(review.holdings)
                        : send(host_, review.path.back(), review);
  } else if (leader_) {
    leader_->receive(from, review);
  } else if (review.path.size() < longest_path && !relay_.uplink().empty()) {
    review.path.push_back(host_.name());
    send(host_, relay_.uplink(), review);
  }
}

/// In a large cluster each node asks less often, so that the leader's work stays the same.
void Agent::review() {
  if (!relay_.uplink().empty()) {
    store::Holdings holdings = workshop_.review();
    if (!holdings.empty())
      send(host_, relay_.uplink(), Review{std::move(holdings), {host_.name()}});
  }
  const Duration period = std::max<Duration>(1s, static_cast<int>(view_->members.size()) * 10ms);
  host_.after(period, lifetime_.bind([this] { review(); }));
}

void Agent::take_news(const Bulletin& news) {
  for (const Seat& seat : news.seats) host_.learn_address(seat.member.name, seat.member.address);
  // The cluster was made afresh while this node was paused or cut off, so job ids will recur.
  const bool new_life = view_->life.id != 0 && view_->life.id != news.life.id;
  if (new_life) driver_link_.forget_jobs();
  if (new_life || news.since == 0 || !news.seats.empty()) {
    view_ = std::make_shared<const View>(relay_.board().view());
    workshop_.set_view(view_);
    records_.set_view(*view_);
  }
  applicant_.hear_of(news.leader);
  gateway_.set_obstacle({});  // Only a leader that has read the records has news.
  for (const Word& word : news.words) obey(word);
}

void Agent::obey(const Word& word) {
  driver_link_.receive(word);
  workshop_.obey(word);
}

void Agent::follow_new_leader() {
  if (leader_ && leader_->term() < applicant_.leader().term) step_down(leader_->term(), {});
  gateway_.repeat_all();
  driver_link_.repeat_all();
}

void Agent::lead(const LeaderId& self, const NodeName& previous) {
  applicant_.hear_of(self);
  leader_ =
      std::make_unique<Leader>(Leader::Surroundings{host_, settings_, records_, workshop_, relay_},
                               self, previous, std::bind_front(&Agent::step_down, this, self.term));
}

/// A node that can't read the records leaves the others time to take over.
void Agent::step_down(std::uint64_t term, const std::string& obstacle) {
  host_.after({}, lifetime_.bind([this, term, obstacle] {
    if (!leader_ || leader_->term() != term) return;
    spdlog::warn("{} leads no more: {}", host_.name(),
                 obstacle.empty() ? "it lost the claim, or the records" : obstacle);
    leader_.reset();
    applicant_.resign();
    gateway_.set_obstacle(obstacle);
    election_.stand(obstacle.empty() ? Duration{} : 10 * settings_.silence);
  }));
}

void Agent::may_read(const User& user, JobId job, std::function<void(bool)> answer) {
  const Bytes request = jobs::encode_request(jobs::Status{job});
  gateway_.ask(user, request, [answer = std::move(answer)](const Bytes& bytes) {
    const jobs::Reply reply = jobs::decode_reply(bytes);
    if (!std::holds_alternative<jobs::Unavailable>(reply)) {
      answer(std::holds_alternative<JobStatus>(reply));
    }
  });
}

void Agent::fetch_job(const User& user, JobId job, std::function<void(std::optional<Job>)> answer) {
  const Bytes request = jobs::encode_request(jobs::GetResult{job, true});
  gateway_.ask(user, request, [answer = std::move(answer)](const Bytes& bytes) {
    jobs::Reply reply = jobs::decode_reply(bytes);
    if (std::holds_alternative<jobs::Unavailable>(reply)) return;
    auto* result = std::get_if<jobs::Result>(&reply);
    answer(result == nullptr ? std::nullopt : std::optional(std::move(result->job)));
  });
}

void Agent::fetch_view(std::function<void(std::optional<View>)> answer) {
  const Bytes request = jobs::encode_request(jobs::GetView{});
  gateway_.ask({host_.name()}, request, [answer = std::move(answer)](const Bytes& bytes) {
    jobs::Reply reply = jobs::decode_reply(bytes);
    auto* view = std::get_if<View>(&reply);
    answer(view == nullptr ? std::nullopt : std::optional(std::move(*view)));
  });
}

}  // namespace adhex::control
