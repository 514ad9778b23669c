#include "node/agent.hpp"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "protocol/crowd.hpp"

namespace adhex::node {
namespace {

constexpr int heartbeats_per_silence = 6;
/// Longer than any way up the tree. Nodes whose views differ can pass a review in a circle.
constexpr std::size_t longest_path = 6;

}  // namespace

Agent::Agent(Host& host, Records& records, control::NodeSettings settings,
             control::LocalServices& services)
    : host_(host, [this]() -> const Line& { return joiner_.leader().line; }),
      records_(records),
      settings_(std::move(settings)),
      services_(services),
      tree_(host_, settings_.silence / heartbeats_per_silence,
            std::bind_front(&Agent::take_news, this)),
      joiner_(host_, settings_, records, tree_, services,
              {[this] { follow_new_leader(); }, [this] { leave_line(); }}),
      monitor_(host_, settings_, records, joiner_),
      packet_check_(host_, records, tree_, [this] { admit_to_losing_packets(); }),
      reach_check_(host_, records, tree_, settings_.silence,
                   std::bind_front(&Agent::give_way, this)),
      warm_links_(host_, tree_, settings_.expected_nodes),
      copy_reporter_(host_, joiner_, tree_, services,
                     [this](const control::CopyReport& report) { pass_up(host_.name(), report); }),
      speed_trials_(host_, settings_, joiner_, tree_, services,
                    [this](const control::SpeedReport& report) { pass_up(host_.name(), report); }),
      driver_link_(host_, settings_.silence / heartbeats_per_silence, joiner_, records, services),
      forwarder_(host_, joiner_, records),
      election_(host_, records, {settings_.address, settings_.machine}, settings_.silence,
                {std::bind_front(&Agent::lead, this), std::bind_front(&Agent::hear_of, this),
                 std::bind_front(&CallForwarder::set_obstacle, &forwarder_), [this] {
                   return std::max(
                       tree_.state().silence(),
                       crowd::least_silence(settings_.silence, settings_.expected_nodes));
                 }}) {
  host.listen(Channel::cluster, lifetime_.bind([this](const NodeName& from, const Bytes& bytes) {
    joiner_.check_line();
    receive(from, control::decode_message(bytes));
  }));
  if (settings_.computes) host.after(1s, lifetime_.bind([this] { review(); }));
}

void Agent::receive(const NodeName& from, const control::Message& message) {
  std::visit(Overloaded{
                 [&](const control::Seek& seek) { joiner_.receive(from, seek); },
                 [&](const control::LeaderId& leader) { hear_of(leader); },
                 [&](const control::InLine& wrapped) { unwrap(from, wrapped); },
                 [&](const control::Challenge& challenge) { joiner_.receive(from, challenge); },
                 [&](const control::Heartbeat& heartbeat) { tree_.receive(from, heartbeat); },
                 [&](const control::StateUpdate& update) {
                   if (joiner_.moves_to(update.leader.line)) tree_.receive(from, update);
                 },
                 [&](const control::Probe& probe) { pass_on(from, probe); },
                 [&](const control::Review& review) { pass_on(from, review); },
                 [&](const control::CopyReport& report) { pass_up(from, report); },
                 [&](const control::SpeedReport& report) { pass_up(from, report); },
                 [&](const control::RollCall& call) { reach_check_.receive(from, call); },
                 [&](const control::Reach& reach) { reach_check_.receive(from, reach); },
                 [&](const control::Meet& meet) {
                   for (const NodeName& node : meet.nodes) host_.keep_link(node, true);
                 },
                 [&](const control::Assign& assign) { driver_link_.receive(assign); },
                 [&](const control::Order& order) { driver_link_.receive(order); },
                 [&](const control::Resume& resume) { driver_link_.receive(resume); },
                 [&](const control::Recorded& recorded) { driver_link_.receive(recorded); },
                 [&](const TimelineCopy& copy) { driver_link_.receive(copy); },
                 [&](const control::Echo& echo) { monitor_.receive(from, echo); },
                 [&](const control::JobNotice& notice) { obey(notice); },
                 [&](const control::Answer& answer) { forwarder_.receive(answer); },
                 [&](const control::ArchiveOrder& order) { run_errand(from, order); },
                 [&](const auto& /*for_the_leader*/) {
                   if (leader_) leader_->receive(from, message);
                 },
             },
             message);
}

/// After a change of line, the store keeps its former view until the new leader's comes. What it
/// unpacked meanwhile could be filed under a former life, and lost. The leader asks again.
void Agent::run_errand(const NodeName& leader, const control::ArchiveOrder& order) {
  if (view_->life.id == tree_.state().life().id) services_.run_errand(leader, order);
}

/// A node of another line is only told who leads in this one.
void Agent::unwrap(const NodeName& from, const control::InLine& wrapped) {
  const control::Message message = control::decode_message(wrapped.message);
  if (std::holds_alternative<control::InLine>(message)) return;
  if (joiner_.moves_to(wrapped.line) || std::holds_alternative<control::Seek>(message)) {
    receive(from, message);
  } else if (std::holds_alternative<control::Heartbeat>(message) && joiner_.leader().term != 0) {
    send(host_, from, joiner_.leader());
  }
}

void Agent::pass_on(const NodeName& from, control::Probe probe) {
  if (passed_laps_.is_repeat(probe)) return;
  if (probe.traffic && probe.hop == 1) probe.traffic = monitor_.traffic();
  if (++probe.hop < probe.route.size()) {
    send(host_, probe.route[probe.hop], probe);
  } else if (!probe.route.empty() && membership::PacketCheck::is_its_own(probe)) {
    packet_check_.receive(probe);
  } else if (!probe.route.empty() && leader_) {
    leader_->receive(from, probe);
  }
}

/// The leader's long probes then fail, and so do this node's requests to join again.
void Agent::admit_to_losing_packets() {
  if (!leader_) {
    send(host_, joiner_.leader().name,
         control::Suspects{.in_jobs = {{host_.name(), host_.name()}}});
  } else if (records_.health().keepers.size() > 1) {
    step_down(leader_->term(), host_.name() + " loses long packets");
  }
}

void Agent::give_way(const NodeName& keeper) {
  if (!leader_) return;
  election_.give_way();
  step_down(leader_->term(), keeper + " reaches more nodes than " + host_.name());
}

void Agent::pass_on(const NodeName& from, control::Review review) {
  if (review.path.empty()) return;
  if (review.answered) {
    review.path.pop_back();
    review.path.empty() ? services_.collect(review.holdings)
                        : send(host_, review.path.back(), review);
  } else if (leader_) {
    leader_->receive(from, review);
  } else if (review.path.size() < longest_path && !tree_.uplink().empty()) {
    review.path.push_back(host_.name());
    send(host_, tree_.uplink(), review);
  }
}

template <class Report>
void Agent::pass_up(const NodeName& from, Report report) {
  if (leader_) {
    leader_->receive(from, report);
  } else if (++report.hops < longest_path && !tree_.uplink().empty()) {
    send(host_, tree_.uplink(), report);
  }
}

/// In a large cluster each node asks less often, so that the leader's work stays the same.
void Agent::review() {
  if (!tree_.uplink().empty()) {
    store::Holdings holdings = services_.review();
    if (!holdings.empty())
      send(host_, tree_.uplink(), control::Review{std::move(holdings), {host_.name()}});
  }
  const Duration period = std::max<Duration>(1s, static_cast<int>(view_->members.size()) * 10ms);
  host_.after(period, lifetime_.bind([this] { review(); }));
}

void Agent::take_news(const control::StateUpdate& news) {
  const auto& leader = news.leader.term < joiner_.leader().term ? joiner_.leader() : news.leader;
  for (const control::TreeNode& node : news.nodes) {
    const Member& member = node.member;
    // The joiner binds it. Until the leader has admitted itself, its record may have a former site.
    if (member.name == leader.name) continue;
    host_.bind_name(member.name, node.answers()
                                     ? std::optional(Site{member.address, member.machine})
                                     : std::nullopt);
    host_.learn_address(member.name, member.address);
  }
  // The cluster was made afresh while this node was paused or cut off, so job ids will recur.
  const bool new_life = view_->life.id != 0 && view_->life.id != news.life.id;
  if (new_life) driver_link_.forget_jobs();
  if (new_life || news.since == 0 || !news.nodes.empty()) {
    view_ = std::make_shared<const View>(tree_.state().view());
    services_.set_view(view_);
    records_.set_view(*view_);
    report_copies();
    warm_links_.members_changed();
  }
  joiner_.hear_of(news.leader);
  forwarder_.set_obstacle({});  // Only a leader that has read the records has news.
  for (const control::JobNotice& notice : news.notices) obey(notice);
}

void Agent::obey(const control::JobNotice& notice) {
  driver_link_.receive(notice);
  services_.obey(notice);
}

void Agent::hear_of(const control::LeaderId& leader) {
  if (joiner_.moves_to(leader.line)) joiner_.hear_of(leader);
}

/// Its own leader must not act again, so it does not wait for the next event as step_down() does.
void Agent::leave_line() {
  if (std::exchange(leader_, nullptr)) {
    spdlog::warn("{} leads no more: the records have gone another way", host_.name());
    election_.stand({});
  }
  tree_.forget();
  driver_link_.forget_jobs();
}

void Agent::follow_new_leader() {
  if (leader_ && leader_->term() < joiner_.leader().term) step_down(leader_->term(), {});
  forwarder_.repeat_all();
  driver_link_.repeat_all();
}

void Agent::lead(const control::LeaderId& self, const NodeName& previous) {
  if (!joiner_.moves_to(self.line)) return election_.stand(settings_.silence / 6);
  joiner_.hear_of(self);
  leader_ = std::make_unique<leader::Leader>(
      leader::Leader::Context{host_, settings_, records_, services_, tree_,
                              driver_link_.timelines()},
      self, previous, std::bind_front(&Agent::step_down, this, self.term));
}

/// A node that can't read the records leaves the others time to take over.
void Agent::step_down(std::uint64_t term, const std::optional<std::string>& obstacle) {
  host_.after({}, lifetime_.bind([this, term, obstacle] {
    if (!leader_ || leader_->term() != term) return;
    spdlog::warn("{} leads no more: {}", host_.name(),
                 obstacle.value_or("it lost the claim, or the records"));
    leader_.reset();
    joiner_.resign();
    forwarder_.set_obstacle(obstacle.value_or(""));
    election_.stand(obstacle ? 10 * settings_.silence : Duration{});
  }));
}

void Agent::introduce(const NodeName& node, const std::string& address) {
  host_.learn_address(node, address);
  send(host_, node, control::Seek{settings_.address});
}

void Agent::may_read(const User& user, JobId job, std::function<void(bool)> answer) {
  const Bytes request = jobs::encode_request(jobs::Status{job});
  forwarder_.ask(user, request, [answer = std::move(answer)](const Bytes& bytes) {
    const jobs::Reply reply = jobs::decode_reply(bytes);
    if (!std::holds_alternative<jobs::Unavailable>(reply)) {
      answer(std::holds_alternative<JobStatus>(reply));
    }
  });
}

void Agent::fetch_job(const User& user, JobId job, std::function<void(std::optional<Job>)> answer) {
  const Bytes request =
      jobs::encode_request(jobs::GetResult{.id = job, .preview = true, .paused = true});
  forwarder_.ask(user, request, [answer = std::move(answer)](const Bytes& bytes) {
    jobs::Reply reply = jobs::decode_reply(bytes);
    if (std::holds_alternative<jobs::Unavailable>(reply)) return;
    auto* result = std::get_if<jobs::Result>(&reply);
    answer(result == nullptr ? std::nullopt : std::optional(std::move(result->job)));
  });
}

void Agent::recall(JobId job, std::function<void(bool)> answer) {
  const Bytes request = jobs::encode_request(jobs::RecallPieces{job});
  forwarder_.ask({host_.name(), true}, request, [answer = std::move(answer)](const Bytes& bytes) {
    answer(!std::holds_alternative<jobs::Unavailable>(jobs::decode_reply(bytes)));
  });
}

void Agent::fetch_view(std::function<void(std::optional<View>)> answer) {
  const Bytes request = jobs::encode_request(jobs::GetView{});
  forwarder_.ask({host_.name()}, request, [answer = std::move(answer)](const Bytes& bytes) {
    jobs::Reply reply = jobs::decode_reply(bytes);
    auto* view = std::get_if<View>(&reply);
    answer(view == nullptr ? std::nullopt : std::optional(std::move(*view)));
  });
}

}  // namespace adhex::node
