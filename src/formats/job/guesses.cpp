#include "formats/job/guesses.hpp"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <numeric>

#include "formats/arrays/elements.hpp"
#include "formats/inputs/fibre.hpp"
#include "formats/inputs/named_axes.hpp"
#include "formats/job/record.hpp"

namespace adhex::formats {
namespace {

Hash hash_of_values(const Array& array) {
  Shape shape = array.view.shape;
  std::erase(shape, 1);
  const std::uint64_t key = Digest::key(to_string(shape));
  Digest digest;
  std::uint64_t place = 0;
  for_each_stored(array.view, [&](double stored) {
    const double value = array.convert ? array.convert(stored) : stored;
    digest.add(key, place++, std::isnan(value) ? NAN : value + 0.0);  // -0 is 0.
  });
  return digest.sum;
}

/// Each component's one value, if it has no other but NaN.
std::optional<Values> uniform_numbers(const Array& array, int components) {
  Values numbers(components, NAN);
  std::size_t place = 0;
  bool uniform = true;
  for_each_stored(array.view, [&](double stored) {
    const double value = array.convert ? array.convert(stored) : stored;
    double& number = numbers[place++ % components];
    if (std::isnan(number)) number = value;
    uniform = uniform && (std::isnan(value) || value == number);
  });
  return uniform ? std::optional(numbers) : std::nullopt;
}

/// Empty if it states neither.
std::string place_and_unit(const Array& array) {
  std::string text = array.description.unit;
  for (std::size_t axis = 0; array.affine && axis < 3; ++axis) {
    for (const auto& row : *array.affine) {
      if (array.view.shape[axis] > 1) text += fmt::format(" {:.5g}", row[axis] + 0.0);
    }
    text += fmt::format(" {:.5g}", (*array.affine)[axis][3] + 0.0);
  }
  return text;
}

Hash hash_in_c_order(const Array& array) {
  if (array.view.shape.empty()) return hash_in_memory(array.view);
  std::vector<std::size_t> all(array.view.shape.front());
  std::iota(all.begin(), all.end(), 0);
  return hash_in_memory(picked(array, 0, all).view);
}

/// Whether two of its first `axes` are equally long, and exchanging them gives other values.
bool has_another_transpose(const Array& array, std::size_t axes) {
  const Shape& shape = array.view.shape;
  for (std::size_t one = 0; one < axes; ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      if (shape[one] != shape[other] || shape[one] == 1) continue;
      Array turned = array;
      std::swap(turned.view.strides[one], turned.view.strides[other]);
      if (hash_of_values(turned) != hash_of_values(array)) return true;
    }
  }
  return false;
}

}  // namespace

std::string mark_of_numbers(Values numbers) {
  if (numbers.size() == 3) {
    const Point fibre = unit_fibre({numbers[0], numbers[1], numbers[2]}).value_or(Point{});
    const double sense = fibre < Point{} ? -1 : 1;
    std::ranges::transform(fibre, numbers.begin(), [&](double part) { return sense * part + 0.0; });
  }
  return fmt::format("[{:.6g}]", fmt::join(numbers, ", "));  // The same in single precision.
}

bool marks_match(const std::string& one, const std::string& other) {
  return one.starts_with(other) || other.starts_with(one);
}

GuessArray::GuessArray(const Arrays& arrays, const std::string& name, const std::string& key,
                       const GridSpec& grid)
    : given_(arrays.memory.contains(name) ? arrays.memory.at(name)
                                          : open_array(arrays.folder / name)),
      components_(key == fit::fibres_name ? 3 : 1),
      field_(*given_) {
  try {
    field_ = with_axes_as_xyz(*given_, components_, grid);
  } catch (const Failure&) {
    // A guess that an earlier result replaces need not suit the grid.
    field_ = *given_;
  }
}

Hash GuessArray::values() const { return hash_of_values(field_); }

std::string GuessArray::mark() const {
  const std::optional<Values> numbers = uniform_numbers(field_, components_);
  const std::string more = numbers ? field_.description.unit : place_and_unit(field_);
  return (numbers ? mark_of_numbers(*numbers) : values().hex()) +
         (more.empty() ? "" : checksum(more).hex());
}

std::optional<bool> GuessArray::matches_memory(const std::string& hash) const {
  const bool same = hash == hash_in_memory(given_->view).hex() ||
                    hash == hash_in_c_order(*given_).hex() ||
                    hash == hash_in_c_order(*transposed(*given_)).hex();
  const std::size_t axes = given_->view.shape.size();
  if (same && has_another_transpose(*given_, components_ > 1 && axes > 0 ? axes - 1 : axes))
    return std::nullopt;
  return same;
}

std::map<std::string, std::string> marks_of_guesses(const JobFile& file) {
  std::map<std::string, std::string> marks;
  for (const auto& entry : file.arrays.memory) {
    const std::string& name = entry.first;
    const bool is_field = name.starts_with("<tissue.") || name.starts_with("<model.");
    if (file.kind != JobKind::fit || !is_field) continue;
    const std::size_t key = name.find('.') + 1;
    marks[name] =
        GuessArray(file.arrays, name, name.substr(key, name.size() - key - 1), file.grid).mark();
  }
  return marks;
}

}  // namespace adhex::formats
