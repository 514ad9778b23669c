// Times a Stepper's passes alone: no exchange, ledger, loss or checkpoints. Each thread steps its
// own blocks, and all run the same pass at once.
//
//   ninja -C build bench_kernel && build/bin/bench_kernel --block 128 128 64 --depth 4 --threads 16
#include <CLI/CLI.hpp>
#include <barrier>
#include <chrono>
#include <mutex>
#include <thread>

#include "base/error.hpp"
#include "base/hash.hpp"
#include "base/numerics.hpp"
#include "model/equation.hpp"
#include "model/tissue.hpp"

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
};

/// The first three are counted for each cell, and the others for each cell-step.
enum Phase : std::uint8_t { construct, prepare, fold, forward, taped, reverse, phases };

/// A stencil model's parameters are all fields, and the first is differentiated.
Problem make_problem(const Settings& settings, const EquationInfo& info) {
  const bool cardiac = info.readout == ReadoutKind::activation;
  Problem problem{.grid = {settings.block, {0.125, 0.125, 0.125}, {}, settings.ghosts},
                  .round_steps = settings.depth,
                  .dt = 0.02,
                  .steps = settings.steps / settings.depth * settings.depth};
  for (const ParameterInfo& p : info.parameters) {
    const bool wanted = cardiac ? p.name.starts_with("sigma") : problem.parameters.empty();
    const bool field = wanted || !cardiac || p.name.starts_with("fibre");
    problem.parameters.push_back({p.name, field ? std::nullopt : p.fallback, wanted});
  }
  const double rise =
      cardiac ? *info.parameters[threshold_parameter].fallback - info.states[0].initial : 1;
  problem.beats.push_back({.stimuli = {{.radius = 1.5, .end_step = 4, .amplitude = 15 * rise}}});
  return problem;
}

/// A spherical shell through the block's middle, askew to every axis, like a ventricle's wall.
Bytes wall_mask(const Settings& settings, const Grid& grid) {
  if (settings.wall == 0) return {};
  return Cells::pack_mask(grid, grid.box(), settings.depth, [&](Index cell) {
    constexpr Point center{-80, -60, -70};
    const auto from_center = [&](double x, double y, double z) {
      return std::hypot(x - center[0], y - center[1], z - center[2]);
    };
    const auto [x, y, z] = settings.block;
    return std::abs(from_center(cell[0], cell[1], cell[2]) -
                    from_center(x / 2.0, y / 2.0, z / 2.0)) < settings.wall / 2;
  });
}

Fields make_fields(const Problem& problem, const Cells& cells) {
  Fields fields;
  for (const Parameter& parameter : problem.parameters) {
    if (parameter.uniform) continue;
    Values& values = fields[parameter.name];
    for (std::size_t i = 0; i < cells.padded_count(); ++i) {
      values.push_back(0.1 + 0.05 * seeded_uniform(fields.size(), i));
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
        cells_(problem_.grid, problem_.grid.box(), settings.depth * equation.info().radius,
               wall_mask(settings, problem_.grid)),
        fields_(make_fields(problem_, cells_)),
        barrier_(settings.threads) {}

  void run() {
    std::vector<std::jthread> threads;
    threads.reserve(settings_.threads);
    for (int i = 0; i < settings_.threads; ++i) threads.emplace_back([this] { work(); });
  }

  void report() {
    const double cells = static_cast<double>(cells_.owned_count()) * settings_.blocks;
    std::array<double, phases> ns{};
    for (int phase = 0; phase < phases; ++phase) {
      std::ranges::sort(seconds_[phase]);
      ns[phase] = seconds_[phase][seconds_[phase].size() / 2] * 1e9 / cells;
      if (phase >= forward) ns[phase] /= problem_.steps;
    }
    const auto computed = equation_.stepper(problem_, cells_)->computed_cells();
    fmt::print("ns a cell: construct {:.0f}, prepare {:.0f}, fold {:.0f}; lanes a cell {:.2f}; ",
               ns[construct], ns[prepare], ns[fold], 1.0 * computed / cells_.owned_count());
    fmt::print("ns a cell-step: forward {:.2f}, taped {:.2f}, reverse {:.2f}, gradient {:.2f}\n",
               ns[forward], ns[taped], ns[reverse], ns[forward] + ns[taped] + ns[reverse]);
  }

 private:
  struct Block {
    std::unique_ptr<Stepper> stepper;
    std::vector<Sample> samples;
    Fields gradient;
  };

  void work() {
    const FlushSubnormals flush;
    std::vector<Block> blocks(settings_.blocks);
    time(construct, blocks,
         [&](Block& b, int) { b.stepper = equation_.stepper(problem_, cells_); });
    for (int repeat = 0; repeat < settings_.repeats; ++repeat) gradient(blocks);
  }

  void gradient(std::vector<Block>& blocks) {
    const int k = settings_.depth;
    time(prepare, blocks, [&](Block& b, int) {
      b.stepper->set_parameters(fields_);
      b.stepper->start(0, {});
      b.stepper->reserve_tape(problem_.rounds());
      b.stepper->start_adjoint();
      for (const auto& [name, values] : fields_) b.gradient[name].resize(values.size());
    });
    time(forward, blocks, [&](Block& b, int r) { b.stepper->advance({r * k, k}, {}, &b.samples); });
    time(taped, blocks, [&](Block& b, int r) { b.stepper->advance({r * k, k}, r, nullptr); });
    time(reverse, blocks, [&](Block& b, int done) {
      const int r = problem_.rounds() - 1 - done;
      const auto first = [&](int step) {
        return std::ranges::lower_bound(b.samples, step, {}, &Sample::step);
      };
      b.stepper->reverse({r * k, k}, r, {first(r * k), first(r * k + k)});
    });
    time(fold, blocks, [&](Block& b, int) { b.stepper->fold(b.gradient); });
    for (Block& block : blocks) block.samples.clear();
  }

  void time(Phase phase, std::vector<Block>& blocks, const auto& act) {
    barrier_.arrive_and_wait();
    const auto start = std::chrono::steady_clock::now();
    for (int round = 0; round < (phase >= forward ? problem_.rounds() : 1); ++round) {
      for (Block& block : blocks) act(block, round);
    }
    const std::chrono::duration<double> taken = std::chrono::steady_clock::now() - start;
    const std::scoped_lock lock(mutex_);
    seconds_[phase].push_back(taken.count());
  }

  Settings settings_;
  const Equation& equation_;
  Problem problem_;
  Cells cells_;
  Fields fields_;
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
  CLI11_PARSE(app, argc, argv);

  const adhex::model::Equation* equation = adhex::model::find_equation(settings.model);
  if (equation == nullptr) return app.exit(CLI::ValidationError("--model", "no such model"));
  adhex::model::Benchmark benchmark(settings, *equation);
  benchmark.run();
  benchmark.report();
}
