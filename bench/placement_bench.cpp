// Places the Larchmont run on nodes of 4 threads, and prints what the cost model expects of the
// first deal and of the search, and the CPU time of each.
#include <fmt/format.h>

#include <ctime>
#include <random>

#include "model/larchmont.hpp"
#include "placement/search.hpp"

namespace {

using namespace adhex;
using namespace adhex::control;
using namespace adhex::placement;

Job larchmont_job(Index shape, Index blocks, bool sleeps) {
  Job job{.problem = model::larchmont_problem(shape, model::larchmont_steps, 1),
          .larchmont_seed = 1};
  model::Problem& problem = job.problem;
  problem.block_counts = blocks;
  problem.sleeps = sleeps;
  for (BlockId id = 0; id < problem.partition().blocks().size(); ++id) {
    const Box box = problem.partition().box(id);
    const std::uint64_t padded = problem.grid.pad(box, problem.round_steps).size();
    problem.blocks.push_back({id, box.size(), padded, padded});
  }
  return job;
}

double cpu_ms() { return 1e3 * static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

/// The logarithms of the nodes' paces have the standard deviation `spread`.
void report(const Job& job, int count, double spread) {
  std::mt19937 random(count);
  std::vector<Candidate> nodes;
  for (int node = 0; node < count; ++node) {
    const double pace = std::exp(spread * std::normal_distribution()(random));
    nodes.push_back({std::to_string(node), 4, 1, std::uint64_t{1} << 40, pace});
  }
  const double began = cpu_ms();
  const Demand demand = demand_of(job);
  const double priced = cpu_ms();
  const Plan dealt = make_plan(demand, nodes, {}, Spread::useful).value();
  const double planned = cpu_ms();
  const Plan plan = refined(demand, dealt, {});
  fmt::print("{:6} {:5} {:6} {:6.2f} {:9.3g} {:9.3g} {:10.3f} {:8.3f} {:10.3f}\n",
             demand.blocks.size(), count, job.problem.sleeps ? "band" : "dense", spread,
             dealt.seconds, plan.seconds, priced - began, planned - priced, cpu_ms() - planned);
}

}  // namespace

int main() {
  fmt::print("blocks nodes tiles  spread   deal, s search, s demand, ms deal, ms search, ms\n");
  for (const bool sleeps : {false, true}) {
    for (const double spread : {0.0, 0.15}) {
      report(larchmont_job(model::larchmont_shape, {8, 8, 8}, sleeps), 128, spread);
      report(larchmont_job({512, 512, 256}, {4, 4, 4}, sleeps), 16, spread);
    }
  }
  report(larchmont_job(model::larchmont_shape, {32, 32, 32}, true), 1000, 0.15);
  report(larchmont_job({64, 64, 32}, {2, 2, 1}, true), 3, 0.15);
}
