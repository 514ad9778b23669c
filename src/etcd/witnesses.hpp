// A write is on a majority of the keepers, and one zone may have such a majority: always if there
// are only two, and otherwise until the seats have spread. The write then counts as saved only once
// a *witness*, which is a keeper in another zone, has synced it too. As for pieces, that holds
// whenever two zones are up, whatever defects their nodes have.
#pragma once

#include <deque>

#include "etcd/roster.hpp"

namespace adhex::etcd {

class Witnesses {
 public:
  /// Asks that life to sync all writes so far, and to answer with the number.
  using Ask = std::function<void(const Seat&, std::uint64_t number)>;
  /// `roster` follows the latest that this node serves.
  Witnesses(Host& host, const Roster& roster, Ask ask)
      : host_(host), roster_(roster), ask_(std::move(ask)) {}

  void set_view(const View& view);
  /// See Records::once_in_two_zones().
  void then(Callback saved);
  void hear(std::uint64_t number);

 private:
  bool are_needed() const;
  void ask_soon(Duration delay);
  void release(std::size_t count);

  Host& host_;
  const Roster& roster_;
  Ask ask_;
  std::set<NodeName> elsewhere_;  ///< The members of other zones. Empty unless two zones are up.
  std::deque<Callback> waiting_;
  std::uint64_t question_ = 0;  ///< The number of the open one, or 0.
  std::size_t covered_ = 0;     ///< So many were waiting when it was first asked.
  std::optional<Lifetime> timer_;
};

}  // namespace adhex::etcd
