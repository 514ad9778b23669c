// Whether two releases were given the same job. They may prepare one file differently, so checksums
// can't tell. What counts is what the keys say and what the arrays hold: not the job's name, its
// resources, or how its files are named and described. A plug-in counts by its name, as a built-in
// model does, since each release needs another build of it.
#pragma once

#include <nlohmann/json_fwd.hpp>

#include "protocol/job.hpp"

namespace adhex::control {

enum class Likeness : std::uint8_t {
  different,
  /// They have the same arrays, and nothing shows whether the user or the release has changed the
  /// rest.
  unsure,
  same,
};

Likeness compare_sources(const Job& earlier, const Job& later);

/// Of those inputs' pieces. A job records what this would be without setup::LeadConstants.
Hash hash_of_lead_fields(const Job& job);

/// Puts its hash in place of each long list of numbers or names.
void abridge(nlohmann::json& keys);

}  // namespace adhex::control
