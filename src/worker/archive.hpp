// A job's dealings with the store on one node: it fetches what blocks ask for, writes their saves
// in the background, and knows which saves are complete.
#pragma once

#include <map>
#include <set>

#include "protocol/orders.hpp"
#include "store/store.hpp"
#include "sweep/requests.hpp"

namespace adhex::worker {

class Archive {
 public:
  /// `changed` is called when there is news for the driver. `setup` must outlive it.
  Archive(Host& host, store::Pieces& pieces, JobId job, Epoch epoch, const Setup& setup,
          std::size_t blocks, Callback changed);

  /// `request` must stay in place until `done`, which is never called if a piece is lost.
  void fetch(std::size_t block, sweep::Fetch& request, Callback done);
  void save(std::size_t block, sweep::Save save);
  /// Calls `done` once the block has no checkpoint on its way.
  void flush(std::size_t block, Callback done);

  void forget_up_to(std::uint32_t save);
  void add_to(Report& report) const;

 private:
  struct Saving {
    std::size_t blocks = 0;  ///< That have handed theirs over.
    std::size_t pending = 0;
    bool failed = false;
    Duration since{};
  };
  struct Flushing {
    std::size_t pending = 0;
    Callback done;
  };

  void get(const PieceId& id, const std::string& name, std::function<void(Bytes)> found);
  void put(const PieceId& id, const Bytes& bytes, sweep::Save::Kind kind);
  void settle(std::uint32_t save);

  Host& host_;
  store::Pieces& pieces_;
  JobId job_;
  Epoch epoch_;
  const Setup& setup_;
  std::size_t blocks_;
  Callback changed_;
  std::map<std::uint32_t, Saving> saving_;
  std::map<std::size_t, Flushing> flushing_;
  std::set<std::uint32_t> complete_;
  std::map<PieceId, Fault> missing_;
  std::string note_;
  double save_seconds_ = 0;
  std::uint64_t saved_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace adhex::worker
