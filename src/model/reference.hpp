// The single-rank reference: one block, plain loops, wrapped indices, and no ghosts or exchange.
//
// It shares with the kernel only the arithmetic of one element and of one cell, so its forward
// values are bit-identical. Its reverse pass, checkpoints and loss are its own. It leaves out
// the same cells as the engine, by the same rule.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "grid/cells.hpp"
#include "model/problem.hpp"

namespace adhex::model {

/// As BeatOutcome, which lies in a later layer.
struct ReferenceBeat {
  double misfit = 0;
  double offset = 0;
  double rms = 0;
  std::optional<double> held_out_rms;
  std::uint64_t unactivated = 0;
  std::uint64_t late = 0;
  std::optional<double> trace_rms;
  std::optional<double> held_out_trace_rms;
  double gain = 1;
  double unreached = 0;
  double computed_share = 1;
  bool ran_densely = false;
  std::optional<double> signal_rms;
  std::optional<double> held_out_signal_rms;
  double signal_gain = 1;
  double signal_offset = 0;
  Filter signal_filter;
  std::optional<double> chest_gain;
  std::optional<std::uint64_t> unrepolarised;  ///< Set if the beat has a Repolarisation.
  std::optional<double> repolarisation_rms;
  std::optional<double> held_out_repolarisation_rms;
  double unreached_repolarisation = 0;
};

struct ReferenceResult {
  double loss = 0;
  std::vector<ReferenceBeat> beats;
  Fields outputs;          ///< Under readout_names() and gradient_name().
  Values source_gradient;  ///< By the numbers of all sources.
};

/// The piece of each input, for a problem that has one block.
using ReferenceInputs = std::map<std::string, Bytes>;

enum class ReferencePass : std::uint8_t { forward, gradient };

ReferenceResult run_reference(const Problem& problem, const ReferenceInputs& inputs,
                              ReferencePass pass);

}  // namespace adhex::model
