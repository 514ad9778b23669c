// Clients' requests, within each user's limits. A link carries one request at a time, and a
// Failure ends it.
#pragma once

#include <asio/io_context.hpp>

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "os/link.hpp"
#include "os/user_limits.hpp"

namespace adhex::os {

class Services {
 public:
  Services(asio::io_context& io, std::vector<std::string> revoked_users, UserLimits limits)
      : io_(io), revoked_users_(std::move(revoked_users)), limits_(limits) {}

  void serve(Service service, Host::Handler handler) { handlers_[service] = std::move(handler); }

  /// Takes a client's link, or throws a Failure that says why not.
  void adopt(const Holder& client, Link& link);

 private:
  struct Session;
  struct Account {
    std::set<const Session*> sessions;
    std::uint64_t unanswered = 0;
    std::chrono::steady_clock::time_point paid_until;
  };
  struct Session {
    User user;
    std::weak_ptr<Link> link;
    Account& account;
    bool owed_a_reply = false;
    std::uint64_t unanswered = 0;  ///< Its part of the account's.
    std::chrono::steady_clock::time_point settled = std::chrono::steady_clock::now();

    void settle() {
      account.unanswered -= std::exchange(unanswered, 0);
      owed_a_reply = false;
      settled = std::chrono::steady_clock::now();
    }
  };

  static void close_longest_idle(const Account& account);
  void charge(Session& session, std::uint64_t bytes) const;
  void accept(const std::shared_ptr<Session>& session, const Message& request);
  void answer(const std::shared_ptr<Session>& session, const Message& request);

  asio::io_context& io_;
  std::vector<std::string> revoked_users_;
  UserLimits limits_;
  std::map<Service, Host::Handler> handlers_;
  std::map<std::string, Account> accounts_;
};

}  // namespace adhex::os
