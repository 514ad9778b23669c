// bench larchmont: the Larchmont run or a stand-in, and where its time went.
#include "app/bench_report.hpp"
#include "app/commands.hpp"
#include "app/result_output.hpp"
#include "app/session.hpp"
#include "app/terminal.hpp"
#include "fit/coarse_grid.hpp"
#include "model/larchmont.hpp"
#include "protocol/limits.hpp"

namespace adhex::app {
namespace {

struct BenchOptions : SessionOptions {
  Index shape = model::larchmont_shape;
  int steps = model::larchmont_steps;
  int beats = 1;
  Index blocks{};
  int round_steps = 0;
  std::uint64_t seed = 1;
  std::optional<int> save_every;
  std::string memory_per_node;
  std::string kind = "gradient";
  int iterations = fit::Settings().iterations;
  int fields = 2;
  bool exact = false;
  OutputOptions output;
  bool dense = false;
  bool detach = false;
};

const std::map<std::string, JobKind>& kinds() {
  static const std::map<std::string, JobKind> by_name{{"forward", JobKind::forward},
                                                      {"gradient", JobKind::gradient},
                                                      {"fit", JobKind::fit},
                                                      {"verify", JobKind::verify}};
  return by_name;
}

void cut_into_blocks(model::Problem& problem, const BenchOptions& options) {
  if (options.blocks != Index{}) {
    problem.block_counts = options.blocks;
  } else if (options.shape != model::larchmont_shape) {
    problem.block_counts = setup::default_blocks(options.shape);
  }
  const Box blocks = problem.partition().blocks();
  if (blocks.intersect(problem.grid.box()) != blocks || blocks.size() > limits::blocks) {
    bad_input("--blocks may exceed neither the shape nor {} in all", limits::blocks);
  }
  problem.round_steps =
      options.round_steps > 0 ? options.round_steps : setup::default_round_steps(problem);
  setup::sleep_if_sound(problem, problem.block_counts, options.dense);
  problem.blocks = setup::solid_blocks(problem);
}

Resources resources_of(const BenchOptions& options) {
  Resources resources{.save_every = options.save_every};
  if (options.memory_per_node.empty()) return resources;
  resources.memory_per_node = formats::parse_bytes(options.memory_per_node);
  if (!resources.memory_per_node) {
    bad_input("--memory-per-node: \"{}\" is no size, such as 2GiB", options.memory_per_node);
  }
  return resources;
}

/// With the defaults of a job file that has a recorded time for every cell.
void make_fit(Job& job, const BenchOptions& options) {
  if (options.beats > 1) bad_input("--beats: the fit's truth is planted in one beat only");
  constexpr std::array<double, 2> factors{0.3, 1 + model::planted_contrast};
  job.fit = {.iterations = options.iterations,
             .staged = true,
             .automatic = true,
             .timed_beats = 1,
             .planted = true};
  for (const auto& [name, guess] : model::planted_guess)
    job.fit.unknowns.push_back({name, {name}, {factors[0] * guess, factors[1] * guess}});
  if (options.fields == 1) job.fit.unknowns = {{fit::scale_name, {"sigma_l", "sigma_t"}, factors}};
  model::Problem& problem = job.problem;
  const std::size_t cells = problem.grid.box().size();
  problem.beats[0].fit_offset = true;
  problem.beats[0].recording = {.points = cells, .screened = true};
  if (options.exact) return;
  const auto value = [&](std::string_view name) {
    return std::ranges::find(problem.parameters, name, &model::Parameter::name)->uniform.value();
  };
  const double diffusivity = model::planted_guess[1].second / (value("chi") * value("cm"));
  const int stride = fit::resolving_stride(problem, diffusivity, static_cast<double>(cells));
  if (stride == 1) return;
  const fit::Coarsening coarsening = fit::coarsening_of(problem, stride, problem.dt);
  if (fit::pays(problem, coarsening)) job.fit.coarse = coarsening;
}

Job larchmont_job(const BenchOptions& options) {
  if (Box{{}, options.shape}.size() > limits::cells) {
    bad_input("--shape has more than the limit of {} cells", limits::cells);
  }
  Job job{.kind = kinds().at(options.kind),
          .problem =
              model::larchmont_problem(options.shape, options.steps, options.seed, options.beats),
          .resources = resources_of(options),
          .larchmont_seed = options.seed,
          .label = "larchmont"};
  cut_into_blocks(job.problem, options);
  if (job.kind == JobKind::forward) {
    for (model::Parameter& parameter : job.problem.parameters) parameter.differentiate = false;
  }
  if (job.kind == JobKind::fit) make_fit(job, options);
  return job;
}

void bench(const BenchOptions& options) {
  const client::Submission submission(larchmont_job(options));
  if (options.detach) return print_accepted(connect(options).submit(submission), options);
  const bool download = !options.output.folder.empty();
  if (download || options.output.timeline) options.output.check();
  Session session(options, submission);
  session.wait();
  BenchReport report{session.result()};
  if (download) {
    const auto start = client::Clock::now();
    session.write_result(options.output.folder, options.output.format());
    report.download_seconds = std::chrono::duration<double>(client::Clock::now() - start).count();
  }
  report.print(options.json);
  options.output.write_timeline(report.result);
  require_passed(report.result);
}

void add_problem_options(CLI::App& command, BenchOptions& options) {
  const auto from_one_to = [](int most) { return CLI::Range(1, most); };
  command.add_option("--shape", options.shape, "Cells along each axis; by default 1024 1024 512")
      ->check(from_one_to(limits::cells_per_axis));
  command.add_option("--steps", options.steps, "Time steps")
      ->check(from_one_to(limits::steps))
      ->capture_default_str();
  command.add_option("--beats", options.beats, "Beats, each paced from other sites")
      ->check(from_one_to(limits::beats))
      ->capture_default_str();
  command.add_option("--blocks", options.blocks, "Blocks along each axis")
      ->check(from_one_to(limits::cells_per_axis));
  command.add_option("--round-steps", options.round_steps, "Steps between two ghost fills")
      ->check(from_one_to(limits::round_steps));
  // For comparing with programs that compute every cell. It gains nothing here, and is off because
  // sleeping computes about 0.42 of the cell-steps. See journal/sleeping-tiles.md.
  command.add_flag("--dense", options.dense, "Compute every cell at every step");
  command.add_option("--seed", options.seed, "Of the inputs")->capture_default_str();
  command.add_option("--kind", options.kind, "The kind of job")
      ->check(CLI::IsMember(kinds()))
      ->capture_default_str();
  command
      .add_option("--fields", options.fields,
                  "Of a fit: 1 for \"scale\", 2 for both conductivities")
      ->check(from_one_to(2))
      ->capture_default_str();
  // For measuring what the coarse grid saves. It is off because it found no better field here, for
  // 20 times the cell-steps. See journal/coarse-fits.md.
  command.add_flag("--exact", options.exact, "Fit with exact gradients alone");
  command.add_option("--iterations", options.iterations, "Of a fit")
      ->check(from_one_to(limits::iterations))
      ->capture_default_str();
}

}  // namespace

void add_bench_command(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("bench", "Time a standard job")->require_subcommand(1);
  auto [command, options] =
      add_command(group, "larchmont", "The Larchmont run, its inputs made from a seed", bench);
  add_problem_options(command, options);
  command.add_option("--save-every", options.save_every, "Steps between saves; 0 for none")
      ->check(CLI::Range(0, limits::steps));
  command.add_option("--memory-per-node", options.memory_per_node, "Such as 2GiB");
  add_node_options(command, options);
  add_client_options(command, options);
  add_output_options(command, options.output);
  add_timeline_option(command, options.output);
  // For loading a cluster with many jobs. It is off because a benchmark waits for its time. No gain
  // was measured, and it has no journal entry.
  command.add_flag("--detach", options.detach, "Print the job's id, and leave it on the cluster")
      ->excludes("--nodes", "--threads", "--out", "--timeline");
}

}  // namespace adhex::app
