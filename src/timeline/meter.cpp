#include "timeline/meter.hpp"

#include <algorithm>

namespace adhex::timeline {
namespace {

constexpr std::size_t most_awaited_in_a_sample = 3;

double seconds_in_tasks(const Effort& effort) {
  return effort.computing + effort.recomputing + effort.packing + effort.saving + effort.other;
}

Usage used_between(const Usage& before, Usage after) {
  const auto subtract = [&](auto... members) {
    ((after.*members = std::max(after.*members - before.*members, 0.0)), ...);
  };
  subtract(&Usage::pool, &Usage::polling, &Usage::run_delay, &Usage::job_tasks, &Usage::chores,
           &Usage::event_own, &Usage::event_system, &Usage::background, &Usage::stolen,
           &Usage::other_processes);
  return after;
}

/// Adds `wanted`, shrunk if it does not fit the seconds that are `left`. Returns those that remain.
double fit_in(const Figures& wanted, double left, Figures& figures) {
  const double taken = std::min(wanted.seconds(), left);
  if (taken > 0) figures.add(wanted, taken / wanted.seconds());
  return left - taken;
}

}  // namespace

Meter::Meter(std::uint32_t node, int threads, std::size_t blocks, Reading first)
    : node_(node),
      threads_(std::max(threads, 1)),
      blocks_(static_cast<double>(std::max<std::size_t>(blocks, 1))),
      last_(std::move(first)),
      earlier_job_tasks_(last_.usage.value_or(Usage()).job_tasks) {
  mix_[Figure::other] = 1;
}

TimeSample Meter::sample(Reading now) {
  now.time = std::max(now.time, last_.time);
  Figures figures;
  double left = add_tasks(now, now.time - last_.time, figures);
  if (now.usage && last_.usage)
    left = add_overheads(used_between(*last_.usage, *now.usage), left, figures);
  left -= figures[Figure::stalled] = std::min(left, now.stalled - last_.stalled);
  TimeSample sample{node_, last_.time, now.time, {}, add_waits(now, left, figures)};

  const auto count = [&](std::uint64_t Effort::*total) {
    return static_cast<double>(now.effort.*total - last_.effort.*total);
  };
  figures[Figure::writing] = now.writing - last_.writing;
  figures[Figure::cell_steps] = count(&Effort::cell_steps);
  figures[Figure::ghost_bytes] = count(&Effort::ghost_bytes);
  figures[Figure::saved_bytes] = count(&Effort::saved_bytes);
  std::ranges::transform(figures.values, sample.figures.begin(),
                         [](double value) { return static_cast<float>(value); });
  last_ = std::move(now);
  return sample;
}

/// A task is counted when it ends. While a long one runs, the time goes as that of the last did.
double Meter::add_tasks(const Reading& now, double left, Figures& figures) {
  const auto spent = [&](double Effort::*total) { return now.effort.*total - last_.effort.*total; };
  Figures mix;
  mix[Figure::kernel] = spent(&Effort::computing) + spent(&Effort::recomputing);
  mix[Figure::packing] = spent(&Effort::packing);
  mix[Figure::saving] = spent(&Effort::saving);
  mix[Figure::other] = spent(&Effort::other);
  double running = mix.seconds();
  if (now.usage && last_.usage) {
    const Usage used = used_between(*last_.usage, *now.usage);
    const double of_others =
        now.usage->job_tasks - earlier_job_tasks_ - seconds_in_tasks(now.effort);
    other_jobs_ += mix[Figure::other_jobs] = std::max(of_others - other_jobs_, 0.0);
    const double polling = std::min(used.polling, used.pool);
    const double chores = std::min(used.chores, used.pool - polling);
    running = used.pool - polling - chores;
    Figures beside;
    beside[Figure::polling] = polling / threads_;
    beside[Figure::disk] = chores / threads_;
    left = fit_in(beside, left, figures);
  }
  if (mix.seconds() > 0) mix_ = mix;
  unplaced_ += running / threads_;
  const double placed = std::min(unplaced_, left);
  unplaced_ -= placed;
  figures.add(mix_, placed / mix_.seconds());
  return left - placed;
}

/// The node's other threads preempt a compute thread about as often as one is ready to run. The
/// rest of the delay is from other processes.
double Meter::add_overheads(const Usage& used, double left, Figures& figures) const {
  const double event_thread = used.event_own + used.event_system;
  const double capacity = (figures.seconds() + left) * threads_;
  const double ready = capacity > 0 ? std::min((used.pool + used.run_delay) / capacity, 1.0) : 0;
  const double own_doing = ready * (event_thread + used.background);
  Figures wanted;
  wanted[Figure::network] = used.event_own / threads_;
  wanted[Figure::sockets] = used.event_system / threads_;
  wanted[Figure::disk] = used.background / threads_;
  wanted[Figure::stolen] = used.stolen;
  wanted[Figure::preempted] = std::max(used.run_delay - own_doing, 0.0) / threads_;
  figures[Figure::event_thread] = event_thread;
  figures[Figure::other_processes] = used.other_processes;
  return fit_in(wanted, left, figures);
}

/// Between stages all threads wait. Within one, each waiting block idles its share of the threads,
/// and at least one, unless other blocks can run.
Awaited Meter::add_waits(const Reading& now, double left, Figures& figures) const {
  const double between_stages = now.between_stages - last_.between_stages;
  Figures at_the_end;
  at_the_end[Figure::wait_disk] = std::min(between_stages, now.writing - last_.writing);
  at_the_end[Figure::wait_orders] = between_stages - at_the_end[Figure::wait_disk];

  const double per_block = 1 / std::min(blocks_, threads_);
  Figures wanted;
  Awaited awaited;
  for (const auto& [node, total] : now.for_node) {
    const auto before = last_.for_node.find(node);
    const double waited = total - (before == last_.for_node.end() ? 0 : before->second);
    if (waited > 0) awaited.emplace_back(node, static_cast<float>(per_block * waited));
    wanted[Figure::wait_neighbours] += per_block * waited;
  }
  wanted[Figure::wait_transit] = per_block * (now.in_transit - last_.in_transit);
  wanted[Figure::wait_disk] = per_block * (now.for_disk - last_.for_disk);
  figures[Figure::idle] = fit_in(wanted, fit_in(at_the_end, left, figures), figures);

  for (auto& [node, waited] : awaited)
    waited *=
        static_cast<float>(figures[Figure::wait_neighbours] / wanted[Figure::wait_neighbours]);
  std::erase_if(awaited, [](const auto& wait) { return wait.second <= 0; });
  return longest_waits(std::move(awaited), most_awaited_in_a_sample);
}

}  // namespace adhex::timeline
