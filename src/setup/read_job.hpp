// A job file, with all that it takes from the fit that `fit.continue_from` names.
#pragma once

#include "formats/job_file.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// Both throw a bad-input Failure that names the key and the cause.
JobFile read_job_file(const std::filesystem::path& path, Purpose purpose = Purpose::run);
JobFile parse_job(std::string_view text, Syntax syntax, Arrays arrays,
                  Purpose purpose = Purpose::run);

}  // namespace adhex::setup
