#include "sweep/ghost_cache.hpp"

#include <gtest/gtest.h>

#include <cmath>
#include <set>

#include "support/coded_messages.hpp"

namespace adhex::sweep {
namespace {

constexpr std::size_t one_link = 5;
constexpr GhostCache::Sweep sweep{.evaluation = 2};

/// Tiles wake and freeze, and in the first three rounds none is awake.
std::vector<halo::Part> parts_of(int round) {
  std::vector<halo::Part> parts;
  for (int tile = round / 4; round >= 3 && tile < round / 3 + 2; ++tile)
    parts.push_back({static_cast<std::uint32_t>(tile), 24});
  return parts;
}

Bytes values_of(int round) {
  std::vector<double> values;
  for (const halo::Part& part : parts_of(round)) {
    for (std::size_t i = 0; i < part.count; ++i)
      values.push_back(std::exp(0.01 * round * static_cast<double>(i + part.number)));
  }
  return Bytes::adopt(values);
}

/// Of 40 rounds, in stretches of 10.
void sweep_through(GhostCache& cache, int first = 0) {
  cache.resume(sweep, first);
  halo::Stream sender;
  halo::Stream receiver;
  for (int round = first; round < 40; ++round) {
    if (round == first || round % 10 == 0) {
      cache.open(round);
      cache.follow(one_link, receiver);
    }
    if (halo::Message message{.values = values_of(round)}; !message.values.empty()) {
      testing::encode(sender, message, parts_of(round));
      cache.keep(one_link, message, parts_of(round));
      receiver.decode(message, parts_of(round));
    }
    cache.end_round();
  }
}

/// Replays each round that is held, backwards, and returns how many there are.
int check_held(GhostCache& cache) {
  int count = 0;
  for (const Rounds rounds : cache.held(one_link)) {
    for (int round = rounds.end - 1; round >= rounds.first; --round, ++count) {
      const auto kept = cache.replay(one_link, round);
      halo::Message message = kept ? kept->message : halo::Message();
      if (kept) kept->stream.decode(message, parts_of(round));
      EXPECT_EQ(message.values, values_of(round));
    }
  }
  return count;
}

TEST(GhostCache, ReplaysAnyRoundThatItHadRoomFor) {
  std::set<int> counts;
  for (std::uint64_t room = 0; room < 200'000; room += 499) {
    GhostCache cache;
    cache.set_room(room);
    sweep_through(cache);
    const int held = check_held(cache);
    counts.insert(held);
    cache.set_room(room / 2);
    EXPECT_TRUE(check_held(cache) < held || held < 4 || held == 40);
    EXPECT_TRUE(cache.held(one_link + 1).empty());
  }
  EXPECT_GT(counts.size(), 20U);
  EXPECT_TRUE(counts.contains(0) && counts.contains(40));
}

TEST(GhostCache, KeepsOnlyTheEarlierRoundsOfTheSameSweep) {
  GhostCache cache;
  cache.set_room(1 << 20);
  sweep_through(cache);
  cache.resume(sweep, 17);
  EXPECT_EQ(check_held(cache), 17);
  sweep_through(cache, 17);
  EXPECT_EQ(check_held(cache), 40);
  cache.resume({.evaluation = 2, .dense = true}, 17);
  EXPECT_EQ(check_held(cache), 0);
}

}  // namespace
}  // namespace adhex::sweep
