#include "model/kernel/potentials.hpp"

#include <cstring>

#include "base/error.hpp"
#include "base/planted.hpp"
#include "model/kernel/probes.hpp"
#include "model/kernel/source.hpp"
#include "model/observables/signals.hpp"
#include "model/scratch.hpp"

namespace adhex::model {
namespace {

int most_samples_of_a_round(const Problem& problem) {
  return problem.signals.value().samples_before(problem.round_steps);
}

/// As many as take six numbers for each owned cell, but for one round's samples at least.
std::uint64_t resting_arrays(const Problem& problem, std::uint64_t cells, std::uint64_t stored) {
  const std::uint64_t affordable = (LeadBatch::most_samples * cells + stored / 2) / stored;
  return std::max<std::uint64_t>(affordable, most_samples_of_a_round(problem));
}

/// Calls visit() with as many of the samples at a time as LeadFields takes.
void in_groups(Range samples, const auto& visit) {
  for (int first = samples.begin; first < samples.end; first += LeadBatch::most_samples)
    visit(Range{first, std::min(first + LeadBatch::most_samples, samples.end)});
}

}  // namespace

Potentials::Potentials(const Problem& problem, const Rows& rows, const Rates& rates,
                       Vectors vectors)
    : problem_(problem),
      rows_(rows),
      lane_count_(2 << static_cast<int>(vectors)),
      fields_(problem, rows, vectors),
      unit_rates_(rates.distinct_count()) {
  std::ranges::fill(unit_rates_.span(), thin_factor(problem.grid));
}

std::uint64_t Potentials::bytes(const Problem& problem, const BlockInfo& block) {
  if (!problem.signals) return 0;
  const std::uint64_t of_sums = std::uint64_t{LeadBatch::most_samples} *
                                problem.signals->electrodes() *
                                (sizeof(ExactSum) + sizeof(LeadSum));
  const std::uint64_t arrays = resting_arrays(problem, block.cells, block.stored);
  return arrays * block.stored * sizeof(double) + block.stored + of_sums;
}

std::uint64_t Potentials::tangent_bytes(const Problem& problem, const BlockInfo& block) {
  return problem.signals ? sizeof(double) * 2 * most_samples_of_a_round(problem) * block.stored : 0;
}

std::vector<Guarded> Potentials::guarded() const {
  Guarded resting{"signals' arrays", parity_};
  resting.add(arrays_.span());
  resting.add(unit_rates_.span());  // An even number of equal values has no parity.
  Guarded counts{"signals' counts", counts_parity_};
  counts.add_values(counts_);
  return {resting, counts, fields_.guarded()};
}

Range Potentials::samples_of(Round round) const {
  return {signals().samples_before(round.first_step),
          signals().samples_before(round.first_step + round.steps)};
}

double* Potentials::array_of(int sample, bool changes) {
  const std::size_t number = (sample - counts_.held.begin) * counts_.numbers + (changes ? 1 : 0);
  ADHEX_CHECK(counts_.held.contains(sample) && (number + 1) * rows_.size() <= arrays_.size());
  return arrays_.data() + number * rows_.size();
}

std::size_t Potentials::place_of(int sample, std::span<const Sample> list) const {
  const auto key = [](const Sample& one) { return std::pair(one.step, one.cell); };
  const std::pair wanted(sample * signals().stride,
                         first_electrode_sample(problem_.beats[counts_.beat], rows_.cells()));
  const auto found = std::ranges::lower_bound(list, wanted, {}, key);
  ADHEX_CHECK(list.end() - found >= signals().electrodes() && key(*found) == wanted);
  return found - list.begin();
}

// A recomputation starts the beat too, so this leaves the arrays of a reverse pass alone.
void Potentials::start(int beat) {
  recount(counts_.beat, beat);
  recount(counts_.is_cleared, 0);
}

// A line that is asleep at a sample is not written, and no line falls asleep again. So it is enough
// to clear the arrays once.
void Potentials::begin(Round round, const Selection& awake, std::vector<Sample>& samples,
                       bool tangent) {
  if (counts_.is_cleared == 0) {
    recount(counts_.is_cleared, 1);
    recount(counts_.numbers, tangent ? 2 : 1);
    const std::size_t count =
        std::max<std::size_t>(resting_arrays(problem_, rows_.cells().owned_count(), rows_.size()),
                              std::size_t{1} * counts_.numbers * most_samples_of_a_round(problem_));
    arrays_ = Pages();
    arrays_ = Pages(count * rows_.size());
    parity_ = 0;
    recount(counts_.held, {});
  }
  const Range fresh = samples_of(round);
  recount(counts_.listed, fresh.begin);
  if ((counts_.held.size() + fresh.size()) * rows_.size() > arrays_.size())
    complete(awake, samples);
  recount(counts_.held, {counts_.held.size() > 0 ? counts_.held.begin : fresh.begin, fresh.end});
}

/// Writes the inflows of these lines into a sample's arrays, and returns the change of the parity.
Parity Potentials::store_inflows(InflowKernel kernel, const Arrays& arrays, const Slice& slice,
                                 Range lines, Progress& progress, int sample) {
  alignas(line_bytes) double inflows[2 * batch_lines * line_width];
  double* const plane = array_of(sample) + slice.start;
  Parity changes = 0;
  for (int first = lines.begin; first < lines.end; first += batch_lines) {
    const Range batch{first, std::min(first + batch_lines, lines.end)};
    kernel(arrays, slice, batch, progress, inflows);
    const double* next = inflows;
    for (const Line& line : slice.lines_in(batch)) {
      double* const to = plane + line.at.here;
      if (counts_.numbers == 1) {
        replace_line(to, std::exchange(next, next + line_width), changes);
        continue;
      }
      for (int part = 0; part < line_width; part += lane_count_) {
        for (double* array : {to + part, to + part + rows_.size()}) {
          for (int lane = 0; lane < lane_count_; ++lane) replace(array[lane], *next++, changes);
        }
      }
    }
  }
  return changes;
}

// The step itself needs the slice's carries next, so this works on a copy of them.
void Potentials::note(const Arrays& arrays, const Slice& slice, int step) {
  const Box owned = rows_.local(rows_.cells().owned());
  if (slice.x < owned.lo[0] || slice.x >= owned.hi[0]) return;
  const std::size_t along_x = rows_.thin(0) ? 0 : counts_.numbers * slice.places;
  const std::size_t along_y = std::size_t{4} * counts_.numbers * rows_.width();
  double* const carries = scratch(Scratch::carries, along_x + along_y);
  Slice copy = slice;
  copy.x_carries = std::memcpy(carries, slice.x_carries, along_x * sizeof(double));
  copy.y_carries = std::memcpy(carries + along_x, slice.y_carries, along_y * sizeof(double));
  SpreadParity unchecked{};
  copy.x_carries_parity = &unchecked;
  copy.forcing = nullptr;
  Arrays unscaled = arrays;
  unscaled.distinct_rates = unit_rates_.data();
  Progress progress;
  merge_into(parity_,
             store_inflows(counts_.numbers == 1 ? arrays.inflows.forward : arrays.inflows.tangent,
                           unscaled, copy, {slice.visited.begin, slice.live.end}, progress,
                           step / signals().stride));
}

void Potentials::finish(Round round, const Selection& awake, std::vector<Sample>& samples,
                        std::vector<Sample>* tangents) {
  const std::uint32_t first = first_electrode_sample(problem_.beats[counts_.beat], rows_.cells());
  const Range fresh = samples_of(round);
  for (std::vector<Sample>* list : {&samples, tangents}) {
    if (list == nullptr) continue;
    const std::size_t others = list->size();
    for (int sample = fresh.begin; sample < fresh.end; ++sample) {
      for (int electrode = 0; electrode < signals().electrodes(); ++electrode)
        list->push_back({first + electrode, sample * signals().stride, 0, 0});
    }
    merge_by_step(round, others, *list);
  }
  if (tangents != nullptr) project(awake, true, *tangents);
  if (tangents != nullptr || round.first_step + round.steps == problem_.steps)
    complete(awake, samples);
  recount(counts_.listed, fresh.end);
}

void Potentials::project(const Selection& awake, bool changes, std::span<Sample> list) {
  in_groups(counts_.held, [&](Range group) {
    std::vector<double*> arrays;
    for (int sample = group.begin; sample < group.end; ++sample)
      arrays.push_back(array_of(sample, changes));
    std::vector<ExactSum> sums = fields_.project(awake, arrays);
    for (int i = 0; i < group.size(); ++i) {
      Parity changed = 0;
      Sample* next = &list[place_of(group.begin + i, list)];
      for (std::size_t at = i; at < sums.size(); at += arrays.size(), ++next) {
        replace(next->before, sums[at].value(), changed);
        sums[at].add(-next->before);
        replace(next->after, sums[at].value(), changed);
      }
      if (counts_.numbers == 1 && group.begin + i < counts_.listed) completions_ ^= changed;
    }
  });
}

void Potentials::complete(const Selection& awake, std::span<Sample> samples) {
  if (counts_.is_cleared == 0) return;
  project(awake, false, samples);
  recount(counts_.held, {});
}

void Potentials::start_adjoint(std::span<const Sample> seeds) {
  seeds_ = seeds;
  recount(counts_.held, {});
  recount(counts_.numbers, 1);
  recount(counts_.is_cleared, 0);
  if (arrays_.size() > 0) return;
  arrays_ =
      Pages(resting_arrays(problem_, rows_.cells().owned_count(), rows_.size()) * rows_.size());
}

// The lines that are awake now include those of all earlier samples.
void Potentials::expand_seeds(Round round, const Selection& awake) {
  const Range needed = samples_of(round);
  if (counts_.held.contains(needed.begin) && counts_.held.contains(needed.end - 1)) return;
  recount(counts_.held,
          {std::max(needed.end - static_cast<int>(arrays_.size() / rows_.size()), 0), needed.end});
  const double factor = thin_factor(problem_.grid);
  in_groups(counts_.held, [&](Range group) {
    std::vector<double*> arrays;
    Values seeds(std::size_t{1} * signals().electrodes() * group.size());
    Parity of_seeds = 0;
    for (int i = 0; i < group.size(); ++i) {
      arrays.push_back(array_of(group.begin + i));
      const Sample* next = &seeds_[place_of(group.begin + i, seeds_)];
      for (std::size_t at = i; at < seeds.size(); at += group.size())
        replace(seeds[at], factor * next++->before, of_seeds);
    }
    plant_flip("flip-in-an-electrodes-seed", seeds);
    parity_ ^= fields_.expand(awake, seeds, arrays);
    check_parity("seeds", parity_of(std::as_bytes(std::span(seeds))) ^ of_seeds);
  });
}

void Potentials::conduct_seeds(const Arrays& arrays, const Slice& slice, int step) {
  const int sample = step / signals().stride;
  Arrays of_seeds = arrays;
  of_seeds.adjoint = array_of(sample);
  Slice copy = slice;
  Progress progress;
  Parity changes = store_inflows(arrays.inflows.reverse, of_seeds, copy,
                                 {slice.visited.begin, slice.live.end}, progress, sample);
  changes ^= store_inflows(arrays.inflows.above_live, of_seeds, copy,
                           {slice.live.end, slice.visited.end}, progress, sample);
  merge_into(parity_, changes);
}

Parity Potentials::seed(const Slice& slice, int step, double* adjoint) {
  const double* const seeds = array_of(step / signals().stride);
  Parity changes = 0;
  for (const Line& line : slice.lines_in(slice.visited)) {
    const std::ptrdiff_t at = slice.start + line.at.here;
    double sums[line_width];
    for (int lane = 0; lane < line_width; ++lane)
      sums[lane] = adjoint[at + lane] + seeds[at + lane];
    replace_line(adjoint + at, sums, changes);
  }
  return changes;
}

}  // namespace adhex::model
