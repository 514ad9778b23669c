// The ops with which a fit draws its samples, and a prediction runs them.
#pragma once

#include "fit/samples.hpp"

namespace adhex::fit {

/// The register with a sample's value of a parameter, while it stands in for the job's own.
inline std::string varied_name(const std::string& parameter) { return "varied." + parameter; }

/// Writes each varied_name(), as varied() gives it.
struct Vary {
  std::vector<Change> changes;
  Factors skew{};
  std::optional<int> number;
  ADHEX_FIELDS(changes, skew, number)
};

/// Turns each fibre about one axis, by a register's value times that axis, as in a Change.
struct Twist {
  Unknown fibre;
  std::string by;
  Point axis{};
  ADHEX_FIELDS(fibre, by, axis)
};

/// Writes the turns from the fibres in the registers `from` to the targets.
struct TakeTurns {
  Unknown fibre;
  std::vector<std::string> from;
  std::vector<std::string> into;
  ADHEX_FIELDS(fibre, from, into)
};

/// The registers with what so many samples have given for an output.
std::vector<std::string> moment_names(const std::string& output, int samples);

/// Replaces the moment_names() of so many samples by those with the output in hand too.
struct AddMoments {
  std::string output;
  int samples = 0;
  double end = 0;  ///< ms. It stands for a time that the run did not reach.
  ADHEX_FIELDS(output, samples, end)
};

inline std::string mean_name(const std::string& output) { return output + "_mean"; }

/// Replaces them by the output's mean_name(), low_name() and high_name(). The last two are the ends
/// of a 90% interval for one more sample, widened to hold the output in hand. What rests on a time
/// beyond the run's end is NaN.
struct TakeInterval {
  AddMoments of;
  bool of_times = false;  ///< If so, none is below 0.
  ADHEX_FIELDS(of, of_times)
};

using SampleOp = std::variant<Vary, Twist, TakeTurns, AddMoments, TakeInterval>;

void apply(const SampleOp& op, const Cells& cells, Registers& registers);

}  // namespace adhex::fit
