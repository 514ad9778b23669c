// The jobs that a setback of the records has forgotten. Nodes keep their arrays until the operator
// removes each job by its id, so that restoring newer records brings the results back.
#pragma once

#include <set>

#include "control/recorder.hpp"

namespace adhex::queues {

class Forgotten {
 public:
  Forgotten(Host& host, control::Recorder& recorder)
      : host_(host), recorder_(recorder), since_(host.now()) {}

  void load(const Record& record) {
    recorded_ = control::from_record<control::ForgottenRecord>(record);
  }
  /// Returns the record that forgets the ids in (after, last].
  Record add(JobId after, JobId last);
  bool contains(JobId id) const;
  void remove(JobId id);

  /// A node has been found to hold arrays of this job, which may be any job.
  void notice(JobId id);
  /// The forgotten jobs of which this leader has noticed arrays.
  const std::set<JobId>& noticed() const { return noticed_; }
  /// Nothing says which inputs those jobs name, so meanwhile none is freed.
  bool may_name_inputs() const;

 private:
  Host& host_;
  control::Recorder& recorder_;
  Duration since_;
  control::ForgottenRecord recorded_;
  std::set<JobId> noticed_;
};

}  // namespace adhex::queues
