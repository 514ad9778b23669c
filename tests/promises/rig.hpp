// Real workers and drivers on simulated hosts. The test plays the leader, and the store is one map
// that no node's death touches, so each test sees the passes and the exchange on their own.
#pragma once

#include "driver/drivers.hpp"
#include "promises/jobs.hpp"
#include "protocol/footprint.hpp"
#include "saves/job_state.hpp"
#include "sim/sim_host.hpp"
#include "worker/worker.hpp"

namespace adhex::testing {

class Rig : driver::Leadership, store::Pieces {
 public:
  Rig(CutJob job, int nodes, std::uint64_t seed = 1, int threads = 1);

  /// Starts a new epoch from the last record, with the blocks dealt out anew.
  void assign();
  /// The same, with each block on the node of this number. The first node drives.
  void assign(std::vector<std::uint32_t> node_of_block);
  /// Loses all that the node has in memory.
  void restart(std::size_t node);
  /// Runs until the job has ended or `until` holds. Each trouble gets a new epoch, up to a limit.
  void run(const std::function<bool()>& until = [] { return false; });

  /// That of the block that needs most.
  Footprint largest_footprint() const;
  Standing standing() const;
  /// As the last record has it.
  saves::FitState saved_fit() const {
    return saves::decode_state(progress ? progress->state : Bytes()).fit;
  }
  void stop_fit() { drivers_->stop_fit(drivers_->running().at(0).job); }
  void yield(const std::string& cause, std::optional<Duration> within = {}) {
    drivers_->yield(drivers_->running().at(0).job, cause, within);
  }
  void start_saving() { drivers_->start_saving(drivers_->running().at(0).job); }
  void allow_steps() { drivers_->allow_steps(drivers_->running().at(0).job); }
  void rewrite_maps() { drivers_->rewrite_maps(drivers_->running().at(0).job); }
  /// An output on the whole grid, with 0 where no cell is simulated.
  Values output(const std::string& name) const;
  /// One block's part of it, or the whole of a table that the block holds.
  Values output_of_block(const std::string& name, std::uint32_t block) const;
  std::uint64_t stored_bytes() const;
  /// Of the recorded items, but for the states.
  std::uint64_t bytes_of_step() const;
  /// Loses every copy of the recorded item of this name, for one of the team's blocks.
  void lose(const std::string& item, int team = 0);
  void lose_an_input() {
    lost_.insert(pieces_.extract({.content = job.inputs.begin()->second[1]}));
  }
  /// Brings back all that was lost, whether or not it has been freed since.
  void find_again() { pieces_.merge(lost_); }
  /// Puts `bytes` in the place of that piece.
  void replace(const std::string& item, const Bytes& bytes);

  sim::World world;
  Job job;
  std::uint64_t memory = std::uint64_t{1} << 32;
  std::optional<std::uint64_t> room;  ///< For all pieces.
  std::function<bool(const PieceId&)> turns_away = [](const PieceId&) { return false; };
  store::PutError::Kind turned_away_as = store::PutError::Kind::lacks_room;
  std::uint64_t most_memory = 0;
  std::uint64_t disk = std::uint64_t{1} << 36;
  int teams = 1;                ///< For the next assign().
  bool has_new_leader = false;  ///< If so, assign() has heard nothing of the epoch that it ends.
  std::size_t most_troubles = 3;
  Pause pause = Pause::none;  ///< For the next assign().
  bool single_machine = false;
  bool withholds_steps = false;
  std::optional<Duration> archive_period;
  bool temporary = false;
  bool set_back = false;
  bool was_removed = false;
  double waited_for_holders = 0;
  Duration recording_takes = std::chrono::microseconds(100);  ///< Until the driver hears of it.
  Duration writing_takes = std::chrono::microseconds(500);
  store::Fetched::Status missing_is = store::Fetched::Status::lost;

  std::optional<Progress> progress;
  std::optional<Outcome> outcome;
  std::optional<std::string> refusal;
  std::vector<Trouble> troubles;
  Awake awake;
  bool tells_causes = false;     ///< An interruption has that of the last trouble.
  std::optional<Outcome> shown;  ///< At the last pause, which `resume` ends.
  std::function<void(Inputs)> resume;

 private:
  void record(JobId /*job*/, const Progress& saved, Callback recorded) override;
  void finish(JobId /*job*/, Epoch /*epoch*/, const Outcome& result) override { outcome = result; }
  void note(JobId /*job*/, Epoch /*epoch*/, const Awake& found) override { awake = found; }
  void suspect(JobId /*job*/, Epoch /*epoch*/,
               const std::vector<Trouble::Silence>& /*silences*/) override {}
  void show(JobId /*job*/, Epoch /*epoch*/, const Outcome& maps,
            std::function<void(Inputs)> resumed) override {
    shown = maps;
    resume = [this, resumed](const Inputs& given) {
      world.after({}, std::bind_front(resumed, given));
    };
  }
  void give_up(JobId /*job*/, Epoch /*epoch*/, const std::string& why) override { refusal = why; }
  void report(JobId /*job*/, Epoch /*epoch*/, const Trouble& trouble) override;
  void put(const PieceId& id, Bytes bytes, const Hash& /*sum*/, store::Worth /*worth*/,
           store::PutDone done) override;
  void get(const PieceId& id, std::function<void(store::Fetched)> done) override;

  std::map<PieceId, Bytes> pieces_;
  std::map<PieceId, Bytes> lost_;
  std::vector<NodeName> nodes_;
  std::vector<std::unique_ptr<worker::Worker>> workers_;
  std::optional<driver::Drivers> drivers_;
  std::vector<Interruption> interruptions_;
  Epoch epoch_ = 0;
};

/// The outcome of an undisturbed run. A failure to finish fails the test.
Outcome outcome_of(const Scene& scene, int nodes = 1);

}  // namespace adhex::testing
