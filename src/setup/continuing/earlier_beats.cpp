#include "setup/continuing/earlier_beats.hpp"

#include <algorithm>
#include <functional>

#include "formats/job/record.hpp"
#include "formats/limits.hpp"

namespace adhex::setup {
namespace {

WrittenStimulus written_stimulus(const Entry& table) {
  const auto number = [&](const char* key) {
    return table.peek(key) ? std::optional(table.peek(key).number()) : std::nullopt;
  };
  WrittenStimulus stimulus{{},
                           number("start").value_or(0),
                           number("radius"),
                           number("duration"),
                           number("amplitude"),
                           number("speed")};
  for (const char* key : {"center", "lo", "hi"}) {
    if (table.peek(key))
      std::ranges::copy(table.peek(key).point(), std::back_inserter(stimulus.place));
  }
  return stimulus;
}

bool is_in_memory(const std::string& name) { return name.starts_with('<'); }

/// What a recording is known by. Results up to 0.4.0 tell neither its values' hash nor its unit.
struct Marks {
  Names hashes;
  std::string unit;
  std::string shift;  ///< Up to 0.6.0, only the name of a file tells it.

  bool are_of_the_same(const Marks& other) const {
    const auto agree = [](const std::string& one, const std::string& another) {
      return one.empty() || another.empty() || one == another;
    };
    return agree(unit, other.unit) && agree(shift, other.shift) &&
           std::ranges::find_first_of(hashes, other.hashes) != hashes.end();
  }
};

/// From its `hash` in `inputs.hashes`. A file's is followed by the member and the options that its
/// name chooses. With `as_memory` it also has the hash that its array has in memory.
Names hashes_of_source(const Arrays& arrays, const std::string& name, const std::string& hash,
                       bool as_memory) {
  if (is_in_memory(name)) return {hash};
  Names hashes;
  try {
    hashes.push_back(hash + name.substr(array_file_of(name).string().size()));
    if (as_memory && hash == hash_of(arrays, name).hex())
      hashes.push_back(hash_in_memory(open_array(arrays.folder / name)->view).hex());
  } catch (const Failure& failure) {
    if (failure.kind() != FailureKind::bad_input) throw;  // An earlier job's file may be gone.
  }
  return hashes;
}

Marks own_marks(const Arrays& arrays, const std::string& name, bool as_memory) {
  try {
    const auto [values, unit, shift] = mark_of_recording(arrays, name);
    Marks marks{hashes_of_source(arrays, name, hash_of(arrays, name).hex(), as_memory), unit,
                shift};
    marks.hashes.push_back(values);
    return marks;
  } catch (const Failure& failure) {
    if (failure.kind() != FailureKind::bad_input) throw;
    return {};  // It is refused when it is read.
  }
}

std::string text_at(const EarlierResult& earlier, const std::string& path) {
  return earlier.at(path).is_string() ? earlier.at(path).get<std::string>() : "";
}

std::string path_of_mark(std::size_t beat, const FieldSpec& recording) {
  return fmt::format("/keys/inputs/recordings/{}/{}/", beat, recording.key);
}

bool has_recording_in_memory(const std::vector<WrittenBeat>& beats) {
  return std::ranges::any_of(beats, [](const WrittenBeat& beat) {
    return std::ranges::any_of(beat.recordings,
                               [](const FieldSpec& one) { return is_in_memory(*one.array()); });
  });
}

/// What tells one beat from another.
struct Signs {
  std::vector<Marks> marks;              ///< Of each recording.
  std::vector<WrittenStimulus> stimuli;  ///< Sorted, since their order means nothing.
};

Signs signs_of(const WrittenBeat& beat, const std::function<Marks(const FieldSpec&)>& mark) {
  Signs signs{{}, beat.stimuli};
  std::ranges::transform(beat.recordings, std::back_inserter(signs.marks), mark);
  std::ranges::sort(signs.stimuli);
  return signs;
}

std::vector<Signs> earlier_signs(const EarlierResult& earlier,
                                 const std::vector<WrittenBeat>& beats, bool as_memory) {
  const Json& hashes = earlier.at("/keys/inputs/hashes");
  const Arrays arrays{.folder = text_at(earlier, "/keys/inputs/folder")};
  std::vector<Signs> signs;
  for (const WrittenBeat& beat : beats) {
    signs.push_back(signs_of(beat, [&](const FieldSpec& recording) {
      const Entry hash = Entry(&hashes, "inputs.hashes").peek(*recording.array());
      const std::string mark = path_of_mark(signs.size(), recording);
      Marks marks{.unit = text_at(earlier, mark + "unit"),
                  .shift = text_at(earlier, mark + "shift")};
      if (marks.shift.empty() && !is_in_memory(*recording.array()))
        marks.shift = shift_by(split_options(*recording.array()).options);
      if (hash.is_text())
        marks.hashes = hashes_of_source(arrays, *recording.array(), hash.text(), as_memory);
      marks.hashes.push_back(text_at(earlier, mark + "values"));
      return marks;
    }));
  }
  return signs;
}

bool has_recording(const Signs& beat, const Marks& marks) {
  return std::ranges::any_of(beat.marks,
                             [&](const Marks& own) { return own.are_of_the_same(marks); });
}

bool have_one_main_recording(const Signs& one, const Signs& other) {
  return !one.marks.empty() && !other.marks.empty() &&
         has_recording({{one.marks.front()}}, other.marks.front());
}

/// Either may have gained or lost further ones.
bool have_one_recording(const Signs& one, const Signs& other) {
  return !one.marks.empty() && !other.marks.empty() &&
         (has_recording(one, other.marks.front()) || has_recording(other, one.marks.front()));
}

bool have_equal_stimuli(const Signs& one, const Signs& other) {
  return one.stimuli == other.stimuli;
}

bool have_equal_places(const Signs& one, const Signs& other) {
  return std::ranges::equal(one.stimuli, other.stimuli, {}, &WrittenStimulus::place,
                            &WrittenStimulus::place);
}

using Likeness = std::function<bool(const Signs&, const Signs&)>;

/// Those of `open` that are like `beat`.
std::vector<std::size_t> alike(const Signs& beat, const std::vector<Signs>& all,
                               const std::vector<bool>& open, const Likeness& is_like) {
  std::vector<std::size_t> found;
  for (std::size_t number = 0; number < all.size(); ++number) {
    if (open[number] && is_like(beat, all[number])) found.push_back(number);
  }
  return found;
}

/// Where several beats had the same stimuli, and some have been known by their recordings, a beat
/// is one of the others only if the job has them all, in their order. If not, this gives them all.
std::vector<std::size_t> twins_out_of_order(const Likeness& is_like,
                                            const std::vector<Signs>& before,
                                            const std::vector<Signs>& now, std::size_t beat,
                                            const std::vector<bool>& unclaimed) {
  std::vector<std::size_t> twins =
      alike(now[beat], before, std::vector(before.size(), true), is_like);
  const std::vector<std::size_t> peers =
      alike(now[beat], now, std::vector(now.size(), true), is_like);
  const bool in_order = peers.size() == twins.size() &&
                        unclaimed[twins[std::ranges::find(peers, beat) - peers.begin()]];
  if (in_order) twins.clear();
  return twins;
}

/// Matches the beats that are still open on both sides, and closes those.
void match_by(const Likeness& is_like, const std::vector<Signs>& before,
              const std::vector<Signs>& now, std::vector<bool>& unclaimed,
              std::vector<BeatMatch>& matches) {
  const std::vector<bool> were_unclaimed = unclaimed;
  std::vector<bool> unmatched;
  for (const BeatMatch& match : matches) unmatched.push_back(match.candidates.empty());
  for (std::size_t beat = 0; beat < now.size(); ++beat) {
    if (!unmatched[beat]) continue;
    BeatMatch& match = matches[beat];
    match.candidates = alike(now[beat], before, were_unclaimed, is_like);
    if (match.candidates.empty()) continue;
    for (const std::size_t candidate : match.candidates) unclaimed[candidate] = false;
    const Signs& first = before[match.candidates.front()];
    match.same_recording = have_one_recording(now[beat], first);
    if (!match.same_recording) {
      std::vector twins = twins_out_of_order(is_like, before, now, beat, were_unclaimed);
      if (!twins.empty()) {
        match.candidates = std::move(twins);
        continue;
      }
    }
    const std::vector<std::size_t> rivals = alike(first, now, unmatched, is_like);
    if (rivals.size() == match.candidates.size())
      match.in_order = match.candidates[std::ranges::find(rivals, beat) - rivals.begin()];
  }
}

}  // namespace

std::vector<WrittenBeat> written_beats(const Json& keys) {
  std::vector<WrittenBeat> beats;
  for (const Entry& table : Entry(&keys, "keys").peek("beat").list(limits::beats)) {
    WrittenBeat& beat = beats.emplace_back();
    for (const Entry& stimulus : table.peek("stimulus").list(limits::stimuli_per_beat))
      beat.stimuli.push_back(written_stimulus(stimulus));
    beat.recordings = recordings_of(table);
    beat.gives_gain = static_cast<bool>(table.peek("gain"));
  }
  return beats;
}

std::vector<FieldSpec> orienting_recordings(const EarlierResult& earlier) {
  const std::filesystem::path folder = text_at(earlier, "/keys/inputs/folder");
  std::vector<FieldSpec> images;
  for (std::size_t beat = 0; const WrittenBeat& written : written_beats(earlier.at("/keys"))) {
    for (const FieldSpec& recording : written.recordings) {
      const std::string file = folder / *recording.array();
      if (earlier.at(path_of_mark(beat, recording) + "orients") == true)
        images.push_back({fmt::format("beat[{}].{}", beat, recording.key), file});
    }
    ++beat;
  }
  const Entry handed_on = Entry(&earlier.at("/keys/inputs"), "inputs").peek("orienting");
  for (const std::string& name : handed_on.names())
    images.push_back({handed_on.peek(name).text(), (folder / name).string()});
  return images;
}

std::vector<BeatMatch> match_beats(const EarlierResult& earlier,
                                   const std::vector<WrittenBeat>& before,
                                   const std::vector<WrittenBeat>& now, const Arrays& arrays) {
  const std::vector<Signs> old_signs = earlier_signs(earlier, before, has_recording_in_memory(now));
  const bool were_in_memory = has_recording_in_memory(before);
  std::vector<Signs> signs;
  signs.reserve(now.size());
  for (const WrittenBeat& beat : now) {
    signs.push_back(signs_of(beat, [&](const FieldSpec& recording) {
      return own_marks(arrays, *recording.array(), were_in_memory);
    }));
  }
  const auto have_all_equal = [](const Signs& one, const Signs& other) {
    return have_one_main_recording(one, other) && have_equal_stimuli(one, other);
  };
  std::vector<bool> unclaimed(before.size(), true);
  std::vector<BeatMatch> matches(now.size());
  match_by(have_all_equal, old_signs, signs, unclaimed, matches);
  match_by(have_one_main_recording, old_signs, signs, unclaimed, matches);
  std::vector<bool> all(before.size(), true);  // Several beats may repeat one recording.
  match_by(have_one_main_recording, old_signs, signs, all, matches);
  match_by(have_one_recording, old_signs, signs, unclaimed, matches);
  match_by(have_equal_stimuli, old_signs, signs, unclaimed, matches);
  match_by(have_equal_places, old_signs, signs, unclaimed, matches);
  for (std::size_t beat = 0; beat < now.size(); ++beat) {
    BeatMatch& match = matches[beat];
    for (std::size_t i = 0; match.same_recording && i < signs[beat].marks.size(); ++i) {
      if (!has_recording(old_signs[match.in_order.value_or(match.candidates.front())],
                         signs[beat].marks[i]))
        match.other_recordings.push_back(now[beat].recordings[i].key);
    }
  }
  return matches;
}

}  // namespace adhex::setup
