#include "timeline/pace.hpp"

#include <algorithm>
#include <map>

namespace adhex::timeline {
namespace {

using enum Figure;

double busy_seconds(const Figures& figures) {
  return figures.seconds() - figures.sum_of({wait_neighbours, wait_orders, polling});
}

/// The nodes of one bucket, other than its busiest.
struct Others {
  Figures sum;
  double seconds = 0;         ///< That they reported.
  double kernel_seconds = 0;  ///< Of all their threads.
};

/// `usual` is what the others did in the same time.
Delay delay_of(const Figures& own, int threads, const Figures& usual, const Others& others) {
  const auto more = [&](std::initializer_list<Figure> figures) {
    return std::max(own.sum_of(figures) - usual.sum_of(figures), 0.0);
  };
  const double more_work = more({kernel, packing, saving, other, idle});
  double from_slowness = 0;
  if (own[kernel] > 0 && own[cell_steps] > 0 && others.sum[cell_steps] > 0) {
    const double speed = (others.kernel_seconds / others.sum[cell_steps]) /
                         (own[kernel] * threads / own[cell_steps]);
    from_slowness =
        std::clamp(own.sum_of({kernel, packing, saving, other}) * (1 - speed), 0.0, more_work);
  }
  // Where all lose a share of their processors, more work also loses more.
  const auto running = [](const Figures& figures) {
    return figures.sum_of({kernel, packing, saving, other, other_jobs, network, sockets, disk});
  };
  const double usual_loss =
      running(usual) > 0 ? usual.sum_of({stolen, preempted}) / running(usual) : 0;
  const double taken = std::max(own.sum_of({stolen, preempted}) - usual_loss * running(own), 0.0);
  const double stretch = 1 + usual_loss;
  Delay delay{{stretch * from_slowness, stretch * (more_work - from_slowness), taken,
               stretch * more({other_jobs}), more({network, sockets, wait_transit}),
               more({disk, wait_disk}), more({stalled, silent})}};
  // It may have spent less than the others on something else.
  const double net = std::max(busy_seconds(own) - busy_seconds(usual), 0.0);
  if (const double gross = delay.seconds(); gross > 0) {
    for (double& part : delay.of) part *= net / gross;
  }
  return delay;
}

}  // namespace

void Delay::add(const Delay& other) {
  std::ranges::transform(of, other.of, of.begin(), std::plus());
}

double Delay::seconds() const { return std::accumulate(of.begin(), of.end(), 0.0); }

std::string_view Delay::chief_cause() const {
  return cause_names.at(std::ranges::max_element(of) - of.begin());
}

PaceFindings find_pace(const Timeline& timeline) {
  PaceFindings findings{.all_waited = timeline.seconds};
  std::map<NodeName, PaceSetter> setters;
  for (std::size_t bucket = 0; bucket < timeline.mean.buckets.size(); ++bucket) {
    const auto figures_of = [&](const Track* track) -> const Figures& {
      return track->buckets[bucket].figures;
    };
    std::vector<const Track*> present;
    for (const Track& track : timeline.tracks) {
      if (bucket < track.buckets.size() && figures_of(&track).seconds() > 0)
        present.push_back(&track);
    }
    if (present.empty()) continue;
    const Track* busiest = std::ranges::max(
        present, {}, [&](const Track* track) { return busy_seconds(figures_of(track)); });
    const Figures& own = figures_of(busiest);
    findings.all_waited -= busy_seconds(own);
    if (present.size() == 1) continue;

    Others others;
    for (const Track* track : present) {
      if (track == busiest) continue;
      others.sum.add(figures_of(track));
      others.seconds += figures_of(track).seconds();
      others.kernel_seconds += figures_of(track)[kernel] * track->threads;
    }
    Figures usual;
    usual.add(others.sum, own.seconds() / others.seconds);
    const Delay delay = delay_of(own, busiest->threads, usual, others);
    PaceSetter& setter = setters.try_emplace(busiest->name, busiest->name).first->second;
    setter.seconds += own.seconds();
    setter.delay.add(delay);
    findings.delay.add(delay);
  }
  findings.all_waited = std::max(findings.all_waited, 0.0);
  for (auto& [name, setter] : setters) findings.setters.push_back(std::move(setter));
  std::ranges::stable_sort(findings.setters, std::greater(),
                           [](const PaceSetter& setter) { return setter.delay.seconds(); });
  return findings;
}

}  // namespace adhex::timeline
