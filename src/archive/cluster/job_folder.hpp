// One job's folder in a lasting cluster's archive. It has up to three kinds of entries: the inputs,
// a fit's iterations, and the job's end. Pieces keep the names that they have on the cluster.
//
// Records that were set back may lead a job to several ends. A restore takes the last that was
// written, unless the inputs outrank it. Each end that has arrays stays until the job is removed.
//
// It does one thing at a time. A callback may destroy it.
#pragma once

#include "archive/cluster/context.hpp"
#include "archive/writer.hpp"

namespace adhex::archive {

class JobFolder {
 public:
  /// `job` is blank for one that has ended without a ResultRecord.
  JobFolder(const FolderContext& context, const control::JobRecord& record,
            std::shared_ptr<const Job> job);

  /// Call it first. An entry counts only if it is sound, and all its packs are there. Inputs and an
  /// end count only if they are the record's.
  void look(Archive::Done done);
  // What the look has found. Each may be null.
  const std::shared_ptr<const Entry>& inputs() const { return inputs_; }
  const std::shared_ptr<const Entry>& end() const { return end_; }
  const std::shared_ptr<const Entry>& iteration() const { return iteration_; }
  /// The inputs, even if their entry must be written again for its records.
  const std::shared_ptr<const Entry>& input_pieces() const { return input_pieces_; }
  /// Whether a restore would take the record from the inputs, or from the end. If not, write them.
  bool restores_from_inputs() const;
  bool restores_end() const;
  /// The result that a restore would give for an unfinished job, or null. It stands unless the
  /// operator has taken it back, since these records may be an old copy.
  const Entry* standing_result() const;
  /// Whether these inputs alone would have a stopped fit that is done run on, to another result.
  bool would_run_on(const Entry& inputs) const;
  bool has_any_end() const { return last_end_.has_value(); }
  const control::JobRecord& record() const { return record_; }

  using Done = std::function<void(const Writer::Written&)>;
  void write(State state, double job_seconds, StoredRecords records, Done done);
  /// The entries that its writes have given up. Their removal may take effect at any later time.
  std::set<Stamp> withdrawn() const;
  /// Puts all sound pieces of the entry in the store.
  void unpack(const std::shared_ptr<const Entry>& entry, Archive::Done done);
  /// Has the nodes read the entry's pieces, and compare them with their hashes.
  void read_back(const std::shared_ptr<const Entry>& entry, Archive::Done done);
  Shelf& shelf() { return shelf_; }

 private:
  void list(const Archive::Done& done);
  void read(const Stamp& stamp, const Catalogue& listed, const Archive::Done& done);
  std::optional<Stamp> next_to_read(const Catalogue& listed) const;
  void take(Entry read);
  template <class F>
  auto in_a_later_event(F callback);

  const queues::Forgotten& forgotten_;
  control::JobRecord record_;
  Shelf shelf_;
  std::shared_ptr<const Entry> inputs_;
  std::shared_ptr<const Entry> input_pieces_;
  std::shared_ptr<const Entry> end_;
  std::shared_ptr<const Entry> iteration_;
  std::optional<Stamp> last_end_;  ///< That is sound, whether or not it is the record's.
  std::shared_ptr<const Entry> unknown_result_;  ///< That end, if it is done and not taken back.
  std::set<Stamp> read_;
  std::optional<Writer> writer_;
  std::shared_ptr<void> errands_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
