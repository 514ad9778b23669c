// A cluster's status as Prometheus reads it.
#pragma once

#include <string>

#include "protocol/job_status.hpp"

namespace adhex::app {

std::string metrics_text(const ClusterStatus& cluster);

}  // namespace adhex::app
