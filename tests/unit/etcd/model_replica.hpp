// A model of etcd for the guard's seeded tests. It keeps only what the guard relies on: a write is
// confirmed once a majority of the members has it on disk, the others may lag by any amount, and
// a write that is not confirmed may be on any of the disks or on none.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "etcd/replica.hpp"
#include "sim/sim_host.hpp"

namespace adhex::etcd::test {

struct Contents {
  Roster roster;  ///< With no seats until seeded.
  std::int64_t roster_version = 0;
  std::vector<int> writes;
};

struct ModelDisk {
  std::optional<Contents> copy;
  std::optional<Contents> member;
  Roster entered;
  Roster known;
  std::uint64_t identity = 0;
  std::vector<Contents> aside;
  Past last_generation;

  /// As if another release had written them.
  void edit_rosters(const std::function<void(Roster&)>& edit) {
    edit(known);
    edit(entered);
    if (copy) edit(copy->roster);
    if (member) edit(member->roster);
  }
};

class ModelReplica;

struct ModelSetback {
  Seed seed = Seed::backup;
  std::vector<int> writes;  ///< That it was seeded with.
  Duration at{};
};

struct ModelGeneration {
  Contents contents;
  std::set<Life> members;  ///< Those that vote.
  std::set<Life> learners;
  std::set<Life> caught_up;  ///< Once, which is all that etcd asks of a learner.
  std::map<Life, ModelReplica*> running;
  Life stuck_leader = 0;  ///< While it runs, nothing is committed.
  Life leader = 0;  ///< If a story sets it: while it runs, only members that reach it take part.
  bool closed = false;
  std::optional<ModelSetback> setback;
};

/// By founder.
using ModelEtcd = std::map<Life, ModelGeneration>;

class ModelReplica final : public Replica {
 public:
  ModelReplica(sim::World& world, sim::SimHost& host, ModelDisk& disk, ModelEtcd& etcd)
      : world_(world), host_(host), disk_(disk), etcd_(etcd) {}
  ~ModelReplica() override { crash(); }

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

  /// Appends `value`, as a change of a job. With none, it is only the leader's heartbeat. Gives all
  /// that is then held, if that is confirmed.
  std::optional<Contents> write(std::optional<int> value);
  std::size_t voters() const { return generation_->members.size(); }
  void lead() { generation_->leader = life_; }
  /// Its member's process is paused for good.
  void stand_still() {
    generation_->running.erase(life_);
    still_ = life_;
  }
  /// It becomes a leader whose heartbeats pass, and whose entries do not.
  void lead_in_vain() { generation_->stuck_leader = life_; }
  /// Its member finds damage in its log.
  void damage() { damaged_ = life_; }
  bool is_damaged() const { return damaged_ == life_; }
  /// Its disk can only be read, until the node restarts.
  void take_no_writes() { is_read_only_ = notes_fail = etcd_fails = true; }
  /// The member's process ends.
  void crash();

  Contents backup;          ///< What a restore seeds.
  bool etcd_fails = false;  ///< Its members end as soon as they start.
  bool notes_fail = false;  ///< It can't note an order, as on a full disk.
  bool hangs = false;       ///< No step that has yet to begin is ever done.
  bool is_lucky = false;    ///< No write of its own fails by chance.
  bool hangs_after_a_look = false;

 private:
  void later(Callback step);
  void keep_if_better(const Contents& left);
  void set_copy_aside_for(const Roster& roster);
  void take_steps(const Seat& seat, std::vector<Step> steps, Roster roster, std::int64_t version,
                  std::function<void(std::optional<Roster>)> done);
  /// The members that this one can reach, if they are a majority.
  std::vector<ModelReplica*> quorum() const;
  bool is_linked_to(const ModelReplica& other) const;
  bool reaches_leader() const;
  /// Copies the records from a voter that has a quorum. Returns their revision, or else 0.
  std::int64_t learn();
  /// A save that is confirmed has its receipt on the same disks.
  bool commit(const std::function<void(ModelGeneration&)>& edit, bool is_save = false);

  sim::World& world_;
  sim::SimHost& host_;
  ModelDisk& disk_;
  ModelEtcd& etcd_;
  bool is_read_only_ = false;
  Life life_ = 0;
  std::optional<Life> damaged_;
  std::optional<Life> still_;
  Launch launch_;
  ModelGeneration* generation_ = nullptr;
  Duration busy_until_{};
};

}  // namespace adhex::etcd::test
