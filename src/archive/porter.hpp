// A node's part of archiving: it carries pieces between the store and an archive, on the leader's
// errands. It holds one pack in memory at a time.
#pragma once

#include <map>
#include <memory>

#include "control/messages.hpp"
#include "protocol/archive.hpp"
#include "store/store.hpp"

namespace adhex::archive {

class Porter {
 public:
  Porter(Host& host, store::Pieces& pieces, OpenArchive open)
      : host_(host), pieces_(pieces), open_(std::move(open)) {}

  void receive(const NodeName& leader, const control::ArchiveOrder& order);

 private:
  struct Open {
    std::shared_ptr<void> work;  ///< Destroying it ends the work.
    Bytes result;                ///< Empty until the work has ended.
    Duration asked{};
    Lifetime lifetime;
  };
  void start(const NodeName& leader, const control::ArchiveOrder& order);
  void forget_unless_asked(std::uint64_t id);

  Host& host_;
  store::Pieces& pieces_;
  OpenArchive open_;
  std::map<std::uint64_t, Open> errands_;
  Lifetime lifetime_;
};

}  // namespace adhex::archive
