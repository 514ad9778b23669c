// What tells one first guess from another, however its array lies in memory or in a file.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "formats/job_file.hpp"

namespace adhex::formats {

/// Of a guess that is one number, or one fibre.
std::string mark_of_numbers(Values numbers);

/// An array that states neither place nor unit lies wherever the other does.
bool marks_match(const std::string& one, const std::string& other);

/// One of a job's arrays, with any named axes as x, y and z.
class GuessArray {
 public:
  /// `key` is the job's key that takes it, such as "fibres".
  GuessArray(const Arrays& arrays, const std::string& name, const std::string& key,
             const GridSpec& grid);

  /// Of its shape and its values as doubles.
  Hash values() const;

  /// The same as text, and then a hash of its place and unit, if it states any. A uniform array has
  /// the mark of its numbers.
  std::string mark() const;

  /// Whether it is the array whose memory had this hash_in_memory(). That says nothing of the order
  /// of the axes, so there is no answer if this one may be its transpose.
  std::optional<bool> matches_memory(const std::string& hash) const;

 private:
  ArrayPtr given_;
  int components_;
  Array field_;
};

/// `inputs.guesses`: the mark of each of a fit's fields that is in memory.
std::map<std::string, std::string> marks_of_guesses(const JobFile& file);

}  // namespace adhex::formats
