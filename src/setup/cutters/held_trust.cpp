#include "setup/cutters/held_trust.hpp"

#include <algorithm>

#include "fit/given_tissue.hpp"
#include "setup/cutters/walls.hpp"

namespace adhex::setup {

HeldTrustCutter::HeldTrustCutter(const JobFile& file, ArrayShelf& shelf, const Grid& grid)
    : wall_reach_(file.wall_reach) {
  for (const FieldSpec& spec : file.fit.held_trust) fields_.emplace_back(spec, shelf, grid);
}

void HeldTrustCutter::cut(const Block& block) const {
  if (fields_.empty()) return;
  const Cells& cells = block.cells;
  Values least(cells.padded_count(), 1.0);
  for (const Field& field : fields_) {
    Values trust = field.read(cells, cells.padded());
    borrow_at_walls(field, cells, cells.padded(), wall_reach_, trust);
    for (std::size_t i = 0; i < least.size(); ++i)
      least[i] = trust[i] > 0 ? std::min(least[i], trust[i]) : 0;
  }
  block.emit(fit::held_trust_name, Bytes::adopt(cells.unpad(least)));
}

}  // namespace adhex::setup
