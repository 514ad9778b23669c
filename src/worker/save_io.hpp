// A job's dealings with the store on one node: it fetches what blocks ask for, writes their saves
// in the background, and knows which saves are complete.
#pragma once

#include <deque>
#include <map>
#include <set>

#include "protocol/orders.hpp"
#include "sweep/requests.hpp"
#include "timeline/clocks.hpp"
#include "timeline/meter.hpp"
#include "worker/read_ahead.hpp"
#include "worker/save_room.hpp"

namespace adhex::worker {

class SaveIo {
 public:
  /// `changed` is called when there is news for the driver. `setup` must outlive it.
  SaveIo(Host& host, ReadAhead& pieces, JobId job, Epoch epoch, const Setup& setup,
         std::size_t blocks, Callback changed);

  /// `request` must stay in place until `done`, which is never called if a piece is lost.
  void fetch(std::size_t block, sweep::Fetch& request, Callback done);
  void save(std::size_t block, sweep::Save save);
  /// `request` must stay in place until `done`.
  void flush(std::size_t block, sweep::Flush& request, Callback done);

  /// Likewise.
  void deliver(std::size_t block, sweep::Deliver& request, Callback done);
  void forget_up_to(std::uint32_t save);
  void add_to(Report& report) const;
  void add_to(timeline::Reading& reading) const;
  /// Whether a piece was not written since it had changed in memory.
  bool found_damage() const { return damaged_.has_value(); }

 private:
  struct Saving {
    std::size_t blocks = 0;  ///< That have handed theirs over.
    std::size_t pending = 0;
    bool failed = false;
    Duration longest{};  ///< Of the blocks' own writes. Some may hand theirs over far ahead.
  };
  /// A block's last save that is not precious. Its pieces go one at a time, so that however many
  /// there are, no other node has to hold more than one in memory.
  struct Writer {
    std::uint32_t save = 0;
    std::deque<sweep::Save::Piece> left;
    Duration since{};
    std::size_t written = 0;
    Callback flushed;
  };

  /// A block's last Deliver.
  struct Delivery {
    std::size_t pending = 0;
    Callback next;  ///< Takes up the block's next one, which waits.
  };

  PieceId saved_piece(std::size_t block, std::optional<int> beat, const std::string& name) const;
  void get(const PieceId& id, const std::string& name, std::function<void(Bytes)> found);
  void put(std::size_t block, const sweep::Save::Piece& piece, store::Worth worth, bool is_new,
           std::function<void(const std::optional<store::PutError>&)> done);
  void note_written(const PieceId& id, std::size_t size, const VoucherPair& vouchers);
  /// Tries until the piece is `written`.
  void put_precious(std::size_t block, std::uint32_t save, const sweep::Save::Piece& piece,
                    const Callback& written);
  void write_next(std::size_t block);
  void note_failed_step(const store::PutError& error);
  void settle(std::uint32_t save);
  bool is_stuck() const;

  Host& host_;
  ReadAhead& pieces_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  std::size_t blocks_;
  Callback changed_;
  SaveRoom room_;
  std::map<std::uint32_t, Saving> saving_;
  std::map<std::size_t, Writer> writers_;
  std::map<std::size_t, Delivery> deliveries_;
  std::set<std::uint32_t> complete_;
  WrittenItems written_;
  std::map<PieceId, Fault> missing_;
  std::optional<Fault> damaged_;
  std::optional<Fault> unwritable_;
  std::optional<Duration> cut_off_at_;     ///< When a write last failed for that reason.
  std::optional<Duration> failing_since_;  ///< To read, or to write what is precious.
  /// The first and the last time at which a step's save failed, though not for lack of room, since
  /// one last succeeded. It is not tried again, so the time after the last says nothing.
  std::optional<std::pair<Duration, Duration>> failed_steps_;
  /// Precious writes that found no room, and whether the job might make some.
  std::map<std::tuple<std::size_t, std::uint32_t, std::string>, bool> without_room_;
  std::uint32_t crowded_out_ = 0;
  std::string note_;
  double save_seconds_ = 0;
  std::uint64_t saved_bytes_ = 0;
  timeline::Level writing_;  ///< Pieces.
  Lifetime lifetime_;
};

}  // namespace adhex::worker
