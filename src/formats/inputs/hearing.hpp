// Sets what an input's file says beside its numbers against the keys by which the job describes it.
#pragma once

#include <set>

#include "formats/arrays/options.hpp"
#include "formats/arrays/statements.hpp"
#include "formats/job_file.hpp"

namespace adhex::formats {

/// A key counts as used once it has been taken, and close() refuses all others.
class Hearing {
 public:
  Hearing(const Array& array, const FieldSpec& spec);

  void hear(const std::string& line);
  void add_unknown(const std::string& text);
  /// Of the lines that mean something only for other inputs, those that might for this one too.
  void add_unknown_if(const std::function<bool(const Statement&)>& is_unclear);
  /// Times that have no unit may count a camera's frames.
  void doubt_frames();
  /// What its numbers show is weighed as a line that is not understood.
  void add_finding(const std::string& finding) { unknown_.insert(unknown_.begin(), finding); }

  /// The unit of `wanted`'s quantity. Empty if nothing gives one. `own` is the values' own.
  std::string unit(const char* key, const std::string& wanted, const std::string& own);

  /// From a line such as "units: mS/cm". Any other mention of a unit may be about another array, so
  /// it is refused if it would change the values.
  std::string unit_of_field(const std::string& wanted) const;

  /// An axis of times holds against a stated rate, which may be from before it was resampled.
  /// `stride` is the step of one that may count samples instead. Returns whether a rate was given.
  bool rate(std::optional<double> interval, bool has_clock, double stride,
            const char* interval_key);

  /// Whether x and y are to be negated. Only the job knows whether the grid lies in LPS too.
  bool is_turned();

  /// With the job's gain and offset.
  std::function<double(double)> scale();

  /// Empty if the job does not give it.
  std::string take(const char* key);
  /// The job must give that key if anything is not understood.
  void need(const char* key, const std::string& by_default);
  void waive(const char* key) { missing_.erase(key); }

  void close();
  void refuse_unknown();

  /// What is not understood may bear on any key, so the line proposes no value.
  [[noreturn]] void refuse(const std::string& finding);

 private:
  static constexpr std::size_t most_quoted = 8;

  /// Python puts such a name in angle brackets. Any other lacks the extension that every file has.
  bool is_in_memory() const;
  std::string source() const { return without_declaration(*spec_.array()); }
  double number(const char* key, double otherwise);

  const Array& array_;
  const FieldSpec& spec_;
  std::map<std::string, Statement> said_;   ///< By line, what is understood.
  std::map<std::string, Statement> hints_;  ///< Of its file's name, and of its own.
  Words unknown_;                           ///< The first things that are not understood.
  Options missing_;                         ///< The keys that the job lacks, with their defaults.
  std::set<std::string> taken_;
};

}  // namespace adhex::formats
