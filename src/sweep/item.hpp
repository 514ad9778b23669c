// What a saved item is. Its name is the form in which it is stored, and only Item::named() takes
// one apart. No parameter can have a name that would be mistaken: see model/registry.cpp.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace adhex::sweep {

struct Item {
  enum class Kind : std::uint8_t {
    // Of a beat's passes: see saves.hpp.
    state,
    chunk,
    samples,
    adjoint,
    // Registers.
    times,
    traces,
    signals,
    repolarisation,
    final_state,
    frame,  ///< It is an output like these, but never rests in a register.
    pull,   ///< d loss / d readout. Only `verify` needs it after its beat.
    gradient,
    remainder,  ///< What rounding to doubles took from a gradient. Beats that cancel need it.
    coarse,     ///< One of a fit's coarse grid.
    other,
  };
  /// For how long one copy of it serves. What depends on an item grows from each to the next.
  enum class Lifetime : std::uint8_t {
    checkpoint,  ///< For a pass, which can compute it again from an earlier one.
    pass,
    beat,        ///< It is a sum over the finished beats, so the next one changes it.
    evaluation,  ///< It is a finished beat's output.
    kept,        ///< Until the driver keeps it no longer. No beat may leave such a register behind.
  };
  Kind kind = Kind::other;
  int number = 0;  ///< A state's round, the tick at which a chunk ends, or a readout's beat.
  std::string of;  ///< A gradient's parameter, a remainder's sum, or a register's own name.

  static Item named(std::string_view name);
  std::string name() const;
  Lifetime lifetime() const;
  bool is_of_sweep() const { return lifetime() <= Lifetime::pass; }
  bool operator==(const Item&) const = default;
};

inline const std::string samples_item = "samples";
inline const std::string adjoint_item = "adjoint";
inline std::string state_item(int round) { return Item{Item::Kind::state, round}.name(); }
inline std::string chunk_item(int end) { return Item{Item::Kind::chunk, end}.name(); }
inline std::string remainder_name(const std::string& sum) {
  return Item{Item::Kind::remainder, 0, sum}.name();
}

}  // namespace adhex::sweep
