// A node's answers to Ask and Offer. It confirms a piece only while that is synced on a sound
// disk, and not about to leave.
#pragma once

#include <deque>
#include <map>

#include "store/downloads.hpp"

namespace adhex::store {

class Holder {
 public:
  Holder(Host& host, LocalCopies& local, Downloads& downloads)
      : host_(host), local_(local), downloads_(downloads) {}

  void answer(const Ask& ask, std::function<void(Ask::Reply)> done);
  void take(const NodeName& from, const Offer& offer, Stored done);
  bool idle() const { return arriving_.empty(); }

 private:
  struct Arrival {
    NodeName from;
    Offer offer;
    Stored done;
  };
  void end_arrival(const PieceId& id, const std::optional<std::string>& error);
  void obtain(const NodeName& from, const Offer& offer, const Stored& done);
  void pull_more();
  std::optional<std::string> confirm(const NodeName& from, const Offer& offer);

  Host& host_;
  LocalCopies& local_;
  Downloads& downloads_;
  /// Several holders may offer one piece at once. It is fetched and written once.
  std::map<PieceId, std::vector<Arrival>> arriving_;
  std::deque<Arrival> to_pull_;
  std::uint64_t pulled_bytes_ = 0;  ///< Of the pieces that are on their way, or being written.
};

}  // namespace adhex::store
