// One block's forward, tangent and reverse passes through a beat. They know nothing of the
// equation or the loss: samples go out, and seeds come in.
//
// While one segment is reversed, the one before it is recomputed, into the places on the tape that
// come free. Neighbours wait for the reversal, and seldom for the recomputation, whose ghosts are
// cached. So a block reverses whenever it can, and recomputes while it waits, or when it must.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "sweep/beat_ends.hpp"
#include "sweep/ghosts.hpp"
#include "sweep/in_transit.hpp"
#include "sweep/midpoints.hpp"
#include "sweep/movie.hpp"
#include "sweep/saver.hpp"

namespace adhex::sweep {

class Passes {
 public:
  Passes(const model::Problem& problem, const Cells& cells, model::Stepper& stepper, Band& band,
         Ghosts& ghosts, Context& context, fit::Registers& registers);

  /// Leaves the beat's samples in samples().
  Routine forward(Forward op);
  /// Leaves the change of the beat's readouts along `direction`.
  Routine tangent(Forward op, const InTransit& direction, Values& change);
  /// One seed for each of some samples.
  using Seeder = std::function<std::vector<model::Sample>(std::span<const model::Sample>)>;
  /// Reverses the last forward(), and leaves each differentiated parameter's padded gradient.
  /// `final_pull` is on the final states.
  Routine reverse(const Seeder& seeder, std::span<const double> final_pull, InTransit& gradient,
                  const Reverse& op);

  /// Gives the memory of the tape and the checkpoints to the node's other blocks.
  void drop_beat();
  /// Between beats, for a coarse grid or for the results to use its memory.
  void release_tape() { stepper_.tape().reserve(0); }

  /// Of the last forward().
  BandTotals band_totals(BlockId block) const;
  bool has_outgrown_tape() const { return op_.may_outgrow && !cursor_; }
  const std::map<std::string, Digest>& digests_of_frames() const { return movie_.digests(); }
  /// Of the last reverse(): see Band::leak_at().
  const model::Leak& leak() const { return beat_.leak; }
  BeatEnds& ends() { return ends_; }
  int beat() const { return op_.beat; }
  const std::vector<model::Sample>& samples() const { return beat_.samples; }
  /// After they have been used. Throws halo::Corrupted if they have changed.
  void check_samples() const { beat_.guarded_samples().check(); }
  /// For the cause of a failed check. See Guard.
  void throw_if_flipped() const { guard_.throw_if_flipped(); }

 private:
  /// Rounds that are on the tape, and are reversed together: a segment, or a half of one.
  struct Recorded {
    int first;
    Saver::Checkpoints checkpoints;  ///< That a save among them needs.
  };

  void start_beat(Forward op);
  void reserve_tape();
  bool wants_midpoints() const;
  bool begins_stretch(int round) const;
  bool is_kept_midpoint(int round) const;
  void share_memory();
  std::uint64_t stored_bytes() const;
  /// Counts the checkpoints, the cache and the pasts against the limit of the node's pool.
  void count_memory();
  /// Once `round` has been reversed.
  void drop_checkpoints_from(int round);
  /// Holds a recomputed state to its hash.
  void check_state(int round);
  model::Round steps_of(int round) const;
  void count(halo::Pass pass, int round);
  /// Follows the cursor as far as its next action that computes or reverses.
  Routine next_rounds();
  Routine load(int round, Bytes& coded);
  /// Its rounds [first, end).
  Routine first_sweep(int first, int end);
  /// A first sweep's exchange, round which the band decides what is awake.
  Routine fill_ghosts(halo::Pass pass, int round);
  /// Does the first round of `action_`, whose ghosts have been filled.
  void advance(std::vector<model::Sample>* samples);
  /// The same in the first sweep. See Forward::may_outgrow.
  void advance_first();
  Routine begin_recomputing();
  Routine recompute();
  void step_round(model::Round steps, model::Taped taped, std::vector<model::Sample>* samples);
  /// Takes the news that memory has run out. A first sweep then goes on to its end, keeping and
  /// saving nothing, so that the next plan can rest on the tiles that woke. It says whether that is
  /// so, and reverse() then throws Outgrown.
  bool outgrows_later();
  void keep_nothing_from(int round);
  /// Whether the state of the next round of `action_` is needed to round its adjoint.
  bool weighs() const;
  /// A vector's owned cells in the tiles that the reverse pass takes in `round`.
  halo::Payload awake_part(model::Vector vector, int round);
  AdjointGrain::RouteOf owned_route() const;
  /// Ends the scatter-add of `round`, and after a fold rounds the adjoint that a save would hold.
  Routine finish_reversal(int round);
  bool can_recompute() const;
  Routine recompute_until_reversible(int round);
  Routine save_in_reverse(int round);
  void seed_rounds_to(int round, const Seeder& seeder);
  void reverse_round(int round);

  const model::Problem& problem_;
  const Cells& cells_;
  model::Stepper& stepper_;
  Band& band_;
  Ghosts& ghosts_;
  Context& context_;
  Snapshots snapshots_;
  BeatData beat_;
  Guard guard_;
  Saver saver_;
  BeatEnds ends_;
  Movie movie_;

  Forward op_;
  std::optional<schedule::Cursor> cursor_;
  std::optional<schedule::Action> action_;             ///< What is left of it.
  std::map<int, AdjointGrain::Weights> fold_weights_;  ///< By round.
  Midpoints midpoints_;
  std::deque<Recorded> recorded_;  ///< The first is being reversed.
  int seeded_from_ = 0;            ///< The first round whose seeds have been made.
  int measured_from_ = 0;          ///< The first round whose leak has been added.
  int taped_rounds_ = 0;
  int advanced_rounds_ = 0;  ///< Without the tape, on the way to the next segment to record.
  bool stores_in_reverse_ = false;
  bool in_reverse_ = false;
  bool blew_up_ = false;
  bool is_outgrown_ = false;  ///< See outgrows_later().
};

}  // namespace adhex::sweep
