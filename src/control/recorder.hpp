// The leader's only way to the records. The leader changes its memory at once, and the recorder
// writes the changes behind it, in order and many to a transaction. Whatever the leader tells
// others waits in then(). So nothing is confirmed before it is recorded, and a deposed leader
// confirms nothing at all.
//
// Each transaction rewrites the claim, on the condition that it is as this leader left it. So a
// transaction whose outcome is unknown can be sent again: at most one of the copies takes effect,
// and the claim's serial tells whether one did.
#pragma once

#include <deque>
#include <vector>

#include "control/record_parts.hpp"
#include "control/timing.hpp"

namespace adhex::control {

class Recorder {
 public:
  /// `deposed` runs once another has the claim, or the records have been out of reach for long.
  Recorder(Host& host, Records& records, const LeaderId& self, Duration lease, Callback deposed);

  /// Takes the records of keys::parts, before any change. Throws a Failure if it can't read one.
  void load(const Record& record) { parts_.load(record); }
  /// Once all records have been read.
  void finish_loading();

  void change(Change change);
  /// Runs `confirmed` once all earlier changes are recorded, and this node has been shown to lead
  /// at some moment after this call. While two zones are up, the changes are in two by then.
  /// Callbacks run in order.
  void then(Callback confirmed);
  /// For news of the members, without which no second zone could be seated or given up. It waits
  /// for none, so it may overtake then().
  void then_in_any_zone(Callback confirmed);
  /// Once the records have this leader's view, by which they tell the zones. then() waits for it.
  void note_first_view();
  /// Later changes share no transaction with earlier ones. Call it before taking back a change that
  /// a waiting answer may tell of, or that change would never be recorded.
  void end_transaction();
  /// Writes the parts of a record that a later change will put, one at a time, so that nothing else
  /// waits for more than one. Gives null if it has none, and then `ready` does not run.
  std::shared_ptr<const Ahead> write_ahead(Record record, Callback ready);
  /// For how long its transactions have followed one another with no long gap, such as a pause of
  /// this node or of most keepers leaves.
  Duration steady_for() const;
  /// Forgets what waits, because those who asked for it are gone.
  void forget();
  /// For a leader that can't trust its memory. No further transaction begins, and `deposed` runs.
  void resign();

 private:
  struct Entry {
    Change change;
    Callback confirmed;
    bool begins_transaction = false;
  };
  void step_ahead();
  void begin();
  bool stands_still() const;
  void commit();
  void check_claim();
  void succeed(std::int64_t revision);

  Host& host_;
  Records& records_;
  Claim claim_;
  std::int64_t revision_;
  Callback deposed_;
  RecordParts parts_;
  std::deque<Entry> entries_;
  std::optional<std::vector<Callback>> before_first_view_{std::in_place};
  std::optional<Transaction> in_flight_;
  std::size_t entries_in_flight_ = 0;
  Duration ticked_ = host_.now();
  bool is_stepping_ahead_ = false;
  bool has_resigned_ = false;
  Duration begun_{};
  Duration longest_gap_;
  Duration succeeded_ = host_.now();
  Duration steady_since_ = host_.now();
  Trigger begin_soon_;
  std::optional<Lifetime> askers_{std::in_place};  ///< It ends with forget().
  Lifetime lifetime_;
};

}  // namespace adhex::control
