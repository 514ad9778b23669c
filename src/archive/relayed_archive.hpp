// An archive as the leader sees it: each operation is an errand.
#pragma once

#include "archive/couriers.hpp"

namespace adhex::archive {

/// `couriers` must outlive it.
std::unique_ptr<Archive> open_through(Couriers& couriers, Place place);

}  // namespace adhex::archive
