#include "formats/inputs/mask_values.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <mutex>
#include <set>

#include "formats/inputs/volume.hpp"

namespace adhex::formats {
namespace {

constexpr std::size_t most_listed = 8;
/// Of a larger mask only some slabs are read, so that a job that is too large is refused quickly.
constexpr std::uint64_t most_cells_read = 1 << 30;

/// What a mask holds beside 0 and NaN.
struct Held {
  std::set<double> least;  ///< The lowest values, one more than are listed.
  double most = -INFINITY;
  bool fractions = false;

  void add(double value) {
    least.insert(value);
    if (least.size() > most_listed + 1) least.erase(std::prev(least.end()));
    most = std::max(most, value);
    fractions = fractions || value != std::floor(value);
  }
};

Held held_in(const Volume& volume) {
  std::mutex mutex;
  Held all;
  const std::uint64_t every = (volume.box().size() - 1) / most_cells_read + 1;
  volume.for_each_slab([&](const Box& slab) {
    if ((slab.lo[0] + slab.lo[1] + slab.lo[2]) % every != 0) return;
    Held held;
    double last = 0;
    for (const double value : volume.read(slab)) {
      if (value != last && is_set(value)) held.add(last = value);
    }
    if (held.least.empty()) return;
    const std::lock_guard lock(mutex);
    for (const double value : held.least) all.add(value);
    all.add(held.most);
    all.fractions = all.fractions || held.fractions;
  });
  return all;
}

/// With its axes from the slowest in memory to the fastest, since their meaning does not matter.
ArrayPtr in_memory_order(const ArrayPtr& array) {
  const Shape& strides = array->view.strides;
  return !strides.empty() && strides.front() < strides.back() ? transposed(*array) : array;
}

}  // namespace

void weigh_mask_values(const ArrayPtr& mask, const Reporter& reporter) {
  if (mask->view.dtype.ends_with("b1") || mask->electrodes) return;
  const auto volume = Volume::of(in_memory_order(mask), 1);
  const Held held = volume ? held_in(*volume) : Held();
  if (held.least.size() < 2) return;
  const double least = *held.least.begin();
  const std::string halfway = fmt::format("\":above={:.3g}\"", held.most > 2 ? held.most / 2 : 0.5);
  if (held.fractions || held.least.size() > most_listed) {
    return reporter.doubt(
        {"mask-values",
         fmt::format("it holds {} from {:.3g} to {:.3g}, as an interpolated mask does, and any but "
                     "0 would count",
                     held.fractions ? "fractions" : "many labels", least, held.most),
         fmt::format("Add a threshold to its name, as in {}, or the labels that count, as in "
                     "\":labels=1,2\"; "
                     "or give it only 0 and 1",
                     halfway)});
  }
  reporter.doubt({"mask-values",
                  fmt::format("it holds the labels {}, and all of them would count",
                              fmt::join(held.least, ", ")),
                  fmt::format("Add those that count to its name, as in \":labels={}\" or "
                              "\":labels={}\"; or give it only 0 and 1",
                              least, fmt::join(held.least, ","))});
}

}  // namespace adhex::formats
