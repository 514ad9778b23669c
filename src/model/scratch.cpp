#include "model/scratch.hpp"

#include <array>

#include "base/pages.hpp"

namespace adhex::model {

double* scratch(Scratch use, std::size_t count) {
  thread_local std::array<Pages, static_cast<int>(Scratch::count)> held;
  Pages& pages = held[static_cast<int>(use)];
  if (pages.size() < count) pages = Pages::for_overwrite(count + count / 2);  // A band grows.
  return pages.data();
}

}  // namespace adhex::model
