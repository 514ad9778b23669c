#include "setup/continuing/earlier_samples.hpp"

#include <fmt/ranges.h>

#include <algorithm>

#include "formats/blame.hpp"
#include "formats/limits.hpp"
#include "model/parameter_names.hpp"
#include "model/sources.hpp"

namespace adhex::setup {
namespace {

/// Nothing that a fit draws comes near it.
constexpr double largest_skew = 10;

Values numbers_in(const Entry& list, std::size_t count, double largest) {
  Values numbers;
  for (const Entry& number : list.list(count)) numbers.push_back(number.between(-largest, largest));
  if (numbers.size() != count) list.reject(fmt::format("a list of {} numbers", count));
  return numbers;
}

/// `sources` is how many that fit has.
fit::Samples read_samples(const Entry& entry, std::size_t sources) {
  fit::Samples samples;
  for (const Entry& one : entry.peek("unknowns").list(most_unknowns)) {
    fit::Unknown& unknown = samples.changes.emplace_back().unknown;
    unknown.name = one.peek("name").text();
    for (const Entry& target : one.peek("targets").list(3))
      unknown.targets.push_back(target.text());
    if (unknown.targets.empty()) one.peek("targets").reject("a list of parameters");
    std::ranges::copy(numbers_in(one.peek("bounds"), 2, INFINITY), unknown.bounds.begin());
  }
  for (const Entry& one : entry.peek("list").list(fit::most_samples)) {
    fit::Sample& sample = samples.list.emplace_back();
    std::ranges::copy(numbers_in(one.peek("skew"), sample.skew.size(), largest_skew),
                      sample.skew.begin());
    sample.sources = numbers_in(one.peek("sources"), sources * model::source_numbers, INFINITY);
  }
  if (samples.changes.empty() || std::ssize(samples.list) < fit::least_samples)
    entry.reject(fmt::format("a table of unknowns and {} samples or more", fit::least_samples));
  return samples;
}

/// A sample's site that its bounds have kept at the run's end gave nothing to that run. So it is
/// one that the sample does not use, and must not fire in a longer run.
void drop_idle_sites(const EarlierResult& earlier,
                     const std::map<SourcePlace, EarlierSource>& sources, fit::Samples& samples) {
  const Entry job(&earlier.at("/job"), "job");
  const double end = job.peek("dt").positive() * job.peek("steps").positive();
  for (fit::Sample& sample : samples.list) {
    for (std::size_t i = model::source_start; const auto& [place, fitted] : sources) {
      double& start = sample.sources[std::exchange(i, i + model::source_numbers)];
      const double own = fitted.numbers[model::source_start];
      if (start >= end && (own < end || own == model::never)) start = model::never;
    }
  }
}

}  // namespace

void take_samples(const EarlierResult& earlier, const Entry& wanted, const Names& kept,
                  const std::map<SourcePlace, EarlierSource>& sources, JobFile& job) {
  if (wanted.is_boolean() && !wanted.boolean()) return;
  const auto go_without = [&](std::string_view cause) {
    job.fit.notes.push_back(
        fmt::format("{}: it gives no intervals, since {}", earlier.key(), cause));
  };
  if (earlier.at("/samples").is_null()) {
    if (wanted) go_without("that fit has no samples. Fit again with fit.samples = true");
    return;
  }
  fit::Samples samples = blaming(earlier.key() + ": result.json", [&] {
    fit::Samples read = read_samples({&earlier.at("/samples"), "samples"}, sources.size());
    drop_idle_sites(earlier, sources, read);
    return read;
  });
  Names varied = varied_parameters(samples.changes);
  for (std::string& name : varied) name = model::array_of(name);
  for (const std::string& name : varied) {
    if (std::ranges::count(kept, name) > 0)
      return go_without(fmt::format("that fit's samples don't suit the job's own {}", name));
    if (name != fit::fibres_name && !job.parameters.contains(name))
      return go_without(fmt::format("that fit's samples vary {}, which {} lacks", name, job.model));
  }
  const auto count = static_cast<int>(samples.list.size());
  TakenSamples& taken = job.fit.samples = {std::move(samples), {}, sources};
  for (const std::string& name : sample_names(taken.of_fit.changes, count)) {
    const FieldSpec& field = taken.arrays[name] = earlier.field(name, job.arrays);
    job.arrays.grids[*field.array()] = earlier.grid().value();
  }
}

}  // namespace adhex::setup
