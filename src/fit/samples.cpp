#include "fit/samples.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "fit/fibre.hpp"
#include "model/numbers/math.hpp"
#include "model/parameter_names.hpp"

namespace adhex::fit {
namespace {

constexpr std::string_view sample_stem = "sample_";
const std::array<std::string, 3> fibre_parts{"fibre_x", "fibre_y", "fibre_z"};

struct Conduction {
  double along = 0;
  double across = 0;
  Point fibre{};
};

/// The sum of the two tensors has no one fibre in a volume, so its two lesser parts are averaged.
Conduction skewed(const Conduction& cell, const Factors& skew, int axes) {
  const double own = model::log(cell.along / cell.across);
  const double ratio = own + skew[along_fibre];
  const double sign = ratio < 0 ? -1 : 1;
  Tensor sum{{{skew[0], skew[3] / 2, skew[4] / 2},
              {skew[3] / 2, skew[1], skew[5] / 2},
              {skew[4] / 2, skew[5] / 2, skew[2]}}};
  double size = 0;
  for (int i = 0; i < 3; ++i) {
    for (int j = 0; j < 3; ++j) {
      sum[i][j] = sign * (sum[i][j] + ratio * cell.fibre[i] * cell.fibre[j]);
      size += std::abs(sum[i][j]);
    }
  }
  Tensor positive = sum;
  for (int i = 0; i < 3; ++i) positive[i][i] += size;
  Point fibre = mean_fibre(positive);
  if (dot(fibre, cell.fibre) < 0) fibre = {-fibre[0], -fibre[1], -fibre[2]};
  const double main = dot(fibre, {dot(sum[0], fibre), dot(sum[1], fibre), dot(sum[2], fibre)});
  const double other = (sum[0][0] + sum[1][1] + sum[2][2] - main) / (axes - 1);
  const double on_along = model::exp(sign * main - own);
  const double on_across = model::exp(sign * other);
  const double room = std::min(skew_headroom / std::max(on_along, on_across), 1.0);
  return {room * on_along * cell.along, room * on_across * cell.across, fibre};
}

/// The fields of fibres, cell by cell.
class Fibres {
 public:
  explicit Fibres(Fields& fields) {
    for (int axis = 0; axis < 3; ++axis) parts_[axis] = &fields.at(fibre_parts[axis]);
  }
  std::size_t size() const { return parts_[0]->size(); }
  Point at(std::size_t i) const { return {(*parts_[0])[i], (*parts_[1])[i], (*parts_[2])[i]}; }
  void set(std::size_t i, const Point& fibre) {
    for (int axis = 0; axis < 3; ++axis) (*parts_[axis])[i] = fibre[axis];
  }

 private:
  std::array<Values*, 3> parts_{};
};

/// Where each conductivity is fitted by itself, its own change has all of its size.
void add_skew(const Factors& skew, bool sets_ratio, const Grid& grid, Fields& fields) {
  const int axes = long_axes(grid);
  if (std::ranges::count(skew, 0.0) == bearing_terms || axes < 2) return;
  Values& along = fields.at("sigma_l");
  Values& across = fields.at("sigma_t");
  Fibres fibres(fields);
  for (std::size_t i = 0; i < along.size(); ++i) {
    const Conduction cell = skewed({along[i], across[i], fibres.at(i)}, skew, axes);
    fibres.set(i, cell.fibre);
    if (sets_ratio) std::tie(along[i], across[i]) = std::pair(cell.along, cell.across);
  }
}

void add_change(const Change& change, const std::vector<const Values*>& arrays, Fields& fields) {
  if (change.rule() == Change::Rule::turn) {
    Fibres fibres(fields);
    for (std::size_t i = 0; i < fibres.size(); ++i)
      fibres.set(i, turned(fibres.at(i), {(*arrays[0])[i], (*arrays[1])[i], (*arrays[2])[i]}));
    return;
  }
  const auto changed = [&](double value, double by) {
    if (change.rule() == Change::Rule::factor) return value * by;
    return std::clamp(value + by, change.unknown.bounds[0], change.unknown.bounds[1]);
  };
  for (const std::string& target : change.unknown.targets) {
    Values& values = fields.at(target);
    std::ranges::transform(values, *arrays.front(), values.begin(), changed);
  }
}

}  // namespace

Change::Rule Change::rule() const {
  if (unknown.is_fibre()) return Rule::turn;
  return unknown.is_logarithmic() ? Rule::factor : Rule::term;
}

std::vector<std::string> Change::names(int sample) const {
  const std::string stem = fmt::format("{}{}_", sample_stem, sample);
  if (rule() == Rule::turn) return {stem + "turn_x", stem + "turn_y", stem + "turn_z"};
  return {stem + unknown.name + (rule() == Rule::factor ? "_factor" : "_term")};
}

std::vector<Change> changes_of(const std::vector<Unknown>& unknowns) {
  std::vector<Change> changes;
  for (const Unknown& unknown : unknowns) changes.push_back({unknown});
  return changes;
}

std::vector<std::string> sample_names(const std::vector<Change>& changes, int count) {
  std::vector<std::string> names;
  for (int sample = 0; sample < count; ++sample) {
    for (const Change& change : changes)
      std::ranges::move(change.names(sample), std::back_inserter(names));
  }
  return names;
}

bool is_sample_name(std::string_view name) {
  return name.starts_with(sample_stem) && name.find_first_of("0123456789") == sample_stem.size();
}

bool are_skewed(const std::vector<Change>& changes) {
  std::ptrdiff_t conductivities = 0;
  for (const Change& change : changes)
    conductivities += std::ranges::count_if(change.unknown.targets, model::is_conductivity);
  return conductivities == 2;
}

std::vector<std::string> varied_parameters(const std::vector<Change>& changes) {
  std::vector<std::string> names;
  for (const Change& change : changes)
    std::ranges::copy(change.unknown.targets, std::back_inserter(names));
  if (are_skewed(changes) && std::ranges::none_of(names, model::is_fibre))
    std::ranges::copy(fibre_parts, std::back_inserter(names));
  return names;
}

Fields varied(const std::vector<Change>& changes, const Factors& skew, std::optional<int> number,
              const Grid& grid, const std::function<const Values&(const std::string&)>& read) {
  Fields fields;
  for (const std::string& name : varied_parameters(changes)) fields[name] = read(name);
  const auto is_factor = [](const Change& change) { return change.unknown.is_factor(); };
  if (are_skewed(changes)) add_skew(skew, std::ranges::any_of(changes, is_factor), grid, fields);
  if (!number) return fields;
  for (const Change& change : changes) {
    std::vector<const Values*> arrays;
    for (const std::string& name : change.names(*number)) arrays.push_back(&read(name));
    add_change(change, arrays, fields);
  }
  return fields;
}

// Cayley's form of a rotation needs no sine.
Point turned(const Point& fibre, const Point& turn) {
  const Point once = cross(turn, fibre);
  const Point twice = cross(turn, once);
  const double factor = 2 / (1 + dot(turn, turn));
  Point after = fibre;
  for (int axis = 0; axis < 3; ++axis) after[axis] += factor * (once[axis] + twice[axis]);
  return normalised(after);
}

Point turn_between(const Point& from, const Point& to) {
  const double cosine = dot(from, to);
  Point turn = cross(from, to);
  for (double& part : turn) part /= cosine < 0 ? cosine - 1 : cosine + 1;
  return turn;
}

}  // namespace adhex::fit
