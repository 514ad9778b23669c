// Codes the messages that go one way along one link, with a predictor for each part. So a tile
// keeps its past while others wake and freeze. Both ends must restart at the same message.
//
// A message is coded part by part, and its values are never together in memory.
#pragma once

#include <span>
#include <vector>

#include "halo/lattice_predictor.hpp"
#include "halo/message.hpp"
#include "halo/predictor.hpp"

namespace adhex::halo {

class Stream {
 public:
  class Encoder;
  class Decoder;

  /// Call it before a message whose values don't follow from the last one's.
  void restart() {
    if (!parts_.empty()) *this = {};
  }
  /// Of a receiver's end.
  Stream copy() const;

  /// A Decoder's work on a whole message.
  void decode(Message& message, std::span<const Part> parts);

  /// The memory that a copy takes.
  std::size_t bytes() const;

 private:
  /// At most one of the three has a past.
  struct Followed {
    std::uint32_t number;
    LatticePredictor on_lattice;
    Predictor predictor;
    std::optional<double> resting;  ///< The last values, if they were all one.
  };

  void follow(std::span<const Part> parts);
  /// The next that has a past, or else the last.
  const Followed& after(std::size_t part) const;
  void rest_at(Followed& part, double value);
  void turn_to_lattice(Followed& part);
  void leave_lattice(Followed& part);

  std::vector<Followed> parts_;  ///< The last message's.
  PastPool pool_;
};

/// Codes the stream's next message, which has these parts, none of them empty. If its values have
/// been `rounded`, each part that lies on a lattice is coded in its steps. A thread has one at a
/// time.
class Stream::Encoder {
 public:
  Encoder(Stream& stream, std::span<const Part> parts, bool rounded);

  /// For each part in turn: write its values to room(), and then put() them.
  double* room() { return room_ = stream_.pool_.take(stream_.parts_[next_].on_lattice.groups()); }
  void put();
  Bytes finish();

 private:
  bool put_uniform(Followed& part, std::span<const double> values);

  Stream& stream_;
  std::size_t groups_;
  std::size_t next_ = 0;
  double* room_ = nullptr;
  MissWriter out_;
  std::optional<Packer> unrounded_;
  bool rounded_;
};

/// Throws Unsound unless the code holds just these parts. `code` must outlive it.
class Stream::Decoder {
 public:
  Decoder(Stream& stream, std::span<const Part> parts, const Bytes& code);

  /// Each part's values in turn. They last until the next call.
  const double* get();
  void finish() const;

 private:
  Stream& stream_;
  std::size_t next_ = 0;
  Bytes unrounded_code_;
  std::optional<Unpacker> unrounded_;
  MissReader in_;
  alignas(64) std::array<double, Route::part_values> values_;
};

}  // namespace adhex::halo
