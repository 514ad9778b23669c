// Which fields of an earlier result a fit goes on from. It loses none without a word, and overrules
// none that its user has changed since.
#pragma once

#include "formats/job/section.hpp"

namespace adhex::formats {

/// Its array in the result's folder. Without one, it is bad input.
FieldSpec earlier_field(const Entry& folder, const std::string& name, const Arrays& arrays);

/// Those that the earlier fit moved and `job` does not, and for which `job` has the earlier guess.
/// It notes those that it keeps, and refuses a job that would lose any other.
Names other_fields_to_take(const Entry& folder, const Json& result, JobFile& job);

}  // namespace adhex::formats
