// Random small jobs whose blocks leave their nodes and return, again and again, so that copies from
// different epochs meet. No check may fail, and the bits and the receipt are the undisturbed run's.
// ADHEX_STORIES=5000 tells more stories.
#include <gtest/gtest.h>

#include <cstdlib>
#include <random>

#include "promises/rig.hpp"
#include "protocol/footprint.hpp"
#include "support/sweeps.hpp"

namespace adhex::testing {
namespace {

using namespace std::chrono_literals;

constexpr int nodes = 4;

class Story {
 public:
  explicit Story(std::uint64_t seed)
      : random_(seed), scene_(draw_scene()), rig_(cut(scene_), nodes, seed, 1 + below(2)) {
    for (int node = 0; node < nodes; ++node) {
      rig_.world.host(fmt::format("n{}", node)).slowness = one_of({500, 5000, 5000, 15000});
    }
    if (below(3) != 0) return;
    rig_.world.network.tap = [this](sim::Message& message) {
      return message.channel != Channel::ghosts || below(20) != 0;
    };
  }

  void tell() {
    regroup();
    assign(home_);
    if (scene_.kind != JobKind::forward && below(3) != 0) {
      rig_.run([&] { return rig_.standing().position.phase == Phase::reverse; });
    }
    for (int fault = 0; fault < 14 && run_a_while(); ++fault) {
      if (below(8) == 0) regroup();
      if (below(3) == 0) rig_.restart(below(nodes));
      assign(draw_placement());
    }
    rig_.run();
    ASSERT_TRUE(rig_.outcome) << rig_.refusal.value_or("");
    const Outcome clean = outcome_of(scene_);
    EXPECT_EQ(rig_.outcome->digest, clean.digest);
    EXPECT_EQ(rig_.outcome->receipt, clean.receipt);
    for (const Trouble& trouble : rig_.troubles) ADD_FAILURE() << trouble.cause;
  }

 private:
  using Nodes = std::vector<std::uint32_t>;

  int below(std::size_t end) { return static_cast<int>(random_() % end); }
  template <class T>
  T one_of(std::initializer_list<T> options) {
    return options.begin()[below(options.size())];
  }

  Scene draw_scene() {
    Scene scene{
        .grid = {{12, 10, 8}, {0.25, 0.27, 0.23}},
        .blocks = one_of<Index>({{3, 2, 1}, {4, 1, 1}, {2, 2, 2}, {6, 1, 1}}),
        .round_steps = 1 + below(2),
        .steps = 60 + below(60),
        .kind = below(8) == 0 ? JobKind::fit : one_of({JobKind::forward, JobKind::gradient}),
        .electrodes = {{{5, 4, 3}, 0, {0.5, 0.25, 0.75}, 3, 1}},
        .beats = one_of({1, 1, 2, 3}),
        .fit_offset = below(2) == 0};
    if (below(3) == 0) scene.grid.periodic[below(3)] = true;
    if (below(5) != 0) scene.resources.save_every = one_of({1, 2, 6, 22});
    return scene;
  }

  void regroup() {
    rig_.teams = 1 + below(scene_.beats);
    home_.resize(rig_.teams * rig_.job.problem.blocks.size());
    for (std::size_t i = 0; i < home_.size(); ++i) home_[i] = i * nodes / home_.size();
  }

  /// The blocks are at home, or those of one or two nodes are away. The driver's node always works.
  Nodes draw_placement() {
    Nodes placement = home_;
    for (int gone = one_of({0, 0, 1, 1, 2}); gone > 0; --gone) {
      const std::uint32_t node = 1 + below(nodes - 1);
      const std::array<std::uint32_t, 2> heirs{0, static_cast<std::uint32_t>(below(nodes))};
      for (std::uint32_t& home : placement) home = home == node ? heirs[below(2)] : home;
    }
    return placement;
  }

  /// With little memory, there is about enough for one recomputation.
  void assign(const Nodes& placement) {
    const Footprint block = rig_.largest_footprint();
    std::ptrdiff_t most = 0;
    for (int node = 0; node < nodes; ++node) {
      most = std::max(most, std::ranges::count(placement, node));
    }
    const std::uint64_t enough = most * block.ample;
    if (little_memory_) rig_.memory = std::max(enough * (9 + below(6)) / 10, most * block.least());
    rig_.assign(placement);
  }

  /// For a random time, or just until a save is recorded. Returns whether the job is unfinished.
  bool run_a_while() {
    const auto last_save = [this] {
      return rig_.progress ? std::pair(rig_.progress->epoch, rig_.progress->save)
                           : std::pair<Epoch, std::uint32_t>();
    };
    const auto before = last_save();
    const bool to_a_save = below(3) == 0;
    const int time = to_a_save ? 8000 : below(one_of({20, 500, 2000, 6000}));
    const Duration until = rig_.world.now() + time * 1ms;
    rig_.run([&] { return rig_.world.now() > until || (to_a_save && last_save() != before); });
    return !rig_.outcome && !rig_.refusal;
  }

  std::mt19937_64 random_;
  Scene scene_;
  Rig rig_;
  bool little_memory_ = below(2) == 0;
  Nodes home_;
};

TEST(RecoveryStories, CopiesOfBlocksFromDifferentEpochsChangeNothing) {
  const char* stories = std::getenv("ADHEX_STORIES");  // NOLINT(concurrency-mt-unsafe)
  const int count = stories == nullptr ? int{swept(60)} : std::stoi(stories);
  for (int seed = 0; seed < count; ++seed) {
    SCOPED_TRACE(seed);
    Story(seed).tell();
  }
}

}  // namespace
}  // namespace adhex::testing
