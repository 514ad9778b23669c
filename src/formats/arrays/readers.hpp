// One reader for each format. A reader's messages say "it": the caller adds the key and the file.
#pragma once

#include <cmath>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "formats/array.hpp"
#include "formats/mapping.hpp"

namespace adhex::formats {

struct ArraySource {
  std::filesystem::path path;
  std::string member;  ///< Empty if the user named none.
  std::uint64_t most_plain_values = UINT64_MAX;
};

Array read_npy(const ArraySource& source);
Array read_npz(const ArraySource& source);
Array read_nifti(const ArraySource& source);
Array read_hdf5(const ArraySource& source);
Array read_matlab(const ArraySource& source);
Array read_csv(const ArraySource& source);

Array parse_npy(const Bytes& bytes);
Array parse_csv(std::string_view text);

/// With slope * value + intercept for each value. `counts` says that integers were stored.
inline Array scaled(Array array, double slope, double intercept, bool counts) {
  if (slope == 1 && intercept == 0) return array;
  array.packed = true;
  if (counts) array.resolution = std::abs(slope);
  return converted(std::move(array), [=](double value) { return slope * value + intercept; });
}

/// The member that the user named, or the only one.
std::string pick_member(const ArraySource& source, const std::vector<std::string>& names);

/// Refuses a deflated file that is too short to hold `size` bytes, before any room is taken.
inline void require_inflatable(const ArraySource& source, std::uint64_t size) {
  constexpr std::uint64_t best_ratio = 1032;
  if (size / best_ratio > std::filesystem::file_size(source.path)) {
    bad_input("it is cut off or damaged: it is too short for the {} bytes that it declares", size);
  }
}

}  // namespace adhex::formats
