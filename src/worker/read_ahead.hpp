// Saved pieces that are fetched before a block asks for them. Each is handed over once.
#pragma once

#include <map>
#include <set>

#include "protocol/orders.hpp"
#include "store/store.hpp"

namespace adhex::worker {

class ReadAhead final : public store::Pieces {
 public:
  ReadAhead(Host& host, store::Pieces& pieces) : host_(host), pieces_(pieces) {}

  void put(const PieceId& id, Bytes bytes, const Hash& sum, store::Worth worth,
           store::PutDone done) override {
    pieces_.put(id, std::move(bytes), sum, worth, std::move(done));
  }
  void get(const PieceId& id, std::function<void(store::Fetched)> done) override;

  void request(const PieceId& id);
  /// Requests what this node's blocks need before they can go on, and drops the job's other pieces.
  void request_first(JobId job, const Setup& setup);
  void drop(JobId job, const std::set<PieceId>& but = {});

 private:
  struct Read {
    std::optional<Bytes> bytes;
    std::vector<std::function<void(store::Fetched)>> waiting;
  };
  /// What request_first() has asked for, for the log.
  struct Batch {
    Duration began{};
    std::size_t left = 0;
    std::uint64_t bytes = 0;
  };
  void fetch(const PieceId& id, const std::shared_ptr<Batch>& batch);
  void arrived(const PieceId& id, store::Fetched fetched);

  Host& host_;
  store::Pieces& pieces_;
  std::map<PieceId, Read> reads_;
  Lifetime lifetime_;
};

}  // namespace adhex::worker
