// What the tuning of velocities must know of a job's fields, before they are cut.
#pragma once

#include <optional>

#include "model/sign.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class TissueValues {
 public:
  /// `problem` has its grid and its partition. It, `file` and `shelf` outlive this.
  TissueValues(const JobFile& file, ArrayShelf& shelf, const model::Problem& problem, int threads);

  /// Over every simulated cell. Values that `sign` forbids are refused when the field is cut.
  Spread extremes(const FieldSpec& spec, model::Sign sign) const;

  /// The shape of the box about the tissue.
  Index extent() const;

  // These read some hundred cells.
  /// 1 if it has no usable value.
  double typical(const FieldSpec& spec) const;
  /// Of length 1.
  std::vector<Point> fibres(const FieldSpec& spec) const;
  /// Each cell's whole state, as a beat with these `initial` fields starts.
  std::vector<Values> states(const std::map<std::string, FieldSpec>& initial) const;

 private:
  void find_cells(int rows);

  ArrayShelf& shelf_;
  const model::Problem& problem_;
  double wall_reach_;
  int threads_;
  std::optional<Field> mask_;
  std::vector<Box> cells_;
};

}  // namespace adhex::setup
