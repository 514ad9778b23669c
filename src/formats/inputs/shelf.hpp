// Opens each of a job's arrays once, from a file or from memory, and reads it as its key means it.
// Whatever came with the numbers is used here, or refused.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "formats/inputs/orientation.hpp"
#include "formats/inputs/use.hpp"

namespace adhex::formats {

class ArrayShelf {
 public:
  /// `file` must outlive it.
  explicit ArrayShelf(const JobFile& file) : file_(file), grid_(file.grid) {}

  /// In its key's unit, with named axes in the grid's order. Null for a number.
  ArrayPtr get(const FieldSpec& spec);

  /// From now on, named axes are read as if the job had stated this grid, as its job.json will.
  void settle(const Grid& grid);

  /// The same as get() for a field, once the grid is known: a plain array that was made from an
  /// image's voxels gets that image's place, and fibres are turned to the world's axes.
  ArrayPtr get(const FieldSpec& spec, const Grid& grid);

  /// Null unless `spec` names a file, and the job has a memo.
  Memo* memo_for(const FieldSpec& spec) const {
    return spec.array() == nullptr ? nullptr : file_.arrays.memo_for(*spec.array());
  }

  const JobFile& file() const { return file_; }
  Reporter reporter_for(const FieldSpec& spec);
  const std::vector<std::string>& notes() const { return notes_; }
  /// Of the arrays that have been asked for.
  std::vector<std::string> names() const;
  /// Of those, the ones that plain arrays may be indexed as.
  std::vector<std::string> turned_names() const;
  /// Whether a plain array has been found to be so indexed.
  bool follows_turned() const;

 private:
  ArrayPtr open(const FieldSpec& spec);
  ArrayPtr read(const FieldSpec& spec, const Reporter& reporter);
  NamedField named(const FieldSpec& spec) const;
  std::vector<NamedField> turned() const;

  const JobFile& file_;
  GridSpec grid_;
  std::map<std::string, ArrayPtr> open_;
  /// By name and use, so that many beats may share an array at no cost.
  std::map<std::pair<std::string, Use>, ArrayPtr> read_;
  std::map<std::pair<std::string, Use>, ArrayPtr> placed_;
  std::vector<FieldSpec> fields_;  ///< Those that have been read.
  std::vector<std::string> notes_;
};

/// Tells an array, as one key reads it, from all others.
std::string memo_key(const FieldSpec& spec);

/// "tissue.sigma_l (sigma.npy)"
std::string describe(const FieldSpec& spec);

}  // namespace adhex::formats
