#include "queues/named_inputs.hpp"

#include <gtest/gtest.h>

#include "base/planted.hpp"

namespace adhex::queues {
namespace {

TEST(NamedInputs, AKeyIsStillNamedAfterABitHasFlippedInIt) {
  const Hash flipped{8, 8};
  NamedInputs::Keys keys;
  EXPECT_FALSE(keys.contains(flipped));
  {
    const PlantBug plant("flip-in-an-inputs-key");
    keys.insert(flipped);
  }
  Hash neighbour = flipped;
  neighbour.low += 8;
  keys.insert(neighbour);
  EXPECT_TRUE(keys.contains(flipped));

  Hash elsewhere{3, 3};
  keys.insert(elsewhere);
  EXPECT_TRUE(keys.contains(elsewhere));
  ++elsewhere.low;
  EXPECT_FALSE(keys.contains(elsewhere));
}

}  // namespace
}  // namespace adhex::queues
