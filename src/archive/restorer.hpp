// Brings the furthest sound state in a job's archive onto the cluster's disks.
// From then on the job needs nothing of the archive, and recovers as any other does.
#pragma once

#include "archive/shelf.hpp"
#include "placement/live_job.hpp"

namespace adhex::archive {

class Restorer {
 public:
  struct Restored {
    std::optional<ArchiveError> error;  ///< With one, the job must not start.
    /// A Progress or an Outcome, which names pieces of this cluster. None for a fresh start.
    std::optional<State> state;
    std::optional<Stamp> origin;  ///< Of that state, unless it is an earlier release's.
    double seconds = 0;           ///< As in an Entry.
    Epoch last_epoch = 0;         ///< No piece that it has stored names a later one.
    std::vector<std::string> warnings;

    /// For a state that is a Progress: puts the job there, and gives the save to record.
    Progress save_for(placement::LiveJob& live, Duration now) const;
  };
  /// It starts at once. `shelf` must outlive it. The new names have epochs above `used`.
  Restorer(Shelf& shelf, JobId job, std::function<void(Restored)> done, Epoch used = 0);

 private:
  /// An entry, as a whole or without the evaluation that it was in.
  struct Candidate {
    Rank rank;
    Stamp stamp;
    auto operator<=>(const Candidate&) const = default;
  };
  struct Plan {
    std::optional<ArchiveError> error;
    State state;
    double seconds = 0;
    Epoch last_epoch = 0;
    std::map<NodeName, Bytes> errands;
    std::set<std::string> packs;
  };

  void look();
  void choose(const Catalogue& listed);
  void unpack(const Bytes& object);
  void send_out(Plan plan);
  void handle(const ArchiveError& error);
  void try_again(const ArchiveError& error);
  void end(const std::optional<ArchiveError>& error = {});

  Shelf& shelf_;
  JobId job_;
  Epoch used_;
  std::function<void(Restored)> done_;
  Restored restored_;
  Candidate candidate_;
  std::map<Candidate, ArchiveError> rejected_;
  std::set<std::string> packs_;  ///< That the candidate needs, once they have been asked for.
  Duration try_began_{};
  std::optional<Duration> failing_since_;
  int cluster_failures_ = 0;
  int broken_reads_ = 0;
  std::shared_ptr<void> errands_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
