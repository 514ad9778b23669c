// fit.continue_from: a job of any kind takes all that an earlier fit found.
#include "setup/continuing/continue_from.hpp"

#include "formats/blame.hpp"
#include "formats/job/record.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "setup/continuing/earlier_beats.hpp"
#include "setup/continuing/earlier_fields.hpp"
#include "setup/continuing/earlier_samples.hpp"
#include "setup/continuing/earlier_sites.hpp"

namespace adhex::setup {
namespace {

const char* const sites_name = "sites";

/// The names in `fit.keep_own`, with conductivities for the velocities and for "scale".
Names read_kept(const Entry& list, const JobFile& job) {
  Names choices = fittable(job);
  choices.emplace_back(sites_name);
  Names kept;
  for (const Entry& entry : list.list(choices.size())) {
    const std::string& name = choices[entry.choice(choices)];
    kept.push_back(name);
    for (const auto& [conductivity, velocity] : velocity_names) {
      if (name == velocity || name == fit::scale_name) kept.push_back(conductivity);
    }
  }
  return kept;
}

/// Not of the whole result.json, whose dates and times differ when its job is run again.
Hash hash_of_findings(const EarlierResult& earlier,
                      const std::map<SourcePlace, EarlierSource>& sources) {
  const Grid& grid = earlier.grid().value();
  Json found = {grid.spacing, grid.origin};
  for (const auto& [place, source] : sources)
    found.push_back(
        {place, source.first_center, source.numbers, source.amplitude, source.duration});
  for (const Json& beat : earlier.at("/beats")) {
    for (const char* key : {"offset", "gain", "signal_gain"})
      found.push_back(beat.contains(key) ? beat[key] : Json());
    if (beat.contains("signal_offset")) found.push_back(beat["signal_offset"]);
    if (beat.contains("signal_filter")) found.push_back(beat["signal_filter"]);
  }
  if (!earlier.at("/samples").is_null()) found.push_back(earlier.at("/samples"));
  if (!earlier.at("/handover").is_null()) found.push_back(earlier.at("/handover"));
  return checksum(found.dump());
}

/// What jobs that were settled up to 0.4.0 have stored instead. It also depends on the job.
Hash older_hash(const EarlierResult& earlier, const std::map<SourcePlace, EarlierSource>& sources,
                const JobFile& job) {
  const FitSpec& fit = job.fit;
  const bool had_no_sources = !earlier.at("/beats/0").is_null() && sources.empty();
  const Grid& grid = earlier.grid().value();
  Json taken = {grid.spacing, grid.origin, false,
                had_no_sources || (fit.quadratic && !fit.settings.weight)};
  const std::vector<WrittenBeat> before =
      blaming(earlier.key(), [&] { return written_beats(earlier.at("/keys")); });
  const std::vector<WrittenBeat> now = written_beats(Json::parse(job.keys));
  for (const auto& [place, source] : sources) {
    const auto given_in = [&](const std::vector<WrittenBeat>& beats) {
      const auto [beat, number] = place;
      const bool given = beat < beats.size() && number < beats[beat].stimuli.size();
      return given ? beats[beat].stimuli[number].place : Values();
    };
    const bool given_alike = !given_in(before).empty() && given_in(before) == given_in(now);
    taken.push_back({place, source.first_center, given_alike, source.numbers});
  }
  for (const Json& beat : job.kind == JobKind::fit ? Json() : earlier.at("/beats")) {
    for (const char* key : {"offset", "gain"})
      taken.push_back(beat.contains(key) ? beat[key] : Json());
    if (beat.contains("signal_gain")) taken.push_back(beat["signal_gain"]);
  }
  return checksum(taken.dump());
}

bool has_fitted_sharp_signals(const EarlierResult& earlier) {
  const Json& history = earlier.at("/history");
  return history.is_array() && !history.empty() && history.back().contains("signal_rms") &&
         !history.back().contains("signal_smoothing");
}

/// A preview hands nothing over. It may have been any fit, so it counts as no first look.
void take_course(const EarlierResult& earlier, FitSpec& fit) {
  fit.goes_on_sharply = has_fitted_sharp_signals(earlier);
  fit::Handover& taken = fit.settings.continuation.emplace().earlier;
  const Json& history = earlier.at("/history");
  const auto rows = static_cast<int>(history.is_array() ? history.size() : 0);
  taken.iterations = std::max(rows - 1, fit::fewest_iterations);
  if (earlier.at("/handover").is_null()) return;
  blaming(earlier.key() + ": result.json", [&] {
    const Entry handover(&earlier.at("/handover"), "handover");
    taken.iterations = handover.peek("iterations").whole(0, limits::iterations);
    taken.was_held_back = handover.peek("held_back").boolean();
    taken.probes = handover.peek("probes").whole(0, limits::iterations);
    taken.has_coarse_probes = handover.peek("coarse_probes").boolean();
  });
}

}  // namespace

void continue_from(const Section& table, JobFile& job) {
  const Names kept = read_kept(table["keep_own"], job);
  const EarlierResult earlier(table["continue_from"], job.arrays);
  if (job.kind == JobKind::fit && job.purpose == Purpose::run) take_course(earlier, job.fit);
  for (FieldSpec& image : blaming(earlier.key(), [&] { return orienting_recordings(earlier); })) {
    if (has_array({}, *image.array())) {
      job.grid.replaced.push_back(std::move(image));
    } else {
      job.fit.missing_image = *image.array();
    }
  }
  if (job.purpose != Purpose::misfit) take_fields(earlier, kept, job);
  if (job.purpose == Purpose::step) {
    if (!earlier.at("/samples").is_null()) job.fit.settings.sampling.emplace();
    return;
  }
  std::map<SourcePlace, EarlierSource> sources = sources_in(earlier);
  if (earlier.has_json()) {
    const Hash hash = job.arrays.excerpts[earlier.json_name()] = hash_of_findings(earlier, sources);
    const auto stated = job.arrays.hashes.find(earlier.json_name());
    if (stated != job.arrays.hashes.end() &&
        stated->second == older_hash(earlier, sources, job).hex())
      stated->second = hash.hex();
    const Json& step = earlier.at("/job/dt");
    if (!job.fits() && step.is_number())
      job.time.of_fit = {step.get<double>(), earlier.grid().value().spacing};
  }
  if (job.kind == JobKind::forward) take_samples(earlier, table["samples"], kept, sources, job);
  if (std::ranges::count(kept, sites_name) > 0) sources.clear();
  take_beats(earlier, sources, table["pinned"] && table["pinned"].boolean(), job);
}

}  // namespace adhex::setup
