#include "model/cancellation.hpp"

#include <cmath>

namespace adhex::model {

bool may_have_plain_adjoint(const Problem& problem) { return problem.model == "acoustic"; }

bool plain_adjoint_suffices(const Problem& problem, double terms, double gradient) {
  constexpr double promised = 1e-12;
  constexpr double error_of_a_step = 6 * 0x1p-53;  // With a margin: see journal/plain-adjoint.md.
  if (2 * terms < gradient) return false;          // The samples have missed the largest terms.
  return error_of_a_step * std::sqrt(problem.steps) * terms <= promised * gradient;
}

bool plain_adjoint_may_suffice(const Problem& problem) {
  constexpr double usual_terms = 16;
  return plain_adjoint_suffices(problem, usual_terms, 1);
}

}  // namespace adhex::model
