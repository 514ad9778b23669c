// The single-rank reference, dressed as a cluster's result so that one writer serves both.
#pragma once

#include "formats/job_file.hpp"
#include "formats/result_folder.hpp"

namespace adhex::app {

formats::Result reference_result(const formats::JobFile& file);

}  // namespace adhex::app
