// Writes a block's beat out between two rounds, and reads it back. See saves.hpp.
#pragma once

#include <functional>
#include <set>

#include "fit/register_file.hpp"
#include "halo/exchange.hpp"
#include "sweep/gradient_parts.hpp"
#include "sweep/guard.hpp"
#include "sweep/ops.hpp"
#include "sweep/requests.hpp"
#include "sweep/snapshots.hpp"

namespace adhex::sweep {

class Saver {
 public:
  using Checkpoints = std::vector<schedule::Checkpoint>;

  Saver(const model::Problem& problem, const Cells& cells, model::Stepper& stepper, Band& band,
        Snapshots& snapshots, halo::Ledger& ledger, BeatData& beat, const Guard& guard,
        Context& context, const fit::Registers& registers);

  void begin_beat(const Forward& op);

  /// Whether the driver wants a save at the block's tick, which is at `round`.
  bool is_due(int round) const;
  Routine save_forward(Checkpoints checkpoints);
  Routine save_reverse(int round, Checkpoints checkpoints);
  /// Waits until the last save has been written or given up. See Flush.
  Routine flush(bool to_save = false);
  bool is_writing() const { return !writing_.empty(); }
  /// Takes the bits that no result needs out of the gradient, after the fold at `round`.
  void round_gradient(int round) {
    beat_.gradient_parity ^= gradient_parts_.round_off(beat_.gradient, round);
  }
  /// Frees its copy of the gradient.
  void end_reverse() { gradient_parts_.restart_chain(); }

  Routine restore_samples();
  /// `next` is the checkpoint that will be restored after it, or 0.
  Routine restore_state(int round, int next, Bytes& piece);
  Routine restore_adjoint();

 private:
  using Key = std::pair<std::uint32_t, std::string>;

  /// Adds an item of this tick to `save`, unless it has been written.
  void add(Save& save, int tick, const std::string& name, const std::function<Bytes()>& bytes);
  Save start_save(const Checkpoints& checkpoints);
  /// Checks the block, which `save` was packed from, and only then hands it over.
  Routine hand_over(Save& save);
  /// Those that are in no chunk.
  Bytes new_samples() const;
  Bytes chunk(int end);
  Bytes samples_piece(const halo::Ledger& ledger);
  Bytes adjoint_piece(int round);
  Routine fetch(std::string item, Bytes& piece, Names later = {});

  const model::Problem& problem_;
  GradientParts gradient_parts_;
  model::Stepper& stepper_;
  Band& band_;
  Snapshots& snapshots_;
  halo::Ledger& ledger_;
  BeatData& beat_;
  const Guard& guard_;
  Context& context_;
  const fit::Registers& registers_;
  Forward op_;
  std::set<Key> written_;
  std::vector<Key> writing_;
  std::size_t samples_in_chunks_ = 0;
};

}  // namespace adhex::sweep
