// The leader's side of errands: it sends each node its own, and asks until all have answered.
#pragma once

#include <map>
#include <memory>

#include "archive/errands.hpp"
#include "membership/member_table.hpp"

namespace adhex::archive {

class Couriers {
 public:
  Couriers(Host& host, const membership::MemberTable& members) : host_(host), members_(members) {}

  /// Those that can be given errands. It may be empty.
  std::vector<NodeName> nodes() const;

  using Results = std::map<NodeName, ErrandResult>;
  /// Has the error that says most about the archive, if any errand failed.
  using Done = std::function<void(Results, std::optional<ArchiveError>)>;
  /// Sends encoded Errands. `done` runs later, once every node has answered or fallen silent.
  /// Destroying what this returns gives them up.
  [[nodiscard]] std::shared_ptr<void> send_all(std::map<NodeName, Bytes> errands, Done done);

  void receive(const NodeName& from, const control::ArchiveReply& reply);

 private:
  struct Awaited {
    Bytes errand;
    int unanswered = 0;     ///< Polls. Time for which the leader was paused does not count.
    Duration arrived_by{};  ///< When the last copy of the errand will have, even over a slow link.
  };
  struct Round {
    std::map<NodeName, Awaited> awaited;
    Results results;
    Done done;
  };
  std::shared_ptr<Round> find(std::uint64_t id) const;
  void send_errand(std::uint64_t id, const NodeName& node, Awaited& awaited);
  void poll_later(std::uint64_t id, Duration delay);
  void poll(std::uint64_t id);
  void end_if_complete(std::uint64_t id, Round& round);

  Host& host_;
  const membership::MemberTable& members_;
  std::map<std::uint64_t, std::weak_ptr<Round>> rounds_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
