// The coded ghosts that a block's first sweep received from other nodes, so that it can recompute
// without them being sent again. Any of them may be missing: the block tells each neighbour which
// rounds it has, and the neighbour, which recomputes too, sends the others.
//
// A message is decoded from those before it, so each stretch of rounds begins with a copy of the
// decoder's past. The cache outlives its epoch, since ghosts are a function of their names.
#pragma once

#include <map>
#include <optional>

#include "halo/stream.hpp"

namespace adhex::sweep {

/// The rounds [first, end).
struct Rounds {
  int first = 0;
  int end = 0;
};

class GhostCache {
 public:
  /// One first sweep of a job.
  struct Sweep {
    int evaluation = 0;
    int beat = 0;
    bool dense = false;
    bool operator==(const Sweep&) const = default;
  };

  /// Drops all but the rounds of this sweep before `round`.
  void resume(const Sweep& sweep, int round);
  void clear() { resume({}, 0); }
  /// Drops the latest stretches until the rest fit.
  void set_room(std::uint64_t bytes);

  std::uint64_t bytes() const { return bytes_; }

  /// Begins a stretch, with no links yet.
  void open(int round);
  /// Adds a link to the stretch that has just been opened, with its decoder as it is now.
  void follow(std::size_t link, const halo::Stream& past);
  /// Each message with values that comes on a followed link, still coded. Others are ignored.
  void keep(std::size_t link, const halo::Message& message, std::span<const halo::Part> parts);
  /// All of a round's messages have been kept.
  void end_round();
  void close() { open_ = nullptr; }

  /// In order.
  std::vector<Rounds> held(std::size_t link) const;
  /// A coded message, and the stream with which the caller must now decode it.
  struct Replay {
    const halo::Message& message;
    halo::Stream& stream;
  };
  /// For a round that is held, or nothing if it had no values. Threads may replay different links
  /// at once.
  std::optional<Replay> replay(std::size_t link, int round);

 private:
  struct Entry {
    int round;
    halo::Message message;
    std::vector<halo::Part> parts;
  };
  struct Log {
    halo::Stream past;
    std::vector<Entry> entries;
  };
  struct Stretch {
    int end = 0;
    std::uint64_t bytes = 0;
    std::map<std::size_t, Log> links;
  };
  /// A link's decoder, which has had the entries of `log` before `next`.
  struct Reader {
    const Log* log = nullptr;
    std::size_t next = 0;
    halo::Stream stream;
  };

  bool take_room(std::uint64_t bytes);
  void drop_last();

  Sweep sweep_;
  std::map<int, Stretch> stretches_;  ///< By first round.
  Stretch* open_ = nullptr;           ///< The last, while it grows.
  std::vector<Reader> readers_;       ///< By link.
  std::uint64_t bytes_ = 0;
  std::uint64_t room_ = 0;
};

}  // namespace adhex::sweep
