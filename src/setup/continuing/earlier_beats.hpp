// Which beat of an earlier fit each of a job's beats is.
//
// A beat's number says nothing, since beats may be dropped, added and reordered. A beat is known by
// its recording, or else by its stimuli as they were written.
#pragma once

#include "formats/job/earlier_result.hpp"
#include "setup/formats.hpp"

namespace adhex::setup {

/// A stimulus as its job's keys have it. A result with no keys tells only the place.
struct WrittenStimulus {
  Values place;  ///< A sphere's centre, or a box's corners. A region has none.
  std::optional<double> start;
  std::optional<double> radius;
  std::optional<double> duration;
  std::optional<double> amplitude;
  std::optional<double> speed;
  auto operator<=>(const WrittenStimulus&) const = default;
};

struct WrittenBeat {
  std::vector<WrittenStimulus> stimuli;
  std::vector<FieldSpec> recordings;
  bool gives_gain = false;
};

/// Those of a job's keys.
std::vector<WrittenBeat> written_beats(const Json& keys);

/// The files of flipped recordings that showed how a fit's plain arrays lie: its own, and those
/// that it heard from the fits before it. They may be gone.
std::vector<FieldSpec> orienting_recordings(const EarlierResult& earlier);

struct BeatMatch {
  /// The earlier beats that it may be. Several means that there is no telling.
  std::vector<std::size_t> candidates;
  bool same_recording = false;
  Names other_recordings;  ///< If so, the keys of any further ones that the earlier beat lacked.
  /// Among several: the one that has its place in their order, if both jobs have as many.
  std::optional<std::size_t> in_order;
};

/// One for each of `now`. An earlier beat that has been known by its recording is no other
/// recording's.
std::vector<BeatMatch> match_beats(const EarlierResult& earlier,
                                   const std::vector<WrittenBeat>& before,
                                   const std::vector<WrittenBeat>& now, const Arrays& arrays);

}  // namespace adhex::setup
