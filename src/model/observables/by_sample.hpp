// A Sampler whose values each come from one sample. Its tangent and its seeds use the same slopes,
// so they are transposes of each other.
#pragma once

#include "base/error.hpp"
#include "model/observables/observable.hpp"

namespace adhex::model {

/// `Kind` derives from it, and has:
///
///   blank            the value that stands where no sample gives one
///   owns(sample)     whether the sample is of this kind
///   place_of(sample) and value_of(sample)
///   slopes_of(sample)  the value's derivatives by Sample::before and Sample::after
template <class Kind>
class BySample : public Sampler {
 public:
  Values values(std::span<const Sample> samples) const final {
    Values values(size(), Kind::blank);
    for (const Sample& sample : samples) {
      if (!kind().owns(sample)) continue;
      const std::size_t place = kind().place_of(sample);
      ADHEX_CHECK(place < values.size());
      values[place] = kind().value_of(sample);
    }
    return values;
  }

  void tangent(std::span<const Sample> samples, std::span<const Sample> tangents,
               std::span<double> change) const final {
    for (std::size_t i = 0; i < samples.size(); ++i) {
      if (!kind().owns(samples[i])) continue;
      const auto [before, after] = kind().slopes_of(samples[i]);
      change[kind().place_of(samples[i])] = before * tangents[i].before + after * tangents[i].after;
    }
  }

  void seed(std::span<const Sample> samples, std::span<const double> pull,
            std::span<Sample> seeds) const final {
    for (std::size_t i = 0; i < samples.size(); ++i) {
      const Sample& sample = samples[i];
      if (!kind().owns(sample)) continue;
      const double factor = pull[kind().place_of(sample)];
      const auto [before, after] = kind().slopes_of(sample);
      seeds[i] = {sample.cell, sample.step, factor * before, factor * after};
    }
  }

 private:
  const Kind& kind() const { return static_cast<const Kind&>(*this); }
};

/// A table with a row for each Sample::cell from `first_cell` on.
class TableSampler final : public BySample<TableSampler> {
 public:
  static constexpr double blank = 0;

  TableSampler(std::uint32_t first_cell, Table table) : first_cell_(first_cell), table_(table) {}

  std::size_t size() const override { return table_.size(); }
  bool owns(const Sample& sample) const {
    return sample.cell - first_cell_ < static_cast<std::uint32_t>(table_.rows);
  }
  std::size_t place_of(const Sample& sample) const {
    return std::size_t{sample.cell - first_cell_} * table_.columns + sample.step / table_.stride;
  }
  static double value_of(const Sample& sample) { return sample.before; }
  static std::pair<double, double> slopes_of(const Sample& /*sample*/) { return {1, 0}; }

 private:
  std::uint32_t first_cell_;
  Table table_;
};

}  // namespace adhex::model
