// Checks and cuts a beat's initial states, and the cotangents of its final ones.
#pragma once

#include "model/problem.hpp"
#include "setup/cutters/cutting.hpp"

namespace adhex::setup {

/// Whether any beat of the job has model::EndStates.
bool has_end_states(const JobFile& file);

class EndStateCutter {
 public:
  EndStateCutter(const JobFile& file, int beat, ArrayShelf& shelf, const Grid& grid);

  const std::optional<model::EndStates>& states() const { return states_; }
  void cut(const Block& block);
  /// Of an initial state that the beat has, once all blocks are cut.
  Spread spread_of(const std::string& state) const { return spreads_.at(state).total(); }

 private:
  int beat_;
  std::optional<model::EndStates> states_;
  std::map<std::string, Tally> spreads_;
  /// Each under its input's name.
  std::map<std::string, Field> initial_;
  std::map<std::string, Field> cotangents_;
};

}  // namespace adhex::setup
