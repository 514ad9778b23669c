#include "fit/reason.hpp"

#include <fmt/format.h>

#include <charconv>

namespace adhex::fit {

std::string Reason::sentence() const {
  switch (kind) {
    case Kind::none:
      break;
    case Kind::minimum:
      return "Converged: the loss has stopped falling.";
    case Kind::request:
      return "Stopped on request.";
    case Kind::limit:
      return fmt::format("Reached the limit of {} iterations.", iterations);
    case Kind::no_step_lowers:
      return "Stopped: no step lowers the loss.";
    case Kind::steps_lose_fronts:
      return "Stopped: no step lowers the loss, and longer ones lose a front. A stimulus may be "
             "too weak "
             "for "
             "the tissue that the recording asks for: make the stimuli stronger or wider.";
    case Kind::no_gradient:
      return "Stopped: the gradient is zero wherever the bounds allow a change.";
    case Kind::not_finite:
      return "Stopped: the loss is not finite.";
  }
  return {};
}

// The stored sentences are spelled out again, so that today's may be reworded.
Reason Reason::from_stored_text(std::string_view text) {
  if (const std::string_view limit = "Reached the limit of "; text.starts_with(limit)) {
    Reason reason{Kind::limit};
    std::from_chars(text.data() + limit.size(), text.data() + text.size(), reason.iterations);
    return reason;
  }
  for (const auto& [start, kind] : {std::pair("Converged", Kind::minimum),
                                    {"Stopped: the loss has stopped falling", Kind::minimum},
                                    {"Stopped on request", Kind::request},
                                    {"Stopped: no step lowers the loss.", Kind::no_step_lowers},
                                    {"Stopped: no step lowers the loss,", Kind::steps_lose_fronts},
                                    {"Stopped: the gradient is zero", Kind::no_gradient},
                                    {"Stopped: the loss is not finite", Kind::not_finite}}) {
    if (text.starts_with(start)) return {kind};
  }
  return {};
}

}  // namespace adhex::fit
