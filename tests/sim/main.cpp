// adhex_sim: runs a range of seeds, and prints a line for each.
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <cstdio>

#include "formats/timeline_file.hpp"
#include "sim/simulation.hpp"

namespace {

using adhex::sim::Scenario;
using adhex::sim::Verdict;

bool run(const Scenario& scenario, const std::string& timeline) {
  fmt::print("seed {}: ", scenario.seed);
  std::fflush(stdout);  // A broken invariant stops the program, and the seed must show.
  const Verdict verdict = adhex::sim::simulate(scenario);
  fmt::print(
      "{} jobs={} faults={} saves={} recoveries={} in_reverse={} in_ending={} widest={} "
      "moves={} team_epochs={} "
      "regroupings={} resumed={} short_of_room={} left_for_later={} timeline_bytes={} "
      "seconds={:.0f} events={} "
      "trace={:016x} {}\n",
      verdict.violation.empty() ? "ok" : "FAILED", verdict.jobs, verdict.faults, verdict.saves,
      verdict.recoveries, verdict.recoveries_in_reverse, verdict.recoveries_in_ending,
      verdict.widest_job, verdict.moves, verdict.team_epochs, verdict.regroupings, verdict.resumed,
      verdict.short_of_room, verdict.left_for_later, verdict.timeline.size(), verdict.seconds,
      verdict.events, verdict.trace, verdict.violation);
  if (!timeline.empty()) adhex::formats::write_timeline_file(timeline, verdict.timeline);
  return verdict.violation.empty();
}

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  Scenario scenario;
  std::uint64_t count = 1;
  int verbosity = 0;
  std::string timeline;
  CLI::App app("Runs adhex's protocols under seeded faults.");
  app.add_option("seed", scenario.seed, "The first seed")->required();
  app.add_option("--count", count, "How many seeds to run");
  app.add_option("--machines", scenario.machines, "By default each seed picks 1 to 9")
      ->check(CLI::Range(1, 1000));
  app.add_flag("--moves", scenario.moves, "Keep moving the jobs, with faults during the moves");
  app.add_flag("--tight", scenario.tight, "No faults, but drains, on tight and unequal disks");
  app.add_option("--zones", scenario.zones, "Deal the machines into so many zones");
  app.add_flag("--archive", scenario.archive, "Give the cluster an archive that fails");
  app.add_option("--frequent", scenario.frequent_fault, "A kind of fault that fills half a storm");
  app.add_option("--bug", scenario.bug, "A bug to plant");
  app.add_option("--timeline", timeline, "A new file for the largest timeline")
      ->excludes("--count");
  // For tracing one seed. It only prints more, which is why it is off. See journal/simulator.md.
  app.add_flag("-v,--verbose", verbosity, "Show the faults and the logs; twice, every message");
  CLI11_PARSE(app, argc, argv);
  spdlog::set_level(std::array{spdlog::level::off, spdlog::level::debug, spdlog::level::trace}.at(
      std::min(verbosity, 2)));

  bool passed = true;
  for (; count > 0; --count, ++scenario.seed) passed = run(scenario, timeline) && passed;
  return passed ? 0 : 1;
}
