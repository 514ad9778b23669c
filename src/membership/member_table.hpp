// The leader's list of nodes. Every change is recorded, and then published.
#pragma once

#include <functional>
#include <map>

#include "control/node_settings.hpp"
#include "control/publisher.hpp"
#include "membership/node_health.hpp"
#include "protocol/job_calls.hpp"

namespace adhex::membership {

struct MemberEntry {
  control::NodeRecord record;
  std::optional<Duration> marked_down;  ///< When this leader last did so.
  NodeHealth health;
  // As last published.
  bool slow_disk = false;
  bool slow_link = false;
  bool stalls = false;
  std::optional<Defect> defect;

  /// The address of another process that has asked to join under this name, and when it last did.
  std::optional<std::pair<std::string, Duration>> twin;
  int challenges = 0;  ///< That it has not answered.
  Duration challenged{};
  bool is_vacant = false;                 ///< See MemberTable::vacate().
  std::optional<JobId> job_without_copy;  ///< That keeps its disk in doubt.

  Member::State state() const;
  bool answers() const { return !record.down && !record.left; }
  /// Whether it has said so of the drain that holds now.
  bool is_drained() const;
  bool has(Defect::Kind kind) const { return defect && defect->kind == kind; }
  bool disk_fails() const { return defect && defect->disk_fails; }
};

class MemberTable {
 public:
  struct Events {
    /// The node's process is gone or out of reach. This runs before that is recorded, so that the
    /// records never show an epoch that is active on an earlier incarnation.
    std::function<void(const NodeName&, const std::string& cause, Duration ago)> lost;
    /// A node that was marked down this long ago was running all the time.
    std::function<void(const NodeName&, Duration ago)> returned;
    Callback changed;
    /// A cluster that was made with one machine has just got a second.
    Callback grew;
  };
  MemberTable(Host& host, control::Recorder& recorder, control::Publisher& publisher,
              const control::NodeSettings& settings, Events events);

  void load(const Record& record);
  void admit(const NodeName& name, control::Offer offer);
  /// Whether `offer` comes from a second process, beside a member of that name that answers.
  bool is_twin(const NodeName& name, const control::Offer& offer) const;
  void note_twin(const NodeName& name, const std::string& address);
  void note_challenge(const NodeName& name);
  void set_defect(const NodeName& name, const std::optional<Defect>& defect);
  void mark_down(const NodeName& name, Duration silent, Absence absence);
  /// The node gets no more blocks, even after a restart, until the operator resumes a node of its
  /// machine. It failed a check of `job`.
  void bar(const NodeName& name, JobId job);
  /// Throws a bad-input Failure if the change does not apply. `was_keeper`: it may be forgotten
  /// though it has no record, as after the restore of a backup from before it joined.
  void change(const jobs::ChangeNode& change, bool was_keeper);
  // For leader/dead_nodes.hpp.
  void add_absence(const NodeName& name, Duration time);
  void let_lapse(const NodeName& name);
  /// Lets a newcomer take the slot of a node that has lapsed, whose entry is then erased.
  void vacate(const NodeName& name) { nodes_.at(name).is_vacant = true; }
  /// For leader/doubted_disks.hpp. The doubt ends if there is no such job.
  void judge_disk(const NodeName& name, std::optional<JobId> job_without_copy);

  NodeHealth& health(const NodeName& name) { return nodes_.at(name).health; }
  /// Tells every node of the disks, links and stalls whose verdicts have changed.
  void publish_health();

  const std::map<NodeName, MemberEntry>& nodes() const { return nodes_; }
  /// Null if there is none of this name.
  const MemberEntry* find(const NodeName& name) const;
  bool answers(const NodeName& name) const;
  /// 1, unless the node has been measured to be far slower than its fellows.
  double pace(const MemberEntry& node) const;
  double lasting_pace(const MemberEntry& node) const;
  std::size_t count(Member::State state) const;
  /// It stops counting at `most`.
  std::size_t machines_up(std::size_t most) const;
  /// It was made with one machine, and no other has ever joined, so nothing can count as saved.
  bool single_machine() const { return single_machine_; }
  /// Whether a node that answers has yet to learn that one copy is no longer enough.
  bool is_growing() const;
  /// Whether an earlier leader had admitted any.
  bool were_recorded() const { return were_recorded_; }
  /// Whether pieces from the time of one machine may still have one copy.
  bool lacks_second_copies() const;
  std::vector<Member> members() const;
  static Member member(const NodeName& name, const MemberEntry& node);

 private:
  std::uint32_t lowest_free_slot() const;
  /// For a node that has no entry yet.
  std::uint32_t take_slot();
  void write(const NodeName& name, control::NodeRecord& record);
  void publish(const NodeName& name, const MemberEntry& node);
  void store(const NodeName& name, MemberEntry& node);
  void doubt_last_machine();
  bool is_on_second_machine(const control::Offer& offer) const;
  void set_several_machines();
  std::optional<JobId> bar_on(const std::string& machine) const;
  void lift_bar(const std::string& machine);

  Host& host_;
  control::Recorder& recorder_;
  control::Publisher& publisher_;
  const control::NodeSettings& settings_;
  bool single_machine_;
  bool were_recorded_ = false;
  Events events_;
  std::map<NodeName, MemberEntry> nodes_;
  std::set<std::uint32_t> slots_;
};

}  // namespace adhex::membership
