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
    gradient,
    coarse,  ///< One of a fit's coarse grid.
    other,
  };
  Kind kind = Kind::other;
  int number = 0;  ///< A state's round, the tick at which a chunk ends, or a readout's beat.
  std::string of;  ///< A gradient's parameter, or the name of a register on its own grid.

  static Item named(std::string_view name);
  std::string name() const;
  bool is_of_sweep() const { return kind <= Kind::adjoint; }
  /// Whether it is a register that an evaluation writes.
  bool is_output() const { return kind >= Kind::times && kind <= Kind::gradient; }
  bool operator==(const Item&) const = default;
};

inline const std::string samples_item = "samples";
inline const std::string adjoint_item = "adjoint";
inline std::string state_item(int round) { return Item{Item::Kind::state, round}.name(); }
inline std::string chunk_item(int end) { return Item{Item::Kind::chunk, end}.name(); }

}  // namespace adhex::sweep
