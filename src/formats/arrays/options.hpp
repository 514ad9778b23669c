// What a user may add to an array's file name, where the file itself does not say:
//
//   mesh.npy:labels=1,3    1 where it holds one of these labels, and 0 elsewhere
//   mask.nii:above=0.5     1 where it holds more than this, and 0 elsewhere
//   fibres.nii:axes=LPS    the directions of its components: RAS, LPS or voxel
//   lat.h5:map:unit=s      its unit
//
// The keys that describe an input travel in the same way: "ecg.csv:gain=1:in=uV:rate=500". Their
// `unit` is spelled "in", because it is checked against the file's, which "unit=" replaces.
#pragma once

#include <map>
#include <string>

#include "formats/array.hpp"

namespace adhex::formats {

using Options = std::map<std::string, std::string>;

struct NameAndOptions {
  std::string name;
  Options options;
};

/// The keys that describe an input: see inputs/declaration.hpp.
inline constexpr std::array declaration_keys{"rate",  "unit", "time_unit", "gain", "offset",
                                             "frame", "skip", "level",     "order"};

std::string spelled_as_options(const Options& declaration);
std::string without_declaration(const std::string& name);

NameAndOptions split_options(std::string text);
Array with_options(Array array, const Options& options);

/// With the whole number for each value that only its storage has moved off one.
Array as_labels(Array array);

}  // namespace adhex::formats
