#include "promises/register_flips.hpp"

#include <gtest/gtest.h>

#include <bit>

#include "promises/rig.hpp"
#include "sweep/observer.hpp"

namespace adhex::testing {
namespace {

std::string kind_of(const std::string& name) { return name.substr(0, name.find('.')); }

/// Returns false if no register of this kind has values.
bool flip_one(const Fields& registers, const std::string& kind, sim::Random& random) {
  std::vector<const Values*> found;
  for (const auto& [name, values] : registers) {
    if (kind_of(name) == kind && !values.empty()) found.push_back(&values);
  }
  if (found.empty()) return false;
  const Values& values = *random.one_of(found);
  auto& value = const_cast<double&>(values[random.below(values.size())]);
  value = std::bit_cast<double>(std::bit_cast<std::uint64_t>(value) ^ 1ULL << random.below(64));
  return true;
}

}  // namespace

std::set<std::string> flip_registers(const CutJob& job, int runs, int teams) {
  std::size_t moment = 0;
  std::map<std::string, std::vector<std::size_t>> moments;  // At which a block has each kind.
  sweep::registers_observer() = [&](const Fields& registers) {
    for (const auto& [name, values] : registers) {
      if (!values.empty()) moments[kind_of(name)].push_back(moment);
    }
    ++moment;
  };
  Rig calm(job, 3);
  calm.teams = teams;
  calm.run();

  std::set<std::string> caught;
  for (int seed = 0; seed < runs; ++seed) {
    sim::Random random(seed);
    const auto& [kind, when] = *std::next(moments.begin(), seed % std::ssize(moments));
    bool flipped = false;
    moment = 0;
    sweep::registers_observer() = [&, &kind = kind,
                                   first = random.one_of(when)](const Fields& all) {
      if (moment++ >= first && !flipped) flipped = flip_one(all, kind, random);
    };
    Rig rig(job, 3);
    rig.teams = teams;
    rig.run([&] { return flipped; });
    if (seed / std::ssize(moments) % 2 == 1) {  // Every other flip of each kind.
      // A new epoch reads the next save back, which shows whether the flip was saved.
      const auto saves = [&] { return rig.progress ? rig.progress->save : 0; };
      rig.run([&, before = saves()] { return saves() != before; });
      if (!rig.outcome) rig.assign();
    }
    rig.run();
    SCOPED_TRACE(fmt::format("seed {}, in {}: {}", seed, kind, rig.refusal.value_or("")));
    EXPECT_EQ(rig.outcome.value_or(Outcome()).digest, calm.outcome.value().digest);
    EXPECT_LE(rig.troubles.size(), 1U);
    if (rig.troubles.empty()) continue;
    EXPECT_TRUE(rig.troubles[0].spares_saves) << rig.troubles[0].cause;
    caught.insert(kind);
  }
  sweep::registers_observer() = {};
  return caught;
}

}  // namespace adhex::testing
