// The sites of beats that have only recorded signals: where a fit starts them, and where it keeps
// them. They are found as the job is prepared, so a job has them as it has given ones.
#pragma once

#include <list>

#include "setup/cutters/beats.hpp"
#include "setup/sites/coarse_heart.hpp"

namespace adhex::setup {

class SignalSites {
 public:
  /// `job` has its blocks, its signals, and the bounds of its unknowns. All must outlive this.
  SignalSites(JobFile& file, ArrayShelf& shelf, const Job& job, const LeadCutter& leads,
              int threads)
      : file_(file), shelf_(shelf), job_(job), leads_(leads), threads_(threads) {}

  /// Gives the beat the sites that it wants found, and then its clock.
  void place(std::size_t number, BeatCutter& cutter, const ForEachBlock& blocks, Notes& notes);

  /// The factor on the job's conductivities with which the found sites explain their signals.
  std::optional<double> scale() const;

  /// Once the fit has its sources: adds their regions and their rivals.
  void settle(Job& job) const;

 private:
  /// A beat that `has_sites` from an earlier fit gets only their rivals.
  void find(std::size_t number, const CoarseHeart& heart, const model::Waves& recording,
            bool has_sites, Notes& notes);

  JobFile& file_;
  ArrayShelf& shelf_;
  const Job& job_;
  const LeadCutter& leads_;
  int threads_;
  // These two are by beat.
  std::map<std::size_t, fit::SiteRegion> regions_;
  std::map<std::size_t, std::vector<std::vector<TimedPoint>>> rivals_;
  Values speeds_;
};

}  // namespace adhex::setup
