// One evaluation after another: the forward or gradient passes of a job's beats, a batch at a time.
// See batch.hpp. It also counts the work that they are planned to take.
#pragma once

#include "driver/batch.hpp"
#include "driver/screen.hpp"
#include "driver/stages.hpp"
#include "model/band/bound.hpp"
#include "protocol/awake.hpp"
#include "saves/job_state.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::driver {

using saves::BeatState;
using saves::CheckpointPlan;
using saves::JobState;
using saves::SaveTracker;

class Evaluator {
 public:
  struct Request {
    Ops first;  ///< The first team runs these before it.
    bool reverse = false;
    bool screens = false;  ///< Whether wrong annotations are set aside.
    double shift = 0;      ///< This and the next are as in a Prepare.
    sweep::Names shifted;
    Leeway leeway;
    /// Of a fit's trial step, if that may be narrower than the job's.
    std::optional<model::BandWidth> trial_width;
    bool is_bounded = false;  ///< Whether the gradient is then held to its bound.
    /// If set, this is no evaluation of the loss, but the tangent of that run of `verify`. It
    /// leaves each beat's change in its pull_name(). With `reverse` it is the tangent's transpose,
    /// from each change_name() to the gradients.
    const saves::Verification* linearises = nullptr;
  };

  /// `point` describes the job as it stands, for a save. All others must outlive it.
  Evaluator(const Assignment& assignment, const CheckpointPlan& plan, SaveTracker& saves,
            JobState& state, Stages& stages, std::function<Progress()> point);

  /// Runs one, or what a save has left of it.
  Routine run(Request request, std::vector<BeatState>& beats);
  /// Ends the one that has just been refused, if any, so that another can follow.
  Routine give_up();
  /// Counts the next one before it has begun.
  void plan_ahead(bool reverse);

  /// Of the last one. A trial step does not gauge its tissue.
  const model::TissueSizes& tissue() const { return tissue_; }
  const model::BandWidth& width() const { return width_; }

  /// Of the frames that this epoch has written.
  void add_digests_of_frames(sweep::Totals& totals) const;

  /// Of what it keeps from stage to stage.
  Fingerprint seal() const;

  int beats_at_once() const { return beats_at_once_; }
  /// What this epoch will have computed by the end of the present evaluation, and that one's share.
  std::uint64_t planned_cell_steps() const { return planned_; }
  std::uint64_t evaluation_cell_steps() const { return whole_evaluation_; }
  /// As each beat last ran. Empty until all have in this epoch.
  const Awake& awake() const { return awake_; }

 private:
  /// The one that is under way, or is next.
  Batch batch() const;
  /// Whether the evaluation writes frames. Only the first team can, so its beats run one by one.
  bool films() const;
  int most_beats_at_once() const { return films() ? 1 : plan_.teams(); }
  void plan_evaluation(bool reverse);
  /// The gauged_conductivity(), unless the request needs no gauges.
  std::optional<std::string> gauged() const;
  /// Those whose gradients the beats add up.
  sweep::Names summed_over_beats() const;
  sweep::Names carried(bool reverse) const;
  bool wants_maps(bool reverse) const { return assignment_.job.kind != JobKind::fit || !reverse; }
  bool keeps_maps_early(const Batch& batch, int first_tick) const;
  Awake awake_in_bands() const;

  /// Also chooses the band.
  Routine prepare(Request& request);
  Routine run_batch(bool reverse, bool screens);
  Routine run_linearised_beat(bool reverse);
  TeamOps forward_ops(const Batch& batch, bool reverse);
  Routine end_batch(const Batch& batch, bool reverse);
  Routine pause(sweep::Totals& measured);
  bool has_plain_adjoint() const;
  bool keeps_remainders() const;
  Ops closing_ops(const Batch& batch, int team, const sweep::Totals& measured, bool reverse) const;
  std::optional<double> reach_of_kinks(int beat, const sweep::BandTotals& band) const;
  Ops hand_in_maps(const Batch& batch, bool reverse, bool is_early) const;
  Ops hand_in_gradients(const Batch& batch) const;

  bool needs_dense_rerun(const Batch& batch, const sweep::Totals& measured,
                         std::span<model::Passage> passages);
  /// Whether the beat's forward pass is followed by a SortArrivals.
  bool sorts_arrivals(int beat, bool reverse) const;
  std::size_t first_arrival_sum(int team) const;
  /// For each of the batch's beats. One that sorts no arrivals has an empty one.
  std::vector<model::Passage> passages_of(const Batch& batch, const sweep::Totals& measured,
                                          bool reverse) const;
  Routine add_paths(const Batch& batch, const sweep::Totals& measured, int tick,
                    std::vector<model::Passage>& passages);

  const Assignment& assignment_;
  const model::Problem& problem_;
  const CheckpointPlan& plan_;
  SaveTracker& saves_;
  JobState& state_;
  Stages& stages_;
  std::function<Progress()> point_;
  std::map<int, sweep::BandTotals> bands_;                      ///< By beat.
  std::map<int, std::map<std::string, Digest>> frame_digests_;  ///< Likewise.
  Awake awake_;
  int beats_at_once_ = 1;
  Leeway leeway_;                                    ///< The present request's.
  const saves::Verification* linearised_ = nullptr;  ///< By the present request.
  model::TissueSizes tissue_;
  model::BandWidth width_;
  bool follows_paths_ = false;  ///< Whether each beat that sleeps gets its Passage::paths.
  std::uint64_t planned_ = 0;
  std::optional<std::uint64_t> planned_before_;  ///< Without what has been planned ahead.
  std::uint64_t whole_evaluation_ = 0;
};

}  // namespace adhex::driver
