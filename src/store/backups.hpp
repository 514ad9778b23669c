// Hands on the backups that a node has set aside (see etcd/folder.hpp), and takes those of others.
// A keeper gives them to the other keepers, and a node that leaves to two machines that stay.
//
// A process that has confirmed a backup is not asked again, so the operator can delete it from all.
#pragma once

#include <map>
#include <set>

#include "protocol/records.hpp"
#include "store/peers.hpp"

namespace adhex::store {

inline const std::string backups_folder = "records/set-aside";

class Backups {
 public:
  Backups(Host& host, Peers& peers, const Ring& ring, std::function<RecordsHealth()> records)
      : host_(host), peers_(peers), ring_(ring), records_(std::move(records)) {}

  /// Call it with every view.
  void follow_ring(bool draining);
  /// Whether each is on two machines that stay, or on the only one.
  bool are_handed_on() const;
  void serve(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond);

 private:
  /// The keepers come first, since they can restore a backup, and `status` names their backups.
  std::vector<Member> heirs() const;
  bool holds(const Member& member, const std::string& name) const;
  std::size_t copies_lacking(const std::string& name) const;
  bool is_due(const Member& heir, const std::string& name) const;
  void wake();
  void look();
  void hand_on_next();
  void send(const Member& to, const std::string& name, const Bytes& file, std::size_t offset);
  void take(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond);

  Host& host_;
  Peers& peers_;
  const Ring& ring_;
  std::function<RecordsHealth()> records_;
  bool is_draining_ = false;
  /// For each backup, the incarnations of the nodes that have confirmed it.
  using Holders = std::map<std::string, std::map<NodeName, std::uint64_t>>;
  /// While there may be something to hand on. A drain has one of its own, which asks all anew.
  struct Watch {
    std::optional<Holders> holders;  ///< Nothing until the folder has been listed.
    std::set<std::pair<std::string, NodeName>> tried;  ///< Since the last look.
    std::optional<Lifetime> pause;                     ///< Until the next.
    Lifetime lifetime;
  };
  std::optional<Watch> watch_;
  struct Arrival {
    std::string name;
    std::vector<Bytes> parts;
    std::uint64_t size = 0;
  };
  std::map<NodeName, Arrival> arriving_;
  Lifetime lifetime_;
};

}  // namespace adhex::store
