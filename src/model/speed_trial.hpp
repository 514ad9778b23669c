// A fixed piece of the kernel's work, by whose time machines are compared.
#pragma once

namespace adhex::model {

/// Takes about 20 ms, and about a megabyte. Returns false if memory ran out or a check failed.
bool run_speed_trial();

}  // namespace adhex::model
