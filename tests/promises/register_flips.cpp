#include "promises/register_flips.hpp"

#include <gtest/gtest.h>

#include <bit>

#include "promises/rig.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

/// Returns the register's name, or "" if the one that was drawn is empty.
std::string flip_one(const Fields& registers, sim::Random& random) {
  if (registers.empty()) return "";
  const auto place = static_cast<std::ptrdiff_t>(random.below(registers.size()));
  const auto& [name, values] = *std::next(registers.begin(), place);
  if (values.empty()) return "";
  auto& value = const_cast<double&>(values[random.below(values.size())]);
  value = std::bit_cast<double>(std::bit_cast<std::uint64_t>(value) ^ 1ULL << random.below(64));
  return name;
}

}  // namespace

std::set<std::string> flip_registers(const CutJob& job, int runs, int teams) {
  std::size_t moments = 0;
  sweep::registers_observer() = [&](const Fields&) { ++moments; };
  Rig calm(job, 3);
  calm.teams = teams;
  calm.run();

  std::set<std::string> caught;
  for (int seed = 0; seed < runs; ++seed) {
    sim::Random random(seed);
    std::string flipped;
    sweep::registers_observer() = [&, left = random.below(moments)](const Fields& all) mutable {
      if (left > 0) --left;
      if (left == 0 && flipped.empty()) flipped = flip_one(all, random);
    };
    Rig rig(job, 3, seed);
    rig.teams = teams;
    rig.run([&] { return !flipped.empty(); });
    if (seed % 2 == 1) {
      // A new epoch reads the next save back, which shows whether the flip was saved.
      const auto saves = [&] { return rig.progress ? rig.progress->save : 0; };
      rig.run([&, before = saves()] { return saves() != before; });
      if (!rig.outcome) rig.assign();
    }
    rig.run();
    SCOPED_TRACE(fmt::format("seed {}, in {}: {}", seed, flipped, rig.refusal.value_or("")));
    EXPECT_EQ(rig.outcome.value_or(Outcome()).digest, calm.outcome.value().digest);
    EXPECT_LE(rig.troubles.size(), 1U);
    if (!rig.troubles.empty()) caught.insert(flipped.substr(0, flipped.find('.')));
  }
  sweep::registers_observer() = {};
  return caught;
}

}  // namespace adhex::testing
