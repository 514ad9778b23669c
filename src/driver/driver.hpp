// One job's driver, for one epoch. It runs the Program through the tree of workers, has saves
// recorded, and ends the epoch at the first trouble that the workers can't repair among themselves.
#pragma once

#include "driver/departure.hpp"
#include "driver/drivers.hpp"
#include "driver/program.hpp"
#include "protocol/branches.hpp"
#include "recovery/epoch_log.hpp"
#include "recovery/recoveries.hpp"
#include "saves/fixed_saves.hpp"
#include "timeline/chronicle.hpp"

namespace adhex::driver {

class Driver {
 public:
  Driver(Host& host, Leadership& leadership, Assignment assignment);

  Epoch epoch() const { return assignment_.epoch; }
  void hear(const NodeName& from, Report report);
  void stop_fit();
  void rewrite_maps() { rewrites_maps_ = true; }
  void yield(const std::string& cause, std::optional<Duration> within);
  void start_saving();
  void allow_steps();
  /// Has the workers stop. They keep their blocks for a while, in case a new epoch follows.
  void leave();
  TimelineCopy close_timeline() { return chronicle_.close(); }
  Standing standing() const;
  std::optional<double> job_seconds() const { return chronicle_.job_seconds(); }

 private:
  /// It goes back and forth between the first two, and else only on to a later one.
  enum class State : std::uint8_t {
    running,
    paused,  ///< Until the caller's cotangents have come.
    ending,  ///< The epoch ends with the record that has been asked for.
    ended,   ///< The leader has been told, and hears nothing more.
  };
  struct Work {
    Work(const Assignment& assignment, saves::CheckpointPlan planned, Duration now);
    saves::CheckpointPlan plan;
    saves::BandNotes band;
    saves::SaveTracker saves;
    saves::FixedSaves fixed;
    Program program;
    recovery::Recoveries recoveries;
  };

  bool has_ended() const { return state_ == State::ended; }
  template <class Action>
  void guarded(Action&& action);
  /// Ends the epoch, and returns false, if a bit has flipped in its copy of the job.
  bool check_job();
  void plan();
  void begin(saves::CheckpointPlan planned);
  void tick();
  void send_order();
  void advance();
  void make_room();
  void make_room_for_steps();
  void pause(AwaitCotangents& need);
  void run_program();
  void finish();
  void dismiss();
  void watch();
  double seconds_worth_waiting() const;
  bool waits_for_cause(const Fault& fault);
  void handle(const Fault& fault);
  void wait_for_piece(const Fault& fault);
  bool has_room_for_steps() const;
  /// Whether a departure can expect a save.
  bool can_save() const;
  std::optional<Departure::Places> places() const;
  bool saves_steps() const;
  void fix_saves(const Stage& stage);
  bool awaits_opening_save() const;
  bool awaits_regular_save() const;
  void order_regular_saves();
  void pace_saves();
  bool is_short_step_due() const;
  void record(Progress progress, const Callback& then);
  /// The record may free what the program would go on to name, so that stops at once.
  void end_with(Progress progress, const std::string& cause);
  void revise_plan();
  void end_outgrown(const std::string& cause);
  void end_epoch(Trouble trouble);
  Position position() const;
  void follow_in_timeline();
  void time_recoveries();
  Effort earlier_effort() const;

  Host& host_;
  Leadership& leadership_;
  std::shared_ptr<const Assignment> shared_assignment_;  ///< With the task that plans.
  const Assignment& assignment_;
  std::uint64_t job_fingerprint_;
  std::optional<Work> work_;
  /// Of `work_->saves`, which only a guarded() action may change. There is none during one.
  std::optional<Fingerprint> saves_seal_ = 0;
  Branches root_;
  saves::SavePacer pacer_;
  recovery::EpochLog log_;
  timeline::Chronicle chronicle_;
  LateTicks late_;
  Order order_;
  Report report_;
  Effort saved_effort_;  ///< Of the epochs up to the save from which this one began.
  const Need* need_ = nullptr;

  std::uint32_t first_save_ = 0;  ///< Of the last beat that began.
  std::uint32_t last_fixed_save_ = 0;
  std::uint32_t opening_save_ = 0;  ///< The last that was ordered, and when.
  std::optional<Duration> opened_;
  std::optional<Duration> last_keep_;  ///< When a fit last began to save between two steps.

  State state_ = State::running;
  bool recording_ = false;        ///< The leader has yet to confirm a record.
  bool withholds_steps_;          ///< See Assignment.
  bool has_new_budgets_ = false;  ///< The next stage takes them to the workers.
  bool stops_fit_ = false;
  bool rewrites_maps_ = false;
  Lack lack_ = Lack::none;
  Departure departure_;
  Duration beat_ended_{};
  std::optional<Duration> silent_since_;
  std::optional<Duration> missing_since_;
  struct FailedCheck {
    Duration heard;
    Duration last_step;  ///< When any block was last seen to compute.
    std::uint64_t cell_steps;
  };
  std::optional<FailedCheck> failed_check_;
  std::optional<Duration> crowded_since_;
  std::uint32_t crowded_out_ = 0;  ///< As last reported.
  Duration crowded_out_since_{};   ///< With no record, and no room made.

  Duration started_;
  Duration last_record_;
  std::optional<Duration> loaded_;
  Lifetime lifetime_;
};

}  // namespace adhex::driver
