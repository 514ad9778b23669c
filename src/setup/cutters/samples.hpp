// Checks and cuts the samples that a prediction takes from its fit. See fit/samples.hpp.
#pragma once

#include <list>

#include "protocol/job.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

class SampleCutter {
 public:
  /// All must outlive it.
  SampleCutter(const JobFile& file, ArrayShelf& shelf, const Grid& grid);

  /// `own` has the job's fields, padded. Each sample's take their place in a call of `visit`, if
  /// that is given.
  void cut(const Block& block, const Fields& own,
           const std::function<void(const Fields&)>& visit) const;

 private:
  Values read(const std::string& name, bool is_factor, const Cells& cells) const;

  const JobFile& file_;
  const Grid& grid_;
  std::map<std::string, Field> arrays_;
};

/// Gives the job its samples, once it has its beats. A source that lies where the fit left one
/// moves in each sample as that one does.
void settle_samples(const JobFile& file, Job& job, Notes& notes);

}  // namespace adhex::setup
