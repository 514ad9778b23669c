// Times a Stepper's passes alone: no exchange, ledger, loss or checkpoints. Each thread steps its
// own blocks, and all run the same pass at once.
//
//   ninja -C build bench_kernel && build/bin/bench_kernel --block 128 128 64 --depth 4 --threads 16
#include <CLI/CLI.hpp>
#include <barrier>
#include <ctime>
#include <latch>
#include <mutex>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "model/stepper.hpp"
#include "model/tissue.hpp"
#include "os/compute_pool.hpp"

namespace adhex::model {
namespace {

struct Settings {
  std::string model = "mitchell-schaeffer";
  Index block{128, 128, 64};
  std::array<bool, 3> ghosts{true, true, true};
  int depth = 4;
  int threads = 1;
  int blocks = 1;
  int steps = 24;
  int repeats = 5;
  double wall = 0;
  int band = 0;
  bool planar = false;
  bool lean = false;
  int sharers = 1;

  /// The grid has two tiles more on each side that has ghosts.
  Index margin() const {
    Index margin{};
    for (int a = 0; a < 3; ++a) margin[a] = ghosts[a] && block[a] > 1 ? 2 * band::tile_side : 0;
    return margin;
  }
  Box owned() const { return {margin(), margin() + block}; }
};

/// The first three are counted for each cell, and the others for each cell-step.
enum Phase : std::uint8_t { construct, prepare, fold, forward, taped, reverse, phases };

/// A stencil model's parameters are all fields, and the first is differentiated.
Problem make_problem(const Settings& settings, const EquationInfo& info) {
  const bool cardiac = info.readout == ReadoutKind::activation;
  Problem problem{.grid = {settings.owned().hi + settings.margin(), {0.125, 0.125, 0.125}},
                  .round_steps = settings.depth,
                  .dt = 0.02,
                  .steps = settings.steps / settings.depth * settings.depth};
  problem.dense = !cardiac;  // With no receivers, the cones would leave out every cell.
  for (const ParameterInfo& p : info.parameters) {
    const bool wanted = cardiac ? p.name.starts_with("sigma") : problem.parameters.empty();
    const bool field = wanted || !cardiac || p.name.starts_with("fibre");
    problem.parameters.push_back({p.name, field ? std::nullopt : p.fallback, wanted});
  }
  const double rise =
      cardiac ? *info.parameters[threshold_parameter].fallback - info.states[0].initial : 1;
  problem.beats.push_back({.stimuli = {{.center = problem.grid.position(settings.margin()),
                                        .radius = 1.5,
                                        .end_step = 4,
                                        .amplitude = 15 * rise}}});
  return problem;
}

/// A spherical shell through the block's middle, askew to every axis, like a ventricle's wall.
Bytes wall_mask(const Settings& settings, const Grid& grid) {
  if (settings.wall == 0) return {};
  return Cells::pack_mask(grid, settings.owned(), settings.depth, [&](Index cell) {
    constexpr Point center{-80, -60, -70};
    cell = cell - settings.margin();
    const auto from_center = [&](double x, double y, double z) {
      return std::hypot(x - center[0], y - center[1], z - center[2]);
    };
    const auto [x, y, z] = settings.block;
    return std::abs(from_center(cell[0], cell[1], cell[2]) -
                    from_center(x / 2.0, y / 2.0, z / 2.0)) < settings.wall / 2;
  });
}

/// A band askew to every axis. It passes the block's middle at half time, at a cell in a period.
band::Mask travelling_band(const Settings& settings, const Grid& grid) {
  band::Mask mask = band::Mask::around(grid, settings.owned());
  mask.tiles.for_each([&](Index tile) {
    constexpr Point normal{0.64, 0.6, 0.48};
    double arrival = band::period_of(settings.steps) / 2.0;
    for (int a = 0; a < 3; ++a) {
      arrival += normal[a] * ((tile[a] + 0.5) * band::tile_side - grid.shape[a] / 2.0);
    }
    const int wakes = static_cast<int>(std::lround(arrival)) - settings.band / 2;
    mask[tile] = {wakes, wakes + settings.band};
  });
  return mask;
}

/// The thread's own time, unless threads share its blocks.
double now(const Settings& settings) {
  timespec time{};
  clock_gettime(settings.sharers > 1 ? CLOCK_MONOTONIC : CLOCK_THREAD_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) + 1e-9 * static_cast<double>(time.tv_nsec);
}

Fields make_fields(const Settings& settings, const Problem& problem, const Cells& cells) {
  Fields fields;
  for (const Parameter& parameter : problem.parameters) {
    if (parameter.uniform) continue;
    Values& values = fields[parameter.name];
    for (std::size_t i = 0; i < cells.padded_count(); ++i) {
      const bool zero = settings.planar && parameter.name == "fibre_z";
      const bool repeats = settings.planar && parameter.name.starts_with("fibre");
      const std::size_t place = repeats ? i % cells.padded().extent(2) : i;
      values.push_back(zero ? 0 : 0.1 + 0.05 * seeded_uniform(fields.size(), place));
    }
  }
  return fields;
}

class Benchmark {
 public:
  Benchmark(const Settings& settings, const Equation& equation)
      : settings_(settings),
        equation_(equation),
        problem_(make_problem(settings, equation.info())),
        cells_(problem_.grid, settings.owned(), settings.depth * equation.info().radius,
               wall_mask(settings, problem_.grid)),
        fields_(make_fields(settings, problem_, cells_)),
        mask_(travelling_band(settings, problem_.grid)),
        barrier_(settings.threads) {}

  void run() {
    std::latch done(settings_.threads);
    os::ComputePool pool(settings_.threads * settings_.sharers,
                         [&](auto&&...) { done.count_down(); });
    for (int i = 0; i < settings_.threads; ++i) pool.add({.work = [this] { work(); }});
    done.wait();
  }

  void report() {
    const double cells = static_cast<double>(cells_.owned_count()) * settings_.blocks;
    std::array<double, phases> ns{};
    for (int phase = 0; phase < phases; ++phase) {
      std::ranges::sort(seconds_[phase]);
      ns[phase] = seconds_[phase][seconds_[phase].size() / 2] * 1e9 / cells;
      if (phase >= forward) ns[phase] /= problem_.steps * awake_share();
    }
    const auto computed = equation_.stepper(problem_, cells_)->computed_cells();
    fmt::print("ns a cell: construct {:.0f}, prepare {:.0f}, fold {:.0f}; lanes a cell {:.2f}; ",
               ns[construct], ns[prepare], ns[fold], 1.0 * computed / cells_.owned_count());
    fmt::print(
        "share {:.2f}; ns an awake cell-step: forward {:.2f}, taped {:.2f}, reverse {:.2f}, "
        "gradient {:.2f}\n",
        awake_share(), ns[forward], ns[taped], ns[reverse], ns[forward] + ns[taped] + ns[reverse]);
  }

 private:
  struct Block {
    std::unique_ptr<Stepper> stepper;
    std::vector<Sample> samples;
    Fields gradient;
  };

  double awake_share() const {
    if (settings_.band == 0) return 1;
    double awake = 0;
    cells_.for_each(cells_.owned(), [&](Index cell, std::size_t) {
      const band::Life life = mask_[band::tile_of(cell)];
      const auto step = [&](int period) {
        return std::clamp(period * band::period_steps, 0, problem_.steps);
      };
      awake += step(life.freezes) - step(life.wakes);
    });
    return awake / problem_.steps / static_cast<double>(cells_.owned_count());
  }

  void work() {
    std::vector<Block> blocks(settings_.blocks);
    time(construct, blocks,
         [&](Block& b, int) { b.stepper = equation_.stepper(problem_, cells_); });
    for (int repeat = 0; repeat < settings_.repeats; ++repeat) gradient(blocks);
  }

  void gradient(std::vector<Block>& blocks) {
    const int k = settings_.depth;
    time(prepare, blocks, [&](Block& b, int) {
      b.stepper->set_lean(settings_.lean);
      b.stepper->set_parameters(fields_);
      b.stepper->set_mask(settings_.band > 0 ? &mask_ : nullptr);
      b.stepper->start(0, {});
      b.stepper->tape().reserve(problem_.rounds());
      for (const Parameter& parameter : problem_.parameters) {
        if (parameter.differentiate) b.gradient[parameter.name].resize(cells_.padded_count());
      }
    });
    time(forward, blocks, [&](Block& b, int r) {
      b.stepper->advance({r * k, k}, Taped::no, &b.samples);
    });
    // The forward pass has freed the adjoint. Its second start touches the new pages, untimed.
    for (Block& block : blocks) {
      block.stepper->start_adjoint();
      block.stepper->start_adjoint();
    }
    time(taped, blocks, [&](Block& b, int r) {
      b.stepper->advance({r * k, k}, Taped::yes, nullptr);
    });
    time(reverse, blocks, [&](Block& b, int done) {
      const int r = problem_.rounds() - 1 - done;
      const auto first = [&](int step) {
        return std::ranges::lower_bound(b.samples, step, {}, &Sample::step);
      };
      b.stepper->reverse({r * k, k}, {first(r * k), first(r * k + k)});
    });
    time(fold, blocks, [&](Block& b, int) { b.stepper->fold(b.gradient); });
    for (Block& block : blocks) block.samples.clear();
  }

  void time(Phase phase, std::vector<Block>& blocks, const auto& act) {
    barrier_.arrive_and_wait();
    const double start = now(settings_);
    for (int round = 0; round < (phase >= forward ? problem_.rounds() : 1); ++round) {
      for (Block& block : blocks) act(block, round);
    }
    const double taken = now(settings_) - start;
    const std::scoped_lock lock(mutex_);
    seconds_[phase].push_back(taken);
  }

  Settings settings_;
  const Equation& equation_;
  Problem problem_;
  Cells cells_;
  Fields fields_;
  band::Mask mask_;
  std::barrier<> barrier_;
  std::mutex mutex_;
  std::array<Values, phases> seconds_;  ///< Of every thread and repeat. The median is reported.
};

}  // namespace
}  // namespace adhex::model

int main(int argc, char** argv) {
  adhex::model::Settings settings;
  CLI::App app("Times the kernel's passes");
  app.option_defaults()->always_capture_default();
  app.add_option("--model", settings.model);
  app.add_option("--block", settings.block, "A block's cells along each axis");
  app.add_option("--ghosts", settings.ghosts, "For each axis, 1 for ghosts and 0 for walls");
  app.add_option("--depth", settings.depth, "The steps of a round")->check(CLI::PositiveNumber);
  app.add_option("--threads", settings.threads)->check(CLI::PositiveNumber);
  app.add_option("--blocks", settings.blocks, "For each thread")->check(CLI::PositiveNumber);
  app.add_option("--steps", settings.steps, "All go on the tape")->check(CLI::PositiveNumber);
  app.add_option("--repeats", settings.repeats)->check(CLI::PositiveNumber);
  app.add_option("--wall", settings.wall, "Tissue is only a curved wall, this many cells thick");
  app.add_option("--band", settings.band, "Only a travelling band is awake, this many cells wide");
  // Planar fibres need shorter tensors, so the kernel is faster. It is off to time the general
  // case. Turn it on for the Larchmont run's. See journal/row-kernel.md for the figures.
  app.add_flag("--planar", settings.planar, "Fibres lie in the xy plane, and turn along z");
  // It is off as in a job with ample memory. See Stepper::set_lean() and journal/lean-kernel.md.
  app.add_flag("--lean", settings.lean, "Hold less and compute more");
  app.add_option("--sharers", settings.sharers, "The threads that share each thread's blocks")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(app, argc, argv);

  const adhex::model::Equation* equation = adhex::model::find_equation(settings.model);
  if (equation == nullptr) return app.exit(CLI::ValidationError("--model", "no such model"));
  adhex::model::Benchmark benchmark(settings, *equation);
  benchmark.run();
  benchmark.report();
}
