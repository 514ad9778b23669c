// Every recovery here changes all that no bit may depend on: the placement, the teams, the memory
// and relaying. Some also lose a saved piece. ADHEX_STORMS=5-99 gives other seeds.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "base/planted.hpp"
#include "promises/rig.hpp"
#include "sweep/item.hpp"

namespace adhex::testing {
namespace {

class Storm {
 public:
  explicit Storm(std::uint64_t seed) : random_(seed) {}

  int below(std::size_t end) { return static_cast<int>(random_() % end); }

  /// It is long enough to pause while its residuals are looked at.
  Scene sleeping_bar() {
    const int round_steps = 2 << below(2);
    const bool is_thick = below(2) == 0;
    return {.grid = {{120 + below(40), 16, is_thick ? 8 : 1}, {0.25, 0.27, 0.23}},
            .blocks = {2 + below(3), 2, is_thick ? 2 : 1},
            .round_steps = round_steps,
            .steps = 1400 + below(100),
            .beats = 1 + below(2),
            .fit_offset = below(2) == 0,
            .resources = {.save_every = round_steps * (4 + below(40))},
            .sleeps = true};
  }

  void assign_anew(Rig& rig) {
    setenv("ADHEX_RELAY", below(4) > 0 ? "1" : "0", 1);
    rig.teams = 1 + below(rig.job.problem.beats.size());
    rig.has_new_leader = below(2) == 0;
    std::vector<std::uint32_t> node_of_block(rig.teams * rig.job.problem.blocks.size());
    const std::uint32_t used = 1 + below(nodes);
    for (std::uint32_t block = 0; block < node_of_block.size(); ++block)
      node_of_block[block] = block % used;
    std::ranges::shuffle(node_of_block, random_);
    const Footprint print = rig.largest_footprint();
    const double plenty = std::array{0.2, 0.5, 1.0, 1.5, 9.0}[below(5)];
    rig.memory = ((node_of_block.size() - 1) / used + 1) *
                 static_cast<std::uint64_t>(std::lerp(print.least(), print.ample, plenty));
    rig.assign(node_of_block);
  }

  void lose_a_piece(Rig& rig) {
    if (!rig.progress || rig.progress->manifest.items.empty()) return;
    const std::vector<ItemId>& items = rig.progress->manifest.items;
    const std::string name = items[below(items.size())].name;
    if (sweep::Item::named(name).lifetime() != sweep::Item::Lifetime::kept) rig.lose(name);
  }

  static constexpr int nodes = 8;

 private:
  std::mt19937_64 random_;
};

void expect_the_calm_outcome(std::uint64_t seed) {
  Storm storm(seed);
  Scene scene = seed % 3 == 0 ? storm.sleeping_bar() : random_scene(seed);
  if (!scene.sleeps) {
    scene.steps += storm.below(200);
    scene.resources.save_every = scene.round_steps * (1 + storm.below(20));
  }
  CutJob job = cut(scene);
  for (model::Beat& beat : job.job.problem.beats) {
    if (!scene.sleeps && storm.below(2) == 0)
      beat.frames = {0, storm.below(scene.steps), scene.steps};
  }
  Rig calm(job, 1);
  calm.run();
  ASSERT_TRUE(calm.outcome) << calm.refusal.value_or("");

  Rig rig(job, Storm::nodes, seed);
  rig.most_troubles = 100;
  storm.assign_anew(rig);
  for (int fault = 0; fault < 20; ++fault) {
    for (int saves = storm.below(5); saves > 0; --saves) {
      const auto id = [&] {
        return rig.progress ? std::pair(rig.progress->epoch, rig.progress->save)
                            : std::pair<Epoch, std::uint32_t>();
      };
      rig.run([&, before = id()] { return id() != before; });
    }
    int events = storm.below(2000);
    rig.run([&] { return --events < 0; });
    if (rig.outcome || rig.refusal) break;
    if (storm.below(6) == 0) storm.lose_a_piece(rig);
    rig.restart(storm.below(Storm::nodes));
    storm.assign_anew(rig);
  }
  rig.run();
  unsetenv("ADHEX_RELAY");
  ASSERT_TRUE(rig.outcome) << rig.refusal.value_or("");
  EXPECT_EQ(rig.outcome->digest, calm.outcome->digest);
  EXPECT_EQ(rig.outcome->receipt, calm.outcome->receipt);
  EXPECT_EQ(rig.outcome->dense_reruns, calm.outcome->dense_reruns);
  for (const Trouble& trouble : rig.troubles) EXPECT_FALSE(trouble.unsound) << trouble.cause;
}

TEST(Storms, ChangeNoBit) {
  const char* given = std::getenv("ADHEX_STORMS");
  const std::string seeds = given != nullptr ? given : "1-4";
  const std::uint64_t last = std::stoull(seeds.substr(seeds.find('-') + 1));
  for (std::uint64_t seed = std::stoull(seeds); seed <= last; ++seed) {
    SCOPED_TRACE(seed);
    expect_the_calm_outcome(seed);
  }
}

}  // namespace
}  // namespace adhex::testing
