// Why a search has ended. Code asks for the kind, and only the user reads the sentence.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/fields.hpp"

namespace adhex::fit {

struct Reason {
  enum class Kind : std::uint8_t {
    none,  ///< It has not ended.
    minimum,
    request,
    limit,
    no_step_lowers,
    steps_lose_fronts,
    no_gradient,
    not_finite,
  };
  Kind kind = Kind::none;
  int iterations = 0;  ///< The limit, if that is the reason.
  ADHEX_FIELDS(kind, iterations)

  std::string sentence() const;
  /// Releases up to 0.5.0 stored the sentence. This is the reason with which `text` begins, or
  /// none.
  static Reason from_stored_text(std::string_view text);
};

}  // namespace adhex::fit
