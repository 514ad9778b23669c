// Deliberate bugs, which tests switch on to show that their checks can fail. Nothing outside the
// tests can reach the switch. They are off because they break promises, and have no gain to
// measure. See journal/simulator.md.
#pragma once

#include <span>
#include <string_view>

namespace adhex {

/// Whether the bug of this name is switched on.
bool planted(std::string_view bug);

/// Where the bug is to strike, for bugs that can strike in several places.
int planted_place();

/// If this bug is on, flips a bit of the largest of `values`, as a faulty memory would. It lets
/// planted_place() chances pass, and then strikes once. Values that are all 0 are no chance.
void plant_flip(std::string_view bug, std::span<double> values);
/// The same for a bit of the byte at `place`, which is a chance whatever its value.
void plant_flip_at(std::string_view bug, const void* place);

/// Switches one bug on while it lives. `bug` must outlive it.
class PlantBug {
 public:
  explicit PlantBug(std::string_view bug, int place = 0);
  ~PlantBug();
  PlantBug(const PlantBug&) = delete;
  PlantBug& operator=(const PlantBug&) = delete;
};

}  // namespace adhex
