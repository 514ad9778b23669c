#include "node/call_forwarder.hpp"

#include <utility>

#include "protocol/limits.hpp"

namespace adhex::node {
namespace {

/// Long enough for a change of leader to pass unnoticed.
constexpr Duration grace = 5s;
/// The caller will do better at another node, or should hear why before it gives up.
constexpr Duration grace_if_shut_out = 500ms;

}  // namespace

CallForwarder::CallForwarder(Host& host, const membership::Joiner& joiner, const Records& records)
    : host_(host), joiner_(joiner), records_(records), started_(host.now()) {
  host.serve(Service::jobs,
             lifetime_.bind([this](const User& user, const Bytes& request, Host::Reply reply) {
               ask(user, request, std::move(reply));
             }));
}

void CallForwarder::ask(const User& user, const Bytes& request, Host::Reply reply) {
  const Duration patience = jobs::patience_of(jobs::decode_request(request));
  const Duration transfer =
      joiner_.is_shut_out() ? Duration{} : control::time_to_send(request.size());
  if (open_of_user_[user.name] >= limits::waiting_calls_per_user) {
    reply(jobs::encode_reply(jobs::Unavailable{fmt::format(
        "{} already has {} calls open at this node", user.name, limits::waiting_calls_per_user)}));
    return;
  }
  ++open_of_user_[user.name];
  const std::uint64_t id = host_.random();
  const bool is_shut_out = joiner_.is_shut_out() || leader_is_silent_;
  open_.emplace(
      id, Open{{id, user.name, user.is_operator, request},
               std::move(reply),
               host_.now() + patience + transfer + (is_shut_out ? grace_if_shut_out : grace)});
  pursue(id);
}

void CallForwarder::pursue(std::uint64_t id) {
  const auto open = open_.find(id);
  if (open == open_.end()) return;
  // A node that has never found a leader says why at once, before a caller's short timeout.
  const bool stranded = joiner_.leader().term == 0 && host_.now() >= started_ + grace;
  if (stranded || host_.now() >= open->second.deadline) {
    receive({id, unavailable()});
    leader_is_silent_ = true;
    return;
  }
  pass_on(open->second);
  host_.after(250ms, lifetime_.bind([this, id] { pursue(id); }));
}

void CallForwarder::pass_on(Open& open) {
  const control::LeaderId& leader = joiner_.leader();
  if (leader.term != 0 && open.sending.due(host_.now()))
    open.sending.allow(send_large(host_, leader.name, open.call));
}

void CallForwarder::repeat_all() {
  leader_is_silent_ = false;
  for (auto& [id, open] : open_) {
    open.sending.reset();
    pass_on(open);
  }
}

void CallForwarder::receive(const control::Answer& answer) {
  leader_is_silent_ = false;
  const auto closed = open_.extract(answer.id);
  if (closed.empty()) return;
  --open_of_user_[closed.mapped().call.user];
  closed.mapped().reply(answer.reply);
}

Bytes CallForwarder::unavailable() const {
  const control::LeaderId& leader = joiner_.leader();
  std::string reason = leader.term == 0
                           ? fmt::format("{} has found no leader", host_.name())
                           : fmt::format("the leader, {}, does not answer", leader.name);
  for (const std::string& detail : {obstacle_, records_.health().warning}) {
    if (!detail.empty()) reason += "; " + detail;
  }
  return jobs::encode_reply(jobs::Unavailable{reason});
}

}  // namespace adhex::node
