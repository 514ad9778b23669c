// A doubt is a sign that a job would most likely give a wrong answer. It refuses the job as bad
// input, before or after the run, unless the user has weighed it and accepts it by name.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace adhex {

/// Names of doubts, or "all".
using Accepted = std::vector<std::string>;

struct Doubt {
  std::string_view name;  ///< One of doubt_names().
  std::string finding;    ///< What is wrong, with its figure. No full stop.
  std::string cure;       ///< What to change, starting with a capital. No full stop.
};

/// Every name that `accept` takes. docs/doubts.md describes each.
const std::vector<std::string>& doubt_names();

bool accepts(const Accepted& accepted, std::string_view name);

/// Throws a bad-input Failure with the finding, the cure and the name, unless the name is accepted.
/// Then it returns a note of the finding for the result.
std::string raise_doubt(const Accepted& accepted, const Doubt& doubt);

}  // namespace adhex
