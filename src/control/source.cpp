#include "control/source.hpp"

#include <nlohmann/json.hpp>

#include <algorithm>

#include "base/codec.hpp"
#include "control/stored.hpp"
#include "model/leads.hpp"

namespace adhex::control {
namespace {

using Keys = nlohmann::json;
using Pointer = Keys::json_pointer;

bool is_in_memory(const std::string& name) { return name.starts_with('<'); }

bool has_tables(const Keys& value) {
  return value.is_object() || (value.is_array() && std::ranges::any_of(value, has_tables));
}

/// What a job has recorded of its file, without what has no part in its result.
struct Source {
  Keys keys;
  std::map<std::string, Keys> hashes;  ///< By each array's name, which includes its description.
  Keys given_leads;

  explicit Source(const Job& job) : keys(Keys::parse(job.provenance.keys, nullptr, false)) {
    if (!keys.is_object()) return;
    if (Keys& inputs = keys["inputs"]; inputs.is_object()) {
      if (inputs["hashes"].is_object()) inputs["hashes"].get_to(hashes);
      given_leads = inputs["lead_fields"];
    }
    for (const char* key : {"inputs", "accept", "name", "resources"}) keys.erase(key);
    abridge(keys);
  }

  Keys hash_of(const Keys& value) const {
    const auto found = value.is_string() ? hashes.find(value) : hashes.end();
    return found == hashes.end() ? Keys() : found->second;
  }

  /// Each value by its path, with nothing of the names of arrays and folders.
  Keys outline() const {
    Keys values = keys.flatten();
    for (const auto& [path, value] : values.items()) {
      if (!hash_of(value).is_null() || path == "/fit/continue_from") value = "a name";
    }
    return values;
  }

  /// Whether `other` has each of these arrays, under any name. Without `named`, only those count
  /// that no key names, as the parts of a fit that the job continues.
  bool is_hashed_in(const Source& other, bool named) const {
    const Keys values = keys.flatten();
    return std::ranges::all_of(hashes, [&](const auto& own) {
      const auto is_it = [&](const auto& theirs) { return theirs.second == own.second; };
      return (!named && std::ranges::count(values, Keys(own.first)) > 0) ||
             std::ranges::any_of(other.hashes, is_it);
    });
  }
};

class Comparison {
 public:
  Comparison(const Job& earlier, const Job& later)
      : earlier_(earlier), later_(later), before_(earlier), now_(later) {
    // The later may state that its sites are pinned.
    const Pointer pinned("/fit/pinned");
    if (!before_.keys.contains(pinned) && now_.keys.contains(pinned) && now_.keys[pinned] == true &&
        earlier.fit.sources.size() == later.fit.sources.size())
      now_.keys["fit"].erase("pinned");
  }

  Likeness likeness() const {
    if (earlier_.kind != later_.kind) return Likeness::different;
    if (!before_.keys.is_object() || !now_.keys.is_object())
      return has_same_values() && has_same_task() ? Likeness::unsure : Likeness::different;
    if (has_same_files() || has_same_values_in_other_files()) return Likeness::same;
    return before_.outline() == now_.outline() && before_.is_hashed_in(now_, true)
               ? Likeness::unsure
               : Likeness::different;
  }

 private:
  /// The later release may hash more files. The hash of an array in memory leaves out its labels,
  /// units and description, so the values are compared too. But of the same files, a fit may now
  /// leave out other points, and take more fields from the one that it continues.
  bool has_same_files() const {
    if (before_.keys != now_.keys || !std::ranges::includes(now_.hashes, before_.hashes))
      return false;
    if (std::ranges::any_of(now_.hashes, [](const auto& one) { return is_in_memory(one.first); }))
      return has_same_values();
    return earlier_.kind == JobKind::fit || has_same_inputs();
  }

  bool has_same_values_in_other_files() const {
    return before_.outline() == now_.outline() && before_.is_hashed_in(now_, false) &&
           has_same_values();
  }

  bool has_same_inputs() const {
    return std::ranges::all_of(earlier_.inputs, [&](const auto& input) {
      const auto found = later_.inputs.find(input.first);
      return found == later_.inputs.end() || found->second == input.second ||
             is_tuned(input.first) || is_shifted(input.first);
    });
  }

  /// The inputs, and whatever else of a job may come from an array.
  bool has_same_values() const {
    const auto small_arrays = [&](const Job& job) {
      std::vector<Bytes> parts{encode(job.fit.site_regions)};
      for (const model::Beat& beat : job.problem.beats) {
        parts.push_back(encode(std::vector(beat.receivers.begin(), beat.receivers.end())));
        for (const model::Stimulus& one : beat.stimuli) {
          if (!one.wavelet.empty())
            parts.push_back(encode(Values(one.wavelet.begin(), one.wavelet.end())));
        }
        if (beat.repolarisation) parts.push_back(encode(beat.repolarisation->threshold));
      }
      if (const std::optional<model::Signals>& signals = job.problem.signals)
        parts.push_back(encode(std::tuple(signals->positions, signals->leads)));
      return checksum(encode(parts).view());
    };
    const auto is_kept = [&](const model::Parameter& one) {
      const auto& now = later_.problem.parameters;
      const auto found = std::ranges::find(now, one.name, &model::Parameter::name);
      return found == now.end() || found->uniform == one.uniform || is_tuned(one.name);
    };
    return has_same_inputs() && small_arrays(earlier_) == small_arrays(later_) &&
           std::ranges::all_of(earlier_.problem.parameters, is_kept);
  }

  /// What shows of the keys in a job that has recorded none, as releases up to 0.6.0 did if they
  /// were long.
  bool has_same_task() const {
    const auto task = [](const Job& job) {
      std::vector<std::pair<std::string, std::array<double, 2>>> unknowns;
      for (const fit::Unknown& one : job.fit.unknowns) unknowns.emplace_back(one.name, one.bounds);
      return std::tuple(job.problem.steps, job.fit.iterations, unknowns);
    };
    return task(earlier_) == task(later_);
  }

  /// Whether both have the same number or file at this key.
  bool is_unchanged(const Pointer& key) const {
    if (!before_.keys.contains(key) || !now_.keys.contains(key)) return false;
    const Keys& value = before_.keys[key];
    const Keys hash = before_.hash_of(value);
    return value == now_.keys[key] && (hash.is_null() || hash == now_.hash_of(value)) &&
           !(value.is_string() && is_in_memory(value));
  }

  /// Whether each release works it out from the same velocity.
  bool is_tuned(const std::string& input) const {
    for (const auto& [conductivity, velocity] : velocity_names) {
      if (input != conductivity && input != fit::guess_name(conductivity)) continue;
      for (const char* table : {"model", "tissue"}) {
        if (is_unchanged(Pointer(fmt::format("/{}/{}", table, velocity)))) return true;
      }
    }
    return false;
  }

  /// Whether it is the same lead field. Not every release takes its constant off.
  bool is_shifted(const std::string& input) const {
    for (int number = 0; earlier_.inputs.contains(model::lead_field_name(number)); ++number) {
      if (input != model::lead_field_name(number)) continue;
      return now_.given_leads == hash_of_lead_fields(earlier_).hex() ||
             is_unchanged(Pointer(fmt::format("/signals/lead_fields/{}", number)));
    }
    return false;
  }

  const Job& earlier_;
  const Job& later_;
  Source before_;
  Source now_;
};

/// `later`, with the only pulse that the release of `earlier` had, if it had only one.
Job with_pulses_of(const Job& earlier, Job later) {
  constexpr std::uint32_t first_with_both = 6;
  const model::Problem& problem = earlier.problem;
  if ((problem.upgraded ? problem.settled_numerics : earlier.numerics) >= first_with_both)
    return later;
  for (model::Beat& beat : later.problem.beats) {
    for (model::Stimulus& stimulus : beat.stimuli) {
      if (stimulus.smooth) stimulus.smooth->pulse = model::Pulse::leaking;
    }
  }
  return later;
}

}  // namespace

Likeness compare_sources(const Job& earlier, const Job& later) {
  if (checksum_of(earlier) == checksum_of(with_pulses_of(earlier, later))) return Likeness::same;
  return Comparison(earlier, later).likeness();
}

Hash hash_of_lead_fields(const Job& job) {
  std::vector<std::vector<Hash>> fields;
  for (int number = 0; job.inputs.contains(model::lead_field_name(number)); ++number)
    fields.push_back(job.inputs.at(model::lead_field_name(number)));
  return checksum(encode(fields).view());
}

void abridge(Keys& keys) {
  constexpr std::size_t longest_list = 4096;  // bytes
  if (has_tables(keys)) {
    for (Keys& part : keys) abridge(part);
  } else if (keys.is_array()) {
    const std::string text = keys.dump(-1, ' ', false, Keys::error_handler_t::replace);
    if (text.size() > longest_list)
      keys = fmt::format("<a list that was too long to record: {}>", checksum(text).hex());
  }
}

}  // namespace adhex::control
