// Whether a move that promises a gain is worth making. Nobody knows how long a node will stay slow,
// so a job waits until staying has lost it as much as a move costs. It then loses at most twice
// what it would with foresight, and sits out every spell that is shorter than that.
//
// The cost is measured at each move. A move that has not put the job ahead of where it would have
// been doubles what the next must show.
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "protocol/host.hpp"
#include "protocol/outcome.hpp"

namespace adhex::placement {

/// What another placement promises.
struct MoveEstimate {
  double gain = 0;  ///< The part of the job's time that it would save.
  /// It rests on measured speeds, which drift, and not only on which nodes are free.
  bool speculative = true;
  double loading = 0;  ///< The seconds that a node would take to save its blocks and load others.
};

class MovePolicy {
 public:
  /// `evaluations` is about how many the whole job takes.
  explicit MovePolicy(double evaluations) : evaluations_(evaluations) {}

  /// Call it once or twice a second, between epochs too.
  void follow(Duration now, Epoch epoch, const Standing& standing);
  /// Takes the latest promise. If it says to move, it takes the move as made.
  bool advises(const MoveEstimate& estimate);
  /// Whether the last advises() counted towards a move.
  bool has_evidence() const { return evidence_.has_value(); }
  /// Whether the last advises() had half of the evidence that it needs, for a move that would pay.
  bool is_nearly_sure() const { return evidence_ && evidence_->nearly_enough; }

  /// True once for each evaluation that follows a whole one in the same epoch. A coarse pass does
  /// not count: its front is where the first run's was, and the fit has few runs left.
  bool has_begun_an_evaluation() { return std::exchange(fresh_, false); }
  /// For a gain that rests on that whole evaluation, and so needs no more evidence.
  bool advises_between_evaluations(const MoveEstimate& estimate);

 private:
  struct Moment {
    Duration time{};
    double progress = 0;
  };
  /// The looks in favour of a move, since the last that was not.
  struct Evidence {
    Moment since;
    Duration last{};
    double seconds_lost = 0;
    bool nearly_enough = false;
  };
  struct Move {
    Moment at;
    double rate = 0;  ///< Progress in each second before it.
    Phase phase = Phase::forward;
    Epoch epoch = 0;  ///< That it ended.
    bool under_way = true;
  };
  void advance(const Standing& standing);
  void measure_move(Duration standstill);
  double cost(double rate, double loading) const;
  int wariness(const Moment& to) const;
  void note_move(int wariness, double rate);

  double evaluations_;
  /// Progress counts parts of the job, and never falls. Work that a move undid adds nothing.
  Moment now_;
  Duration advanced_{};  ///< When it last grew.
  double furthest_ = 0;  ///< The fraction_done beyond which it does.
  Position position_;
  Epoch epoch_ = 0;
  std::optional<Moment> began_;  ///< The present evaluation, if it did in this epoch.
  Duration evaluation_{};        ///< How long the last one took.
  bool fresh_ = false;
  std::optional<int> last_coarse_;  ///< The last evaluation that had a coarse phase.
  std::optional<Evidence> evidence_;
  std::optional<Move> last_move_;
  std::map<Phase, double> costs_;  ///< In seconds, of the last move in each phase.
  int wariness_ = 1;               ///< That the last move had to overcome.
};

}  // namespace adhex::placement
