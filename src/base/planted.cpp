#include "base/planted.hpp"

#include <atomic>
#include <bit>
#include <cmath>
#include <cstdint>

namespace adhex {
namespace {
std::string_view current_bug;
int current_place = 0;
std::atomic<int> chances_to_flip = 0;
}  // namespace

bool planted(std::string_view bug) { return current_bug == bug; }

int planted_place() { return current_place; }

void plant_flip(std::string_view bug, std::span<double> values) {
  if (!planted(bug)) return;
  double none = 0;
  double* largest = &none;
  for (double& value : values) {
    if (std::abs(value) > std::abs(*largest)) largest = &value;
  }
  if (largest == &none || chances_to_flip++ != current_place) return;
  *largest = std::bit_cast<double>(std::bit_cast<std::uint64_t>(*largest) ^ 1ULL << 51);
}

void plant_flip_at(std::string_view bug, const void* place) {
  if (planted(bug) && chances_to_flip++ == current_place)
    *static_cast<std::byte*>(const_cast<void*>(place)) ^= std::byte{1};
}

PlantBug::PlantBug(std::string_view bug, int place) {
  current_bug = bug;
  current_place = place;
  chances_to_flip = 0;
}

PlantBug::~PlantBug() { current_bug = {}; }

}  // namespace adhex
