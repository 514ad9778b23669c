// The Replica on a real etcd process and real files. All its work runs on one thread, in order.
#pragma once

#include <chrono>
#include <memory>
#include <optional>

#include "etcd/background.hpp"
#include "etcd/replica.hpp"
#include "etcd/scrubber.hpp"
#include "etcd/server.hpp"
#include "etcd/space.hpp"

namespace adhex::etcd {

class RealReplica final : public Replica {
 public:
  RealReplica(os::RealHost& host, Server server, Folder folder, Tls tls, Gateway& gateway,
              Duration scrub_period);
  ~RealReplica() override;

  Holding recall() override;
  void open(std::function<void(std::optional<Holding>, std::string)> done) override;
  void close_generation(std::function<void(bool)> done) override;
  void start(const Seat& self, const Launch& launch) override;
  void inspect(std::function<void(Standing)> done) override;
  void seed(Seed seed, std::function<void(bool)> done) override;
  void change(const Change& change, const Standing& basis,
              std::function<void(std::optional<Roster>)> done) override;
  void hand_lead_to(Life life) override;
  void await(const Roster& roster, std::function<void(bool)> done) override;
  void remember(const Roster& known, std::function<void(bool)> done) override;

  /// What the next seed() of a backup writes.
  void set_backup(std::shared_ptr<const Copy> backup) { backup_ = std::move(backup); }

  int openings() const { return openings_; }
  /// Of the member that was started last.
  std::shared_ptr<Table> table() const { return table_; }

 private:
  Holding read_disk();
  bool salvage(const Folder::Leftover& leftover, Holding& holding);
  Copy read_own_copy() const;
  bool has_copy_after(const Copy& backup) const;
  void keep_later_nodes(Copy& backup) const;
  Bytes describe_replaced(const Copy& backup) const;
  void wait_for_disk() const;
  Standing look(const std::shared_ptr<Table>& table);
  struct Listed {
    std::string id;
    bool learner;
  };
  std::map<Life, Listed> list_members();
  Roster apply(Table& table, const Change& change, const Standing& basis);
  void tidy();
  void rescue_lone_member(Table& table);
  void copy_from(Table& table) const;
  void make_way_for(const Roster& roster);
  void remove_own_copy();
  void set_copy_aside_for(const Roster& roster);
  void scrub(const std::shared_ptr<Table>& table);

  const Server server_;
  const Folder folder_;
  const Tls tls_;
  Gateway& gateway_;
  std::atomic<bool> stopping_ = false;
  std::atomic<int> openings_ = 0;  ///< Each gives up the member, so nothing need wait for that.

  // Of the event thread.
  std::shared_ptr<Table> table_;
  Launch launch_;
  std::shared_ptr<const Copy> backup_;

  // Of the background thread.
  std::optional<os::Process> process_;
  std::filesystem::path member_folder_;
  std::optional<Roster> reported_;  ///< Of the copy that the last open() found.
  bool is_set_aside_ = false;       ///< That copy.
  Roster entered_;
  Roster known_;
  bool is_alone_ = false;  ///< The member was the only one when it last served.
  std::string damage_;
  Scrubber scrubber_;
  History history_;
  std::string start_failure_;
  std::optional<std::chrono::steady_clock::time_point> tidied_at_;

  Background background_;
};

}  // namespace adhex::etcd
