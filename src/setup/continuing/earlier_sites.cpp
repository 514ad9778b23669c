#include "setup/continuing/earlier_sites.hpp"

#include <fmt/ranges.h>

#include "formats/blame.hpp"
#include "formats/job/sections.hpp"
#include "formats/limits.hpp"
#include "model/sources.hpp"
#include "setup/continuing/earlier_beats.hpp"
#include "setup/cutters/distances.hpp"
#include "setup/cutters/fitted_points.hpp"
#include "setup/sites/fit_sources.hpp"

namespace adhex::setup {
namespace {

using EarlierSources = std::map<SourcePlace, EarlierSource>;

/// 0.2.0 states none, but its fit of a front that entered began at that sphere.
std::optional<model::Entrance> entrance_of(const Entry& source, const EarlierSource& earlier,
                                           const Grid& grid) {
  if (const Entry stated = source.peek("entrance")) {
    return model::Entrance{stated.peek("center").point(), stated.peek("radius").positive(),
                           stated.peek("site").point()};
  }
  const double radius = earlier.numbers[model::source_radius];
  const Point nearest = grid.position(nearest_cell(grid, earlier.first_center));
  if (earlier.numbers.size() <= model::source_speed ||
      distance(earlier.first_center, nearest) <= radius / 2)
    return std::nullopt;
  return model::Entrance{earlier.first_center, radius, nearest};
}

EarlierSource read_source(const Entry& source, const Grid& grid) {
  const auto [x, y, z] = source.peek("center").point();
  EarlierSource earlier{
      .numbers = {x, y, z, source.peek("start").number(), source.peek("radius").number()},
      .first_center = source.peek("first_center").point(),
      .found = source.peek("found").boolean(),
      .amplitude = source.peek("amplitude").number(),
      .duration = source.peek("duration").positive(),
      .pulse = reported_pulse(source.peek("pulse"))};
  if (const Entry speed = source.peek("speed")) earlier.numbers.push_back(speed.positive());
  earlier.entrance = entrance_of(source, earlier, grid);
  return earlier;
}

/// A job whose keys were too long to record is known only by where its sources began.
std::vector<WrittenBeat> beats_before(const EarlierResult& earlier, const EarlierSources& sources) {
  std::vector<WrittenBeat> beats = written_beats(earlier.at("/keys"));
  if (!beats.empty()) return beats;
  beats.resize(earlier.at("/beats").size());
  for (const auto& [place, source] : sources) {
    if (source.found) continue;
    const Point given = source.entrance ? source.entrance->site : source.first_center;
    std::vector<WrittenStimulus>& stimuli = beats[place.first].stimuli;
    stimuli.resize(std::min(place.second + 1, limits::stimuli_per_beat));
    stimuli.back().place.assign(given.begin(), given.end());
  }
  return beats;
}

/// Each number that the job has changed since is the job's.
EarlierSource with_changes(EarlierSource source, const WrittenStimulus& before,
                           const StimulusSpec& now) {
  const auto differs = [](const std::optional<double>& was, double is) {
    return was && *was != is;
  };
  if (differs(before.start, now.start)) source.numbers[model::source_start] = now.start;
  if (differs(before.radius, now.stimulus.radius))
    source.numbers[model::source_radius] = now.stimulus.radius;
  if (differs(before.amplitude, now.stimulus.amplitude) && *before.amplitude != 0)
    source.amplitude = source.amplitude / *before.amplitude * now.stimulus.amplitude;
  if (now.speed && differs(before.speed, *now.speed) && source.numbers.size() > model::source_speed)
    source.numbers[model::source_speed] = *now.speed;
  source.duration = now.duration;
  return source;
}

/// Makes the stimulus the source that the fit left.
void put_source(const EarlierSource& source, StimulusSpec& spec) {
  spec.stimulus.center = source.center();
  spec.stimulus.radius = source.numbers[model::source_radius];
  spec.stimulus.amplitude = source.amplitude;
  spec.start = source.numbers[model::source_start];
  spec.duration = source.duration;
  spec.pulse = source.pulse;
  spec.speed.reset();
  if (source.numbers.size() > model::source_speed) spec.speed = source.numbers[model::source_speed];
  spec.pinned = false;
  spec.pinned_given = spec.reported = spec.held = true;
  spec.found = source.found;
}

class BeatTaker {
 public:
  BeatTaker(const EarlierResult& earlier, const EarlierSources& sources, bool pinned, JobFile& job)
      : earlier_(earlier),
        sources_(sources),
        pinned_(pinned),
        job_(job),
        before_(blaming(earlier.key(), [&] { return beats_before(earlier, sources); })),
        now_(written_beats(Json::parse(job.keys))) {}

  void take_all() {
    const std::vector<BeatMatch> matches = match_beats(earlier_, before_, now_, job_.arrays);
    for (std::size_t beat = 0; beat < now_.size(); ++beat) {
      if (const auto own = own_beat(beat, matches[beat])) {
        take_sites(*own, beat, matches[beat].same_recording);
        if (!job_.fits() && matches[beat].same_recording)
          take_clock_and_gain(*own, beat, matches[beat].other_recordings);
        if (job_.fits() && matches[beat].same_recording) keep_fitting_recorder(*own, beat);
      } else {
        take_known_stimuli(beat);
        if (job_.kind != JobKind::fit && job_.beats[beat].finds_sites) take_only_found_sites(beat);
      }
      if (job_.kind != JobKind::fit && !matches[beat].same_recording) note_own_clock(beat);
      if (!job_.fits()) put_sources(beat);
    }
  }

 private:
  auto sources_of(std::size_t earlier_beat) const {
    return std::ranges::subrange(sources_.lower_bound({earlier_beat, 0}),
                                 sources_.lower_bound({earlier_beat + 1, 0}));
  }

  /// Whether a fit will move all of the beat's sites, so that they only start where they are put.
  bool will_move(const BeatSpec& beat) const {
    const auto is_pinned = [](const StimulusSpec& one) { return one.pinned_given && one.pinned; };
    return job_.fits() &&
           (beat.stimuli.empty() || (!pinned_ && std::ranges::none_of(beat.stimuli, is_pinned)));
  }

  std::optional<std::size_t> own_beat(std::size_t beat, const BeatMatch& match) const {
    if (match.candidates.size() == 1) return match.candidates.front();
    const auto has_no_sites = [&](std::size_t one) { return sources_of(one).empty(); };
    const bool may_be_reordered = !now_[beat].recordings.empty() && !match.same_recording;
    if (match.in_order && !may_be_reordered) return match.in_order;
    if (will_move(job_.beats[beat])) return match.in_order;
    if (std::ranges::all_of(match.candidates, has_no_sites)) return std::nullopt;
    if (may_be_reordered && job_.beats[beat].finds_sites) {
      for (const std::size_t candidate : match.candidates) require_none_found(candidate, beat);
    }
    bad_input(
        "{}: there is no telling which of that fit's beats {} is {}, since they have the same "
        "stimuli. Give it that beat's recording; or give that beat's `sources` as its stimuli",
        earlier_.key(), fmt::join(match.candidates, ", "), job_.beats[beat].key);
  }

  void take_site(const SourcePlace& from, const SourcePlace& to) {
    const auto source = sources_.find(from);
    if (source == sources_.end()) return;
    job_.fit.continued_sources[to] =
        with_changes(source->second, before_[from.first].stimuli[from.second],
                     job_.beats[to.first].stimuli[to.second]);
  }

  /// For each of the beat's stimuli, the earlier one at its place. Those at one place, as S1 and
  /// S2, are told apart by their other keys, or else by their order. A further one is the first.
  std::map<std::size_t, std::size_t> pair_stimuli(std::size_t own, std::size_t beat) const {
    const std::vector<WrittenStimulus>& before = before_[own].stimuli;
    const std::vector<WrittenStimulus>& now = now_[beat].stimuli;
    std::map<std::size_t, std::size_t> pairs;
    std::vector<bool> paired(before.size());
    for (const bool wholly : {true, false}) {
      for (std::size_t from = 0; from < before.size(); ++from) {
        for (std::size_t to = 0; to < now.size() && !paired[from]; ++to) {
          if (before[from].place != now[to].place || (wholly && before[from] != now[to])) continue;
          paired[from] = pairs.try_emplace(to, from).second;
        }
      }
    }
    for (std::size_t to = 0; to < now.size(); ++to) {
      const auto first = std::ranges::find(before, now[to].place, &WrittenStimulus::place);
      if (first != before.end()) pairs.try_emplace(to, first - before.begin());
    }
    return pairs;
  }

  void take_sites(std::size_t own, std::size_t beat, bool same_recording) {
    const BeatSpec& spec = job_.beats[beat];
    std::set<std::size_t> taken;
    for (const auto& [to, from] : pair_stimuli(own, beat)) {
      take_site({own, from}, {beat, to});
      taken.insert(from);
    }
    for (const auto& [place, source] : sources_of(own)) {
      if (source.found ? !spec.finds_sites : !taken.contains(place.second))
        job_.fit.notes.push_back(note_on_site_left(spec, source));
    }
    if (spec.finds_sites) take_found_sites(own, beat, same_recording);
  }

  /// For a beat that wants found sites, and has another recording than the earlier one.
  void require_none_found(std::size_t earlier_beat, std::size_t beat) const {
    const auto is_found = [](const auto& entry) { return entry.second.found; };
    if (job_.fits() || std::ranges::none_of(sources_of(earlier_beat), is_found)) return;
    bad_input(
        "{}: that fit found its sites in another recording than that of {}, and only a fit "
        "finds sites. Fit this one; or give that fit's `sources` as its stimuli",
        earlier_.key(), job_.beats[beat].key);
  }

  void take_found_sites(std::size_t own, std::size_t beat, bool same_recording) {
    if (!same_recording && !now_[beat].recordings.empty()) require_none_found(own, beat);
    std::size_t next = job_.beats[beat].stimuli.size();
    for (const auto& [place, source] : sources_of(own)) {
      if (!source.found) continue;
      EarlierSource& taken = job_.fit.continued_sources[{beat, next++}] = source;
      taken.pinned = pinned_;
      taken.same_recording = same_recording;
    }
  }

  /// For a beat that is none of the fit's and wants found sites, as beside a new pacing lead.
  void take_only_found_sites(std::size_t beat) {
    std::set<std::size_t> finders;
    for (const auto& [place, source] : sources_) {
      if (source.found) finders.insert(place.first);
    }
    if (finders.size() > 1 && now_[beat].recordings.empty()) {
      bad_input(
          "{}: that fit found sites in its beats {}, and there is no telling which {} wants. Give "
          "it that beat's recording; or give that beat's `sources` as its stimuli",
          earlier_.key(), fmt::join(finders, ", "), job_.beats[beat].key);
    }
    if (!finders.empty()) take_found_sites(*finders.begin(), beat, false);
  }

  /// A beat with no recording may combine the fit's stimuli anew, as with a second pacing lead.
  void take_known_stimuli(std::size_t beat) {
    const std::vector<WrittenStimulus>& stimuli = now_[beat].stimuli;
    for (std::size_t number = 0; number < stimuli.size(); ++number) {
      std::vector<SourcePlace> known;
      for (const auto& [place, source] : sources_) {
        const bool is_written =
            place.first < before_.size() && place.second < before_[place.first].stimuli.size();
        if (is_written && before_[place.first].stimuli[place.second].place == stimuli[number].place)
          known.push_back(place);
      }
      if (known.size() == 1 && now_[beat].recordings.empty()) {
        take_site(known.front(), {beat, number});
      } else if (!known.empty()) {
        job_.fit.notes.push_back(fmt::format(
            "{}: {} does not take up that fit's site, since {} is not known as one of its beats",
            earlier_.key(), job_.beats[beat].stimuli[number].key, job_.beats[beat].key));
      }
    }
  }

  /// A fit keeps in doubt the clock and the filter that the job does not state, and only begins
  /// with them free. A function has no trial, and nor has a beat whose sites come from its signals.
  void keep_fitting_recorder(std::size_t own, std::size_t beat) {
    BeatSpec& spec = job_.beats[beat];
    std::optional<fit::Continuation>& first = job_.fit.settings.continuation;
    const bool tries = first && !(spec.finds_sites && spec.has_only_signals());
    const Json& found = earlier_.at(fmt::format("/beats/{}/signal_offset", own));
    if (spec.has_recorded_signals() && !spec.signal_offset_given && found.is_number() &&
        found != 0) {
      if (tries) {
        first->frees_offsets = true;
      } else if (first) {
        spec.signal_term.offset = found;
      } else {
        spec.signal_term.offset_rule = model::Term::Offset::fitted;
      }
    }
    const Json& filter = earlier_.at(fmt::format("/beats/{}/signal_filter", own));
    if (spec.has_recorded_signals() && !spec.signal_filter_given && filter.is_object()) {
      using model::FilterForms;
      const bool is_causal =
          earlier_.at(fmt::format("/beats/{}/signal_filter/causal", own)) == true;
      if (tries) {
        first->filter_forms = is_causal ? FilterForms::causal : FilterForms::zero_phase;
      } else {
        spec.signal_term.open_filter = {true, true, true};
      }
    }
    if (spec.has_recorded_signals() && !spec.signal_gain_given && had_chest_gain(own))
      spec.has_chest_gain = spec.signal_term.fit_gain = true;
  }

  bool had_chest_gain(std::size_t own) const {
    return earlier_.at(fmt::format("/beats/{}/chest_gain", own)).is_number();
  }

  /// A preview states neither. The best ones for its fields are those that its fit had.
  /// The best are also taken for the recordings under `others`, which that fit did not see.
  void take_clock_and_gain(std::size_t own, std::size_t beat, const Names& others) {
    BeatSpec& spec = job_.beats[beat];
    const auto number_of = [&](const char* key, const Names& recordings) -> std::optional<double> {
      for (const FieldSpec& recording : now_[beat].recordings) {
        if (std::ranges::count(recordings, recording.key) == 0) continue;
        if (std::ranges::count(others, recording.key) > 0) return std::nullopt;
        break;
      }
      const Json& stated = earlier_.at(fmt::format("/beats/{}/{}", own, key));
      const Json& given = earlier_.at(fmt::format("/keys/beat/{}/{}", own, key));
      const Json& value = stated.is_number() ? stated : given;
      return value.is_number() ? std::optional(value.get<double>()) : std::nullopt;
    };
    if (spec.has_clock() && !spec.offset_given) {
      const auto offset =
          number_of("offset", {"observed", "electrodes", "observed_repolarisation"});
      spec.offset = offset.value_or(0);
      spec.fit_offset = !offset;
      spec.offset_taken = true;
    }
    if (spec.has_recorded_signals() && !spec.signal_gain_given) {
      const auto gain = number_of("signal_gain", {"observed_signals"});
      spec.signal_term.gain = gain.value_or(1);
      spec.has_chest_gain = had_chest_gain(own);
      spec.signal_term.fit_gain = !gain || spec.has_chest_gain;
    }
    if (spec.has_recorded_signals() && !spec.signal_offset_given)
      spec.signal_term.offset = number_of("signal_offset", {"observed_signals"}).value_or(0);
    const std::string filter = fmt::format("/beats/{}/signal_filter", own);
    if (spec.has_recorded_signals() && !spec.signal_filter_given &&
        !earlier_.at(filter).is_null() && std::ranges::count(others, "observed_signals") == 0) {
      formats::read_filter({&earlier_.at(filter), earlier_.key() + filter}, spec.signal_term);
    }
    if (spec.observed_traces && !now_[beat].gives_gain) {
      const auto gain = number_of("gain", {"observed_traces"});
      spec.gain = gain.value_or(1);
      spec.fit_gain = !gain;
    }
  }

  void note_own_clock(std::size_t beat) {
    const BeatSpec& spec = job_.beats[beat];
    const bool lacks_clock = spec.has_clock() && !spec.offset_given;
    const bool lacks_gain = (spec.observed_traces && !now_[beat].gives_gain) ||
                            (spec.has_recorded_signals() && !spec.signal_gain_given);
    if (!lacks_clock && !lacks_gain) return;
    job_.fit.notes.push_back(fmt::format(
        R"({}: the recording of {} is none of that fit's, so its {}; "fit" picks the best)",
        earlier_.key(), spec.key, lacks_clock ? "offset is 0" : "gain is 1"));
  }

  void put_sources(std::size_t beat) {
    BeatSpec& spec = job_.beats[beat];
    for (const auto& [place, source] : job_.fit.continued_sources) {
      if (place.first != beat) continue;
      const std::string site = describe(source.center());
      if (source.found) {
        spec.stimuli.push_back({.key = fmt::format("{}'s site near {} mm", spec.key, site)});
        spec.finds_sites = false;
      }
      put_source(source, spec.stimuli[place.second]);
      if (source.found) continue;
      job_.fit.notes.push_back(fmt::format(
          "{}: {} is where that fit left it, at {} mm, and starts at {:.4g} ms", earlier_.key(),
          spec.stimuli[place.second].key, site, spec.stimuli[place.second].start));
    }
    if (job_.kind == JobKind::fit) return;  // `verify` finds a fit's sites as the fit would.
    spec.finds_sites = false;
    if (spec.stimuli.empty() && spec.states.initial.empty())
      bad_input("{} has no [[beat.stimulus]], and takes no site from {}", spec.key, earlier_.key());
  }

  const EarlierResult& earlier_;
  const EarlierSources& sources_;
  bool pinned_;
  JobFile& job_;
  std::vector<WrittenBeat> before_;
  std::vector<WrittenBeat> now_;
};

}  // namespace

EarlierSources sources_in(const EarlierResult& earlier) {
  EarlierSources sources;
  if (earlier.at("/beats/0").is_null()) return sources;
  blaming(earlier.key() + ": result.json", [&] {
    Grid grid = earlier.grid().value();
    const auto counts = Entry(&earlier.at("/job"), "job").peek("shape").three();
    for (int axis = 0; axis < 3; ++axis)
      grid.shape[axis] = counts[axis].whole(1, limits::cells_per_axis);
    std::size_t beat = 0;
    for (const Entry& one : Entry(&earlier.at("/beats"), "beats").list(limits::beats)) {
      for (const Entry& source : one.peek("sources").list(limits::sources)) {
        const auto number = source.peek("stimulus").whole(0, std::numeric_limits<int>::max());
        sources[{beat, number}] = read_source(source, grid);
      }
      ++beat;
    }
  });
  return sources;
}

void take_beats(const EarlierResult& earlier, const EarlierSources& sources, bool pinned,
                JobFile& job) {
  BeatTaker(earlier, sources, pinned, job).take_all();
}

}  // namespace adhex::setup
