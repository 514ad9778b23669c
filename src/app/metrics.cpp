#include "app/metrics.hpp"

#include <prometheus/gauge.h>
#include <prometheus/registry.h>
#include <prometheus/text_serializer.h>

#include "app/terminal.hpp"

namespace adhex::app {
namespace {

/// Sets the gauges of one node, queue or job.
struct Gauges {
  prometheus::Registry& registry;
  std::string prefix;
  prometheus::Labels labels;

  template <class Number>
  void set(const std::string& name, const std::string& help, Number value) const {
    auto& family = prometheus::BuildGauge().Name(prefix + name).Help(help).Register(registry);
    family.Add(labels).Set(static_cast<double>(value));
  }
};

void add_node_metrics(prometheus::Registry& registry, const NodeStatus& node,
                      const NodeName& leader) {
  const Gauges gauges{registry, "adhex_node_", {{"node", printable(node.member.name)}}};
  gauges.set("up", "1 if it takes work", node.member.state == Member::State::up);
  gauges.set("leader", "1 if it leads", node.member.name == leader);
  gauges.set("threads", "Compute threads", node.capacity.threads);
  gauges.set("speed", "Of one thread, against a typical core", node.capacity.speed);
  gauges.set("memory_bytes", "Memory for jobs", node.capacity.memory);
  gauges.set("reserved_memory_bytes", "Memory given to jobs", node.reserved_memory);
  gauges.set("free_disk_bytes", "Free space in its data folder", node.capacity.free_disk);
  gauges.set("jobs", "Jobs that have blocks on it", node.jobs.size());
}

void add_queue(prometheus::Registry& registry, const QueueStatus& queue) {
  const Gauges gauges{registry, "adhex_queue_", {{"queue", printable(queue.name)}}};
  gauges.set("queued", "Jobs that wait for nodes", queue.queued);
  gauges.set("running", "Jobs that run", queue.running);
  gauges.set("held", "Jobs that have ended and wait for an earlier one", queue.held);
  gauges.set("released", "Released jobs that are kept", queue.released);
}

void add_job(prometheus::Registry& registry, const JobStatus& job) {
  const Gauges gauges{
      registry,
      "adhex_job_",
      {{"id", std::to_string(job.summary.id)}, {"queue", printable(job.summary.queue)}}};
  const Standing& standing = job.standing;
  gauges.set("done_ratio", "The share of its work that is done", standing.fraction_done);
  gauges.set("step", "The time step of its slowest block", standing.position.step);
  gauges.set("in_reverse", "1 in the reverse pass", standing.position.phase == Phase::reverse);
  if (standing.saved) gauges.set("saved_step", "Its last saved step", standing.saved->step);
  gauges.set("nodes", "Nodes that hold its blocks", job.nodes.size());
  gauges.set("recoveries", "Faults that it has met", job.recoveries.size());
  gauges.set("seconds", "Since it first had nodes", job.seconds);
  if (!job.history.empty()) gauges.set("loss", "At its last iteration", job.history.back().loss);
}

}  // namespace

std::string metrics_text(const ClusterStatus& cluster) {
  prometheus::Registry registry;
  const Gauges gauges{registry, "adhex_cluster_", {}};
  gauges.set("term", "Grows with each new leader", cluster.term);
  gauges.set("keepers", "Nodes that keep the records", cluster.keepers.size());
  gauges.set("warnings", "Warnings that `adhex status` shows", cluster.warnings.size());
  if (const auto& archive = cluster.archive) {
    gauges.set("archive_jobs_behind", "Jobs of which the archive lacks something",
               archive->jobs_behind);
    gauges.set("archive_behind_seconds", "The age of the oldest such lack",
               archive->seconds_behind);
  }
  for (const NodeStatus& node : cluster.nodes) add_node_metrics(registry, node, cluster.leader);
  for (const QueueStatus& queue : cluster.queues) add_queue(registry, queue);
  for (const JobStatus& job : cluster.jobs) {
    if (job.summary.state == JobState::running) add_job(registry, job);
  }
  return prometheus::TextSerializer().Serialize(registry.Collect());
}

}  // namespace adhex::app
