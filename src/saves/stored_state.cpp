// A JobState as it is stored. Releases up to 0.5.0 stored a bare list of fields, from whose flags a
// fit's phase follows. Today's has a number before it.
#include <algorithm>

#include "base/codec.hpp"
#include "saves/job_state.hpp"

namespace adhex::saves {
namespace {

using Numbered = std::pair<int, JobState>;
constexpr int layout = 2;
constexpr char list_of_two = '\x92';  ///< In MessagePack. The earlier lists were longer.

struct OnlyNumber {
  int layout = 0;
  ADHEX_FIELDS(layout)
};

struct EarlierSiteTrial {
  std::vector<SiteNumber> sites;
  double gain = 1;
  ADHEX_FIELDS(sites, gain)
};

struct EarlierEnding {
  std::vector<fit::Iteration> history;
  std::string verdict;
  std::vector<BeatState> beats;
  bool unused = false;
  bool ended_early = false;
  double radius = 0;
  int probes = 0;
  bool has_trust = false;
  std::vector<fit::Texture> textures;
  int members = 0;
  std::optional<double> loss;
  std::vector<std::string> outputs;  ///< Once only the frames were left to write.
  std::optional<EarlierSiteTrial> site_trial;
  bool has_weak_site = false;
  bool has_rival = false;
  bool has_examined_sites = false;
  ADHEX_FIELDS(history, verdict, beats, unused, ended_early, radius, probes, has_trust, textures,
               members, loss, outputs, site_trial, has_weak_site, has_rival, has_examined_sites)
};

struct EarlierContest {
  std::vector<fit::Tried> tried;
  EarlierEnding best;
  ADHEX_FIELDS(tried, best)
};

struct EarlierState {
  JobState now;  ///< The fields that have stayed as they were.
  Bytes optimiser;
  std::optional<EarlierEnding> ending;
  std::vector<Capture> at_guess;
  std::optional<EarlierContest> contest;
  std::optional<LostSite> lost_site;
  ADHEX_FIELDS(now.evaluations, now.receipt, optimiser, now.evaluation, now.earlier_effort,
               now.left_out.set_aside, now.segments, now.depth, now.dense_reruns, now.runs_densely,
               now.standing, ending, at_guess, now.repeats_densely, contest, now.verification,
               now.fit.coarse_evaluations, lost_site, now.repeats_wider, now.left_out.offset_gaps)
};

/// Only the first sentence said anything that later phases need.
fit::Verdict migrated(const std::string& text) {
  fit::Verdict verdict{fit::Reason::from_stored_text(text)};
  const std::string heading = verdict.reason.sentence();
  const std::size_t end =
      heading.empty() || text.starts_with(heading) ? heading.size() : text.find('.') + 1;
  const std::size_t rest = std::min(text.find_first_not_of(' ', end), text.size());
  const bool has_failed = text.starts_with("Stopped: the loss has stopped falling");
  const bool in_residuals = text.find("but the residuals") < end;
  if (rest < text.size()) {
    verdict.notes.push_back({in_residuals ? fit::Concern::residuals : fit::Concern::earlier_release,
                             has_failed, text.substr(rest)});
  }
  return verdict;
}

Ending migrated(const EarlierEnding& earlier) {
  Ending ending{.history = earlier.history,
                .verdict = migrated(earlier.verdict),
                .beats = earlier.beats,
                .radius = earlier.radius,
                .loss = earlier.loss,
                .ended_early = earlier.ended_early,
                .has_weak_site = earlier.has_weak_site,
                .has_rival = earlier.has_rival};
  fit::forget_earlier_sources(ending.history);  // 0.2.0 saved them.
  for (const BeatState& beat : ending.beats) ending.set_aside.push_back(points_set_aside(beat));
  return ending;
}

FitPhase phase_after_search(const EarlierEnding& ending, const Bytes& optimiser) {
  if (!ending.has_examined_sites) return SuspectingSites{};
  if (const auto& trial = ending.site_trial) {
    if (trial->gain < 1) return HalvingSites{trial->sites};
    return DoublingSites{trial->sites, optimiser};
  }
  if (!ending.has_trust) return Probing{ending.probes};
  const auto is_error_bar = [](const std::string& name) {
    return name.ends_with(fit::low_name(""));
  };
  if (!ending.outputs.empty()) return Filming{std::ranges::any_of(ending.outputs, is_error_bar)};
  const Ensemble ensemble{ending.textures, ending.members};
  if (optimiser.empty()) return PlantingMember{ensemble};
  return FittingMember{ensemble, optimiser};
}

JobState migrated(EarlierState earlier) {
  FitState& fit = earlier.now.fit;
  if (earlier.ending) {
    fit.phase = phase_after_search(*earlier.ending, earlier.optimiser);
    fit.ending = migrated(*earlier.ending);
    fit.steps_of_trust = earlier.ending->probes;
  } else if (!earlier.optimiser.empty()) {
    Searching searching{{earlier.optimiser, earlier.at_guess, earlier.lost_site}};
    if (earlier.contest) {
      searching.tried = earlier.contest->tried;
      searching.best = migrated(earlier.contest->best);
    }
    fit.phase = std::move(searching);
  }
  return std::move(earlier.now);
}

}  // namespace

Bytes encode_state(const JobState& state) { return encode(std::tie(layout, state)); }

JobState decode_state(const Bytes& bytes) {
  if (bytes.empty()) return {};
  if (bytes.view().front() != list_of_two) return migrated(decode<EarlierState>(bytes));
  if (const int stored = decode<OnlyNumber>(bytes).layout; stored != layout) {
    fail("a job's saved state has layout {}, and this adhex reads only layout {}", stored, layout);
  }
  return decode<Numbered>(bytes).second;
}

}  // namespace adhex::saves
