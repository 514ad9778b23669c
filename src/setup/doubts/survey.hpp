// What the doubts of a cardiac job need to know of its arrays, gathered as its blocks are cut.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <set>

#include "setup/cutters/beats.hpp"
#include "setup/doubts/sketch.hpp"
#include "setup/doubts/thin.hpp"

namespace adhex::setup {

/// A recorded time that counts in the loss.
struct RecordedTime {
  Index cell{};      ///< For an electrode, its element's lowest corner.
  Point position{};  ///< As the user gave it.
  double time = 0;
};

struct SiteSurvey {
  Sketch<Point, 128> cells;
  Sketch<RecordedTime, 64> times;  ///< Of a map, in those cells.
  std::set<std::size_t> islands;   ///< Empty unless the tissue has several.
};

struct BeatSurvey {
  Sketch<RecordedTime, 8192> times;
  std::vector<SiteSurvey> sites;  ///< For each stimulus.
};

class Survey {
 public:
  /// `problem` has its blocks and its parameters. It and `file` outlive this.
  Survey(const JobFile& file, const model::Problem& problem, const std::list<BeatCutter>& beats,
         const std::optional<Field>& mask, int threads);

  /// Any thread may call it. `padded` has the parameters that are fields, and `pieces` the block's
  /// inputs.
  void add(const Cells& cells, const Fields& padded, const std::map<std::string, Bytes>& pieces);

  /// Some cells' values of all parameters, in the equation's order.
  std::vector<Values> tissue() const;
  /// The same, each with its place in mm.
  std::vector<std::pair<Point, Values>> placed_tissue() const { return tissue_.items(); }
  const std::vector<BeatSurvey>& beats() const { return beats_; }
  const std::optional<Anatomy>& anatomy() const { return anatomy_; }
  const std::map<std::string, std::vector<LostScar>>& lost_scar() const { return lost_scar_; }
  bool is_divided() const { return anatomy_ && anatomy_->elements.count() > 1; }

 private:
  using TissueSketch = Sketch<std::pair<Point, Values>, 1024>;
  Values parameters_at(Index cell, const Cells& cells, const Fields& padded) const;
  TissueSketch sample_tissue(const Cells& cells, const Fields& padded) const;
  BeatSurvey sample_beat(int beat, const Cells& cells,
                         const std::map<std::string, Bytes>& pieces) const;

  const JobFile& file_;
  const model::Problem& problem_;
  std::vector<bool> mapped_;  ///< Whether each beat has a map of times.
  std::optional<Anatomy> anatomy_;
  mutable std::mutex mutex_;  ///< Guards the rest.
  TissueSketch tissue_;
  std::vector<BeatSurvey> beats_;
  std::map<std::string, std::vector<LostScar>> lost_scar_;
};

}  // namespace adhex::setup
