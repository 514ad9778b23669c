// From a finished job to the user's folder, which appears whole or not at all. The digest is worked
// out again from the values as they are written, and a result that doesn't match it is refused.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/bytes.hpp"
#include "base/error.hpp"
#include "kriging/scores.hpp"
#include "protocol/outcome.hpp"

namespace adhex::formats {

/// In result.json. Keys may be added without raising it.
inline constexpr int result_format = 1;

/// Every machine that could hold a piece has said that it doesn't.
class PieceLost : public Failure {
 public:
  explicit PieceLost(const std::string& message) : Failure(FailureKind::refused, message) {}
};

/// The result is sound, and another folder might take it.
class Unwritable : public Failure {
 public:
  using Failure::Failure;
};

/// Gives a block's piece by name; `block` is its place in Problem::blocks. It is called from
/// several threads at once, and once for each output's piece.
using FetchPiece = std::function<Bytes(const std::string& name, std::uint32_t block)>;

/// Of each beat's predicted map.
using MapScores = std::map<int, kriging::Scores>;

struct Result {
  std::string id;  ///< As the user sees it.
  JobId sequence = 0;
  Job job;
  Outcome outcome;
  FetchPiece input;                ///< For names in Job::inputs: the mask and the observations.
  FetchPiece output;               ///< For each Output::name.
  std::vector<std::string> notes;  ///< Prepared::notes, where they are known.
  /// A running fit's fields: Outcome::outputs and history are set, and there is no digest to check.
  bool preview = false;
  std::set<int> unlisted;  ///< The beats whose recorded points were found to be lost.
  std::set<std::string>
      lacking;  ///< The arrays that are left out, since an input of theirs is lost.
  /// If it is set, other arrays are left out, but for those that a wanted predicted map is made of.
  std::optional<std::set<std::string>> wanted;
  MapScores predicted;  ///< Known once the arrays are made.

  bool wants(const std::string& array) const { return !wanted || wanted->contains(array); }
};

/// One of a result's files: an output, or the three components of fitted fibres as its last axis.
/// A predicted map, or which points were held out, has no outputs and no part in the digest.
struct ResultArray {
  std::string name;
  std::vector<std::string> outputs;
  std::vector<int> shape;
};
std::vector<ResultArray> arrays_of(const Result& result);
/// For a result that has `lacking` arrays.
std::string lack_note(const Result& result);

enum class ArrayFormat : std::uint8_t { npy, nifti, hdf5, vti };

/// "npy", "nifti", "hdf5" or "vti". Anything else is bad input.
ArrayFormat parse_array_format(std::string_view name);

/// Throws a bad-input Failure unless `folder` is absent or empty, and can be made. Call it before
/// a long run, so that the run is not wasted.
void check_result_folder(const std::filesystem::path& folder);

/// A result's folder whose files `fill` writes, into the draft that it is given.
void write_own_folder(const std::filesystem::path& folder,
                      const std::function<void(const std::filesystem::path&)>& fill);

/// Never replaces anything. Throws Unwritable, or a refused Failure on a wrong digest. What shows
/// an input, or rests on one, is left out if that input is lost. Returns the result as it was
/// written.
Result write_result_folder(const std::filesystem::path& folder, const Result& result,
                           ArrayFormat format = ArrayFormat::npy, int threads = 0);

/// For a folder that was written earlier: the first array that it lacks, or that is not the
/// result's, in words that can follow its name. This needs the arrays' room in the temporary
/// folder.
std::optional<std::string> fault_of_arrays(const std::filesystem::path& folder,
                                           const Result& result, ArrayFormat format,
                                           int threads = 0);

/// As result.json spells them.
std::string_view name_of(JobKind kind);
std::string_view name_of(Phase phase);

/// The text of result.json.
std::string result_json(const Result& result);

/// Writes each of arrays_of() to the memory under its name, in C order. It checks the digest as
/// write_result_folder() does, and likewise leaves out what shows a lost input.
void assemble_outputs(Result& result, const std::map<std::string, std::span<double>>& arrays,
                      int threads = 0);

}  // namespace adhex::formats
