#include "base/fingerprint.hpp"

#include <gtest/gtest.h>

#include <optional>
#include <set>

namespace adhex {
namespace {

struct Nested {
  std::optional<double> number = 0.0;
  std::map<std::string, std::vector<double>> lists{{"a", {1, 2}}};
  std::variant<int, unsigned> either = 1;
  std::vector<SharedList<double>> shared = std::vector(2, SharedList<double>{3, 4});
  ADHEX_FIELDS(number, lists, either, shared)
};

TEST(Fingerprint, IsTheSameForACopyAndDiffersAfterAnyChange) {
  const Nested first;
  std::vector<Nested> copies(8, first);
  EXPECT_EQ(fingerprint(copies[0]), fingerprint(first));
  copies[1].number = -0.0;
  copies[2].number.reset();
  copies[3].lists["a"] = {2, 1};
  copies[4].lists = {{"b", {1, 2}}};
  copies[5].either = 1U;
  copies[6].shared[1] = {3, 5};
  copies[7].shared.pop_back();
  std::set<Fingerprint> distinct;
  for (const Nested& copy : copies) distinct.insert(fingerprint(copy));
  EXPECT_EQ(distinct.size(), copies.size());
}

}  // namespace
}  // namespace adhex
