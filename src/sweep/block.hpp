// One block of a job: its cells, its registers and its kernel. It runs ops until it needs something
// from outside (see requests.hpp), on whichever thread resumes it.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <utility>

#include "fit/transfer.hpp"
#include "sweep/frames.hpp"
#include "sweep/outputs.hpp"
#include "sweep/passes.hpp"
#include "sweep/team_chain.hpp"

namespace adhex::sweep {

class Block {
 public:
  /// `index` is its place among all teams' blocks.
  Block(std::shared_ptr<const model::Problem> problem, std::size_t index, bool in_fit = false);
  Block(const Block&) = delete;
  Block& operator=(const Block&) = delete;
  ~Block() {
    if (own_context_) context_.port.start({});
  }

  void start(std::shared_ptr<const std::vector<Op>> ops);

  /// Runs to the next request, or returns null when the ops are done. Throws halo::Unsound if a
  /// check fails, and a Failure if the job can't be run at all.
  const Request* resume();
  /// Throws halo::Corrupted if a bit has flipped in its memory. It may be waiting for ghosts.
  void throw_if_flipped() const;
  /// Whether a bit has flipped in its memory. reset() does not mend that: make a new block.
  bool is_corrupted() const { return corrupted_ || !has_its_problem(); }

  /// Abandons the ops, and all but its inputs and its buffers, for a new epoch.
  void reset();

  Context& context() { return context_; }
  PackedTotals take_totals() { return std::exchange(totals_, {}); }

 private:
  Routine run_all(std::shared_ptr<const std::vector<Op>> ops);
  Routine run(const Load& op);
  Routine run(const Replace& op);
  Routine run(const Recall& op);
  Routine run(const Keep& op);
  Routine run(const Prepare& op);
  Routine run(const Forward& op);
  Routine run(const Measure& op);
  Routine run(const Pull& op);
  Routine run(const TakeTotals& op);
  Routine run(const Reverse& op);
  Routine run(const Settle& op);
  Routine run(const Seal& op);
  Routine run(const SealFrames& op);
  Routine run(const fit::FieldOp& op);
  Routine run(const fit::CellOp& op);
  Routine run(const fit::SampleOp& op);
  // In block_look.cpp.
  Routine run(const Look& op);
  // In block_recordings.cpp.
  Routine run(const Rerecord& op);
  Routine run(const Substitute& op);
  Routine run(const Sharpen& op);
  Routine run(const UseRepolarisation& op);
  Routine run(const Weigh& op);
  Routine run(const CountReceivers& op);
  Routine run(const MeasureShared& op);
  Routine run(const MeasureSignals& op);
  Routine run(const ShiftTimes& op);
  Routine rerecord_times(const Rerecord& op, model::Output kind);
  void rerecord_waveforms(const Rerecord& op, const model::Observable& of);
  void restore_inputs();
  void restore_repolarisation();
  // In block_teams.cpp.
  Routine run(const HandOut& op);
  Routine run(const HandIn& op);
  // In block_screen.cpp.
  Routine run(const SetAside& op);
  Routine run(const Screen& op);
  std::vector<model::Residual> screened_points(const Screen& op, model::Output kind,
                                               const Box& box) const;
  void screen_tile(const model::TimeLoss& loss, std::vector<model::Residual> points,
                   fit::Screening& screening) const;
  /// Has `loss` leave out a list as in fit/set_aside.hpp. `times` are as it reads them.
  void set_aside(fit::PointList points, const Values& times, model::TimeLoss& loss) const;
  fit::Screening find_company(const Screen& op, model::Output kind) const;
  fit::Screening screen(const Screen& op, model::Output kind) const;
  void add_screening(const Screen& op, model::Output kind, std::vector<fit::Screening>& to) const;
  /// An owned vector. See fit/site_fronts.hpp.
  Routine find_nearness(const model::Stimulus& site, Values& near);
  Routine note_site_leads();
  Routine run(const MarkSite& op);
  Routine run(const SumNearSite& op);
  // In block_checks.cpp.
  Routine run(const Direct& op);
  Routine run(const Tangent& op);
  Routine run(const Dot& op);
  Routine run(const Copy& op);
  Routine run(const Compare& op);
  Routine run(const Gauge& op);
  Routine run(const SortArrivals& op);
  Routine run(const TestExchange& op);
  // In block_paths.cpp.
  Routine run(const FindPaths& op);
  Routine run(const CarryWeights& op);
  Routine run(const GaugePaths& op);
  void add_weights_left();
  /// By how much each time comes later for a unit less of voltage.
  Values rises() const;
  // In block_planted.cpp.
  Routine run(const Plant& op);
  // In block_coarse.cpp.
  /// A block of the coarse grid.
  Block(model::Problem coarse, BlockId id, const Hosts& hosts, Block& host, const Bytes& mask);
  Routine run(const SurveyCoarse& op);
  Routine run(const Coarsen& op);
  Routine run(const OnGrid& op);
  Routine run(const Prolong& op);
  Routine run(const Restrict& op);
  Routine run(const Anchor& op);
  /// Each writes or reads an owned vector of the guest's. A block that has none has an empty one.
  Routine gather(const Values& framed, Frames::Merge merge, Values& coarse);
  Routine restrict(const Values& owned, Values& coarse);
  Routine scatter(std::string name, Values& framed);
  void give_guest(const std::string& name, Values values);
  /// The piece that is saved for a kept register of either grid.
  Routine piece_of(std::string kept, Values& piece);
  Routine restore(std::string kept, Values piece);
  void coarsen_conduction();
  Routine coarsen_inputs();
  Routine coarsen_fibres();
  Routine pull_on_cells(const Anchor& op, double offset, Values& pull);

  void build(const Bytes& mask, const Hosts& hosts = {});
  void check_cells() const;
  void check_size(const std::string& input, const Values& values) const;
  const Values& get(const std::string& name) const { return registers_.read(name); }
  /// These cover the coarse block that it hosts too. See fit::Registers.
  void seal_registers();
  void check_registers() const;
  /// Also notes the earlier beats' registers that the pass's saves hold.
  void begin_beat(const Forward& op);
  /// Whether its copies of the problem are as it was given them, or as it last changed them.
  bool has_its_problem() const;
  std::uint64_t problem_fingerprint() const;
  std::uint64_t sums_fingerprint() const;
  /// Throws halo::Corrupted unless they are, and the coarse block's too.
  void check_problem() const;
  void change_problem(const auto& change);
  void set_amplitudes(const Substitute& op);
  /// Writes or adds to a register, and seals it. Returns the parity of the values that it read.
  Parity put(const std::string& name, Values values, bool adds);
  /// The same, for adding to a register and its remainder.
  Parity add_widely(const std::string& name, Values values);
  /// Brings a beat's `gradient` from the ghosts to its owners, and into the registers.
  Routine put_gradient(InTransit& gradient, bool adds);
  /// The same with the remainders.
  Routine put_wide_gradient(InTransit& gradient, bool adds);
  /// Adds a vector with filled ghosts to `vectors`. `owned` is a register, or has just been made.
  Routine pad(std::string name, const Values& owned, InTransit& vectors);
  void add_sums(std::span<const ExactSum> sums) { totals_.sums.append(PackedSums(sums)); }
  void add_shares(const Values& shares, const Values& rests = {});
  void add_count(std::size_t count) {
    totals_.sums.push_back(ExactSum(static_cast<double>(count)));
  }

  std::shared_ptr<const model::Problem> given_problem_;  ///< A coarse block has none.
  /// Set if a Prepare or a Substitute may change the stimuli. It is then the same as problem_.
  std::shared_ptr<model::Problem> own_problem_;
  std::shared_ptr<const model::Problem> problem_;
  model::BlockInfo info_;
  const model::Equation& equation_;
  std::unique_ptr<Context> own_context_;  ///< A coarse block has none.
  Context& context_;
  TeamChain team_chain_;
  PackedTotals totals_;
  std::uint64_t sums_seal_ = 0;  ///< Of their sums, while the block waits.
  fit::Registers registers_;
  std::set<std::string, std::less<>> inputs_;
  Names substituted_;  ///< The inputs that other registers stand in for.
  Names amended_;      ///< Those that a UseRepolarisation has replaced since.
  bool loaded_ = false;
  bool corrupted_ = false;

  std::optional<Cells> cells_;
  model::Guarded cell_tables_{"tables of cells"};
  std::unique_ptr<model::Stepper> stepper_;
  std::optional<Band> band_;
  std::optional<Ghosts> ghosts_;
  std::optional<Passes> passes_;
  std::optional<Outputs> outputs_;
  std::unique_ptr<model::Paths> paths_;  ///< From a FindPaths until its GaugePaths.

  std::optional<fit::Transfer> transfer_;
  std::optional<Frames> frames_;
  std::unique_ptr<Block> guest_;  ///< The coarse block that it hosts, if any.
  bool on_coarse_grid_ = false;
  std::uint64_t problem_fingerprint_ = problem_fingerprint();
};

}  // namespace adhex::sweep
