#include "base/planted.hpp"

namespace adhex {
namespace {
std::string_view current_bug;
int current_place = 0;
}  // namespace

bool planted(std::string_view bug) { return current_bug == bug; }

int planted_place() { return current_place; }

PlantBug::PlantBug(std::string_view bug, int place) {
  current_bug = bug;
  current_place = place;
}

PlantBug::~PlantBug() { current_bug = {}; }

}  // namespace adhex
