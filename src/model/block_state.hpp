// A block's state, its tangent and its adjoint, as all but the stepper reach them. Only the stepper
// and this class know where the values lie.
//
// The adjoint may be scaled by a factor for each cell, if a ghost's factor equals its owner's.
#pragma once

#include <array>

#include "halo/exchange.hpp"
#include "model/equation.hpp"
#include "model/guarded.hpp"

namespace adhex::model {

enum class Vector : std::uint8_t { state, tangent, adjoint };

class BlockState {
 public:
  /// `equation` and `cells` must outlive it. `layout` holds for every field.
  BlockState(const EquationInfo& equation, const Cells& cells, halo::Layout layout);

  /// For the routes along which it is to be moved.
  const halo::Layout& layout() const { return layout_; }
  int fields(Vector vector) const;

  /// Appends the vector's fields to what an exchange packs, unpacks and adds. They hold until the
  /// vector is next stepped or started.
  void append_to(halo::Payload& payload, Vector vector);

  /// Each goes along the route field by field, and returns the hash of what it met.
  std::uint64_t hash(Vector vector, const halo::Route& route, const halo::Selection& tiles);
  std::uint64_t pack(Vector vector, const halo::Route& route, const halo::Selection& tiles,
                     std::span<double> values);
  std::uint64_t unpack(Vector vector, const halo::Route& route, const halo::Selection& tiles,
                       std::span<const double> values);

  /// One field, along all of a route.
  void read(Vector vector, int number, const halo::Route& route, std::span<double> values);
  void write(Vector vector, int number, const halo::Route& route, std::span<const double> values);

  /// For an equation whose tiles sleep: gives one state to the simulated cells of a box in a tile.
  void fill(const Box& box, std::span<const double> state);

  /// One simulated, padded cell. They are slow, and serve tests.
  double get(Vector vector, int field, Index cell) const;
  void set(Vector vector, int field, Index cell, double value);

  /// For the stepper, whenever a vector has been started or has moved: the array of each field, and
  /// then any others in which it keeps the vector. All have this `length`.
  void place(Vector vector, std::span<double* const> arrays, std::size_t length);

  /// The running parity of all those arrays. The stepper sets it when it starts the vector, and
  /// adds its own changes.
  Parity& parity(Vector vector) { return vectors_[static_cast<int>(vector)].parity; }
  Guarded guarded(Vector vector) const;

  /// Whether a wide adjoint's second fields stay 0. They are then neither exchanged nor added to.
  void set_plain_adjoint(bool plain) { plain_adjoint_ = plain; }
  bool has_plain_adjoint() const { return plain_adjoint_; }

 private:
  int exchanged_fields(Vector vector) const {
    return fields(plain_adjoint_ ? Vector::state : vector);
  }

  struct Arrays {
    std::vector<double*> starts;
    std::size_t length = 0;
    Parity parity = 0;
  };

  double* values(Vector vector, int field) const;
  halo::Field field(Vector vector, int number);

  const EquationInfo& equation_;
  const Cells& cells_;
  halo::Layout layout_;
  std::array<Arrays, 3> vectors_;
  bool plain_adjoint_ = false;
};

}  // namespace adhex::model
