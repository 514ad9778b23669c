// Chooses when blocks save, where the job does not say: from how fast they move, from how long
// the last save took, and from what a save costs the threads. The choice is a tick ahead of the
// fastest block: the end of a segment, unless that is too far off. A block that hears of it too
// late leaves that save incomplete, which costs nothing but the save.
#pragma once

#include <optional>

#include "protocol/orders.hpp"
#include "schedule/cursor.hpp"

namespace adhex::saves {

class SavePacer {
 public:
  struct Beat {
    schedule::Segments segments;
    std::uint32_t first_save = 0;
    schedule::Work work;

    /// The first from `tick` on that can be saved, or the beat's last. A forward save is `cheap`
    /// where its state is a checkpoint anyway, and a reverse one at a fold, where it is half the
    /// size.
    int next_tick(int tick, bool cheap) const;
    /// Of the cheap ones.
    int spacing_at(int tick) const;
  };

  explicit SavePacer(Duration now) : last_save_(now) {}

  /// Call it periodically during a beat. Returns the number of the next save, or 0.
  std::uint32_t plan(Duration now, const Beat& beat, const Report& report, std::uint32_t recorded);

  /// A save of another kind makes the next one less urgent.
  void saved(Duration now) { last_save_ = now; }
  /// What a save is taken to cost until one has been timed.
  void expect(double seconds) { expected_seconds_ = seconds; }
  /// The more there are, the more a save takes from the job.
  void set_cells_per_thread(double cells) { cells_per_thread_ = cells; }
  /// If another comes soon, only the saves since the last are gained.
  /// If the job is `starved`, the last epoch ended before a save, so the first waits for no fold.
  void expect_faults(Duration now, bool starved) {
    wary_until_ = now + std::chrono::minutes(1);
    starved_ = starved;
  }
  enum class Haste : std::uint8_t {
    none,
    soonest,        ///< The next save comes as soon as the last is written.
    behind_writes,  ///< Regular saves may never leave such a moment, so it waits for none.
  };
  void hurry(Haste haste) { haste_ = haste; }

 private:
  void measure(Duration now, std::uint32_t save);
  int soonest_tick(int fastest) const;
  bool is_too_far(int tick, int fastest) const;
  std::optional<int> choose_tick(int fastest, double waited, double interval) const;

  Beat beat_;
  Duration last_save_;
  /// The fastest block's work since then. The time for which it loads is none.
  struct {
    int first_tick = 0;
    Duration since{};
    double seconds = 0;
  } unsaved_;
  Duration wary_until_ = Duration::min();
  double expected_seconds_ = 0;
  double cells_per_thread_ = 0;
  double wait_for_fold_ = 0;  ///< In seconds, as is the next.
  double longest_gap_ = 0;
  std::uint32_t next_ = 0;
  bool reached_ = false;
  Haste haste_ = Haste::none;
  bool starved_ = false;
  bool moving_ = false;  ///< Whether the blocks have left the tick at which they began.
  /// The fastest block's place, as a save number, when it was last seen to move.
  std::optional<std::pair<Duration, std::uint32_t>> seen_;
  double ticks_per_second_ = 0;
  double peak_rate_ = 0;  ///< Of late. After a stall, blocks are quicker than they were measured.
};

}  // namespace adhex::saves
