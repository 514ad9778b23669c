#include "model/kernel/seams.hpp"

#include "model/kernel/conductivities.hpp"

namespace adhex::model {

Seams::Seams(const Rows& rows, const Selection& awake, const Arrays& arrays,
             std::span<const int> cuts, int stages, bool reverse)
    : rows_(rows), awake_(awake), arrays_(arrays), cuts_(cuts), stages_(stages) {
  if (cuts.empty()) return;
  const int records = reverse ? record_lines(arrays.form) : 0;
  const auto packed = [&](int cut) { return packed_before(cut, cuts[cut] + stages); };
  const auto above = [&](int cut) {
    const int x = cuts[cut] + stages;
    return reverse && x < rows.planes() ? rows.start(x + 1) - rows.start(x) : 0;
  };
  std::size_t size = 0;
  for (int cut = 0; cut < std::ssize(cuts); ++cut)
    size += (1 + records) * packed(cut) + arrays.sum_fields() * above(cut);
  double* next = scratch_.borrow(size);
  for (int cut = 0; cut < std::ssize(cuts); ++cut) {
    double* const waiting = next + (1 + records) * packed(cut);
    rooms_.push_back({next, next + packed(cut), {waiting, above(cut)}});
    next = std::fill_n(waiting, arrays.sum_fields() * above(cut), 0);
  }
}

std::uint64_t Seams::bytes_of_one(const Problem& problem, const BlockInfo& block) {
  const int stages = std::min(problem.round_steps, taped_stride);
  const Box padded = problem.grid.pad(problem.partition().box(block.id), problem.round_steps);
  const int planes = padded.extent(kernel_axes(problem.grid)[0]);
  if (planes < 2 * thinnest_slab(stages)) return 0;
  const Form form = Conductivities::widest_form(problem);
  const int fields =
      2 * stages * (1 + record_lines(form)) + Conductivities::sum_fields(problem, form);
  return block.stored / planes * fields * sizeof(double);
}

double* Seams::element_sums(const Piece& piece, int x) const {
  for (const std::optional<int> cut : {piece.lower_cut, piece.upper_cut}) {
    if (cut && std::abs(x - cuts_[*cut]) < stages_)
      return rooms_[*cut].element_sums + record_lines(arrays_.form) * packed_before(*cut, x);
  }
  return nullptr;
}

PlaneSums Seams::cell_sums(const Piece& piece, int x) const {
  const bool waits = piece.lower_cut && x == cuts_[*piece.lower_cut] + stages_;
  return waits ? rooms_[*piece.lower_cut].waiting : own_sums(x);
}

Parity Seams::add_waiting_sums(int cut) const {
  const PlaneSums waiting = rooms_[cut].waiting;
  const int x = cuts_[cut] + stages_;
  Parity changes = 0;
  for (int field = 0; waiting.stride > 0 && field < arrays_.sum_fields(); ++field) {
    const double* const parts = waiting.first + field * waiting.stride;
    double* const sums = own_sums(x).first + field * arrays_.stride;
    for (const Line& line : awake_.list(x).all()) {
      for (std::size_t at = line.at.here; at < line.at.here + line_width; ++at) {
        changes ^= std::bit_cast<Parity>(parts[at]);
        replace(sums[at], sums[at] + parts[at], changes);
      }
    }
  }
  return changes;
}

}  // namespace adhex::model
