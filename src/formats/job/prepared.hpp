// A job that setup/prepare.hpp has settled, with what its record must know of how that was done.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "formats/job_file.hpp"
#include "protocol/job.hpp"

namespace adhex::formats {

struct Prepared {
  Job job;
  double stable_step = 0;          ///< The largest stable dt; for a fit, at its upper bounds.
  std::vector<std::string> notes;  ///< What the user should know: moved electrodes, doubtful units.
  std::vector<std::string> arrays;  ///< The names of those that it was made from.
  std::vector<std::string> turned;  ///< Of those, the ones that plain arrays may be indexed as.
  std::map<std::string, std::string> hashes;  ///< Of those, once record() has seen them.
  /// What it takes from the fit that it continues: sources, and the fields that it does not fit.
  /// Sources that a fit holds in their places count as taken.
  std::set<SourcePlace> continued_sources;
  std::vector<std::string> continued_fields;
  bool follows_turned = false;      ///< Whether a plain array is indexed as one of `turned` is.
  std::optional<Hash> given_leads;  ///< See control::hash_of_lead_fields().
};

}  // namespace adhex::formats
