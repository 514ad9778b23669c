#include "os/services.hpp"

#include <algorithm>

#include "os/socket.hpp"

namespace adhex::os {

void Services::adopt(const Holder& client, Link& link) {
  if (client.role != Role::owner &&
      std::count(revoked_users_.begin(), revoked_users_.end(), client.name) != 0) {
    fail("the credentials of '{}' are revoked", client.name);
  }
  Account& account = accounts_[client.name];
  if (std::ssize(account.sessions) >= limits_.connections) {
    close_longest_idle(account);
    refuse("'{}' has {} connections to this node, which is the limit", client.name,
           limits_.connections);
  }
  const User user{client.name, client.is_operator()};
  const auto session = std::make_shared<Session>(Session{user, link.weak_from_this(), account});
  account.sessions.insert(session.get());
  link.hand_to({
      .deliver = [this, session](const Message& request) { accept(session, request); },
      .heard = [this, session](std::uint64_t bytes) { charge(*session, bytes); },
      .closed =
          [session](const Failure& /*why*/) {
            session->settle();
            session->account.sessions.erase(session.get());
          },
  });
}

/// It makes room for the user's next try. Clients keep their connections in case they need them.
void Services::close_longest_idle(const Account& account) {
  std::shared_ptr<Link> idle;
  auto since = std::chrono::steady_clock::now() - std::chrono::seconds(1);
  for (const Session* session : account.sessions) {
    if (session->owed_a_reply || session->unanswered > 0 || session->settled > since) continue;
    since = session->settled;
    idle = session->link.lock();
  }
  if (idle) idle->close(Unreachable("the connection was idle"));
}

void Services::charge(Session& session, std::uint64_t bytes) const {
  session.unanswered += bytes;
  session.account.unanswered += bytes;
  if (session.account.unanswered > limits_.unanswered_bytes) {
    fail("'{}' has over {} bytes of requests waiting at this node, which is the limit",
         session.user.name, limits_.unanswered_bytes);
  }
}

void Services::accept(const std::shared_ptr<Session>& session, const Message& request) {
  if (std::exchange(session->owed_a_reply, true)) fail("a request came before the last reply");
  const auto now = std::chrono::steady_clock::now();
  const Duration burst = std::chrono::seconds(1);
  auto& paid_until = session->account.paid_until;
  paid_until = std::max(paid_until, now - burst) + burst / limits_.requests_a_second;
  if (paid_until <= now) return answer(session, request);
  auto timer = std::make_shared<asio::steady_timer>(io_, paid_until);
  timer->async_wait([this, timer, session, request](std::error_code) { answer(session, request); });
}

void Services::answer(const std::shared_ptr<Session>& session, const Message& request) {
  const auto link = session->link.lock();
  if (!link) return;
  const auto reply = [session](Bytes bytes) {
    session->settle();
    if (const auto open = session->link.lock()) open->send({{Kind::Type::reply}, std::move(bytes)});
  };
  try {
    const Host::Handler& handler = handlers_[Service{request.kind.stream}];
    if (!handler) fail("this node does not offer that service");
    handler(session->user, request.bytes, reply);
  } catch (const Failure& failure) {
    link->close(failure);
  }
}

}  // namespace adhex::os
