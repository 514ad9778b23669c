// A readout is the array that a beat yields and that its loss reads: an activation time for each
// cell, or a trace for each receiver. All that depends on which it is stands here.
//
//   samples --values--> readout --BeatLoss--> sums
//   seeds <--seeds-- pull <--BeatLoss::pull--
#pragma once

#include <functional>
#include <span>
#include <string>
#include <vector>

#include "base/hash.hpp"
#include "model/equation.hpp"

namespace adhex::model {

/// Cells that never crossed the threshold, and those that did in the last 5% of the steps.
struct Stragglers {
  std::size_t never = 0;
  std::size_t late = 0;
};

/// One block's part of one beat's readout.
class Readout {
 public:
  virtual ~Readout() = default;
  virtual Values values(std::span<const Sample> samples) const = 0;
  virtual Values tangent(std::span<const Sample> samples,
                         std::span<const Sample> tangents) const = 0;
  /// The transpose of tangent(): one seed for each sample, from d loss / d values.
  virtual std::vector<Sample> seeds(std::span<const Sample> samples, const Values& pull) const = 0;
  virtual Stragglers stragglers(std::span<const Sample> samples) const = 0;
};

/// `problem` and `cells` must outlive the result.
std::unique_ptr<Readout> make_readout(const Problem& problem, int beat, const Cells& cells);

/// activation_name() or traces_name().
std::string readout_name(const Problem& problem, int beat);

/// The most values, and so samples, that the block has of any beat's readout.
std::uint64_t readout_size(const Problem& problem, const BlockInfo& block);

/// The beat whose receivers are the rows of this input or output, or null if it lies on the grid.
/// Such an array has a column for each step, and a block's piece holds the rows of receivers_in().
const Beat* traced_beat(const Problem& problem, std::string_view array);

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
