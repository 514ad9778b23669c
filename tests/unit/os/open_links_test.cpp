#include "os/open_links.hpp"

#include <gtest/gtest.h>

namespace adhex::os {
namespace {

struct CountedLink {
  std::uint64_t activity() const { return moved; }
  void close(const Failure& /*why*/) { closed = true; }
  std::uint64_t moved = 1;
  bool closed = false;
};

TEST(OpenLinks, KeepsTheBusyAndTheLatestAndClosesTheRest) {
  OpenLinks<CountedLink> open;
  std::vector<std::shared_ptr<CountedLink>> links(1000);
  for (auto& link : links) open.add(link = std::make_shared<CountedLink>());
  const auto closed = [&] { return std::ranges::count(links, true, &CountedLink::closed); };
  for (int sweep = 0; sweep < 10; ++sweep) {
    for (int busy = 500; busy < 600 && sweep % 2 == 0; ++busy) ++links[busy]->moved;
    open.sweep();
    EXPECT_EQ(closed(), sweep < 3 ? 0 : 900);
  }
  for (int latest = 536; latest < 600; ++latest) ++links[latest]->moved;
  for (int sweep = 0; sweep < 10; ++sweep) open.sweep();
  for (int place = 0; place < 1000; ++place)
    EXPECT_EQ(links[place]->closed, place < 536 || place >= 600) << place;
}

}  // namespace
}  // namespace adhex::os
