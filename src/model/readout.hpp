// A beat's readout is what it yields and what its loss reads: an activation time for each cell, a
// trace for each receiver, or both.
//
//   samples --values--> readout --loss.hpp--> sums
//   seeds <--seeds-- pull <--loss.hpp--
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

/// One block's part of one beat's readout. A change of it, or a pull on it, is one vector: the
/// owned cells' times if the beat yields them, and then the rows of the block's receivers.
class Readout {
 public:
  /// `problem` and `cells` must outlive it.
  Readout(const Problem& problem, int beat, const Cells& cells);

  /// Under readout_names(). A time is NaN where a cell never crossed the threshold.
  Fields values(std::span<const Sample> samples) const;
  Values tangent(std::span<const Sample> samples, std::span<const Sample> tangents) const;
  /// The transpose of tangent(): one seed for each sample, from d loss / d readout.
  std::vector<Sample> seeds(std::span<const Sample> samples, const Values& pull) const;
  Stragglers stragglers(std::span<const Sample> samples) const;

 private:
  bool is_crossing(const Sample& sample) const { return sample.cell < first_receiver_; }
  std::size_t place_of(const Sample& sample) const;
  double value_of(const Sample& sample) const;
  Sample slopes_of(const Sample& sample) const;

  const Problem& problem_;
  int beat_;
  const Cells& cells_;
  std::uint32_t first_receiver_;
  std::size_t time_count_;
  std::size_t size_;
  const double* threshold_ = nullptr;  ///< In the problem, where a flipped bit is found.
};

/// activation_name(), traces_name() or both.
std::vector<std::string> readout_names(const Problem& problem, int beat);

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
