#include "base/planted.hpp"

namespace adhex {
namespace {
std::string_view& current_bug() {
  static std::string_view bug;
  return bug;
}
}  // namespace

bool planted(std::string_view bug) { return current_bug() == bug; }

PlantBug::PlantBug(std::string_view bug) { current_bug() = bug; }

PlantBug::~PlantBug() { current_bug() = {}; }

}  // namespace adhex
