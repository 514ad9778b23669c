// A beat's readout is all that it yields and that its loss reads: the values of each of its
// observables. See observables/observable.hpp.
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.hpp"
#include "model/observables/observable.hpp"

namespace adhex::model {

/// One block's part of one beat's readout. A change of it, or a pull on it, is one vector with the
/// values of each kind in turn.
class Readout {
 public:
  /// `problem` and `cells` must outlive it.
  Readout(const Problem& problem, int beat, const Cells& cells);

  /// Of a kind that the beat yields.
  const Sampler& sampler(Output kind) const { return *samplers_[kind]; }
  std::size_t size() const { return size_; }
  /// Where a kind's values begin in that vector.
  std::size_t start(Output kind) const { return starts_[kind]; }

  Values tangent(std::span<const Sample> samples, std::span<const Sample> tangents) const;
  /// The transpose of tangent(): one seed for each sample, from d loss / d readout.
  std::vector<Sample> seeds(std::span<const Sample> samples, const Values& pull) const;

 private:
  ByOutput<std::unique_ptr<Sampler>> samplers_;
  ByOutput<std::size_t> starts_;
  std::size_t size_ = 0;
};

/// The names of the beat's outputs.
std::vector<std::string> readout_names(const Problem& problem, int beat);

/// The inputs with the beat's initial states whose gradient is wanted.
std::vector<std::string> differentiated_states(const Problem& problem, int beat);

/// The output of which this array has the samples' mean or an end of their interval, or else
/// itself.
std::string_view sampled_output(std::string_view array);

/// A sampled output of a beat, or the recording or the cotangent that goes with it.
struct BeatArray {
  const Observable* of;
  const Beat* beat;
};
std::optional<BeatArray> beat_array(const Problem& problem, std::string_view array);

/// Nothing if this input or output lies on the grid. A block's piece of a table holds the rows of
/// Observable::rows_in().
std::optional<Table> table_of(const Problem& problem, std::string_view array);

/// The numbers of the receivers whose elements' lowest corners lie in `owned`, in order.
std::vector<int> receivers_in(const Beat& beat, const Box& owned);

/// The whole array's shape.
std::vector<int> array_shape(const Problem& problem, std::string_view array);

/// Calls visit(first, count) for the runs of a block's piece, by their place in the whole array in
/// C order.
void for_each_run(const Problem& problem, std::string_view array, const Cells& cells,
                  const std::function<void(std::uint64_t, int)>& visit);

std::size_t piece_size(const Problem& problem, std::string_view array, const Cells& cells);

/// A block's piece's part of a result's digest.
Digest digest_of(const Problem& problem, std::string_view array, const Cells& cells,
                 const Values& piece);

/// The unwrapped corners of an element, with their shares in the value at a place inside it.
std::array<std::pair<Index, double>, 8> shares_of(const Grid& grid, Index element, Point fraction);

}  // namespace adhex::model
