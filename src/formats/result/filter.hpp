// A recorder's filter, in the form that a beat's `signal_filter` takes.
#pragma once

#include <nlohmann/json.hpp>

#include "model/observables/filter.hpp"

namespace adhex::formats {

inline nlohmann::ordered_json filter_json(const model::Filter& filter,
                                          const model::OpenFilter& open = {}) {
  nlohmann::ordered_json keys;
  if (open.low_pass) keys["low_pass"] = "fit";
  if (filter.low_pass > 0) keys["low_pass"] = filter.low_pass;
  if (filter.high_pass > 0) keys["high_pass"] = filter.high_pass;
  if (keys.empty()) return "none";
  if (!open.order) keys["order"] = filter.order;
  if (!open.causality) keys["causal"] = filter.is_causal;
  return keys;
}

}  // namespace adhex::formats
