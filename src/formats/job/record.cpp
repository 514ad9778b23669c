#include "formats/job/record.hpp"

#include <fmt/chrono.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <fstream>
#include <span>

#include "control/source.hpp"
#include "formats/arrays/columns.hpp"
#include "formats/arrays/dtype.hpp"
#include "formats/arrays/elements.hpp"
#include "formats/inputs/declaration.hpp"
#include "formats/inputs/recording_header.hpp"
#include "formats/job/section.hpp"
#include "formats/limits.hpp"
#include "formats/memo.hpp"
#include "formats/parallel.hpp"
#include "formats/text.hpp"
#include "protocol/release.hpp"

namespace adhex::formats {
namespace {

namespace fs = std::filesystem;

/// checksum() of bytes that come in parts.
class RunningChecksum {
 public:
  RunningChecksum() { XXH3_128bits_reset(state_.get()); }
  void add(const void* bytes, std::int64_t size) { XXH3_128bits_update(state_.get(), bytes, size); }
  Hash result() const {
    const XXH128_hash_t hash = XXH3_128bits_digest(state_.get());
    return {hash.high64, hash.low64};
  }

 private:
  std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> state_{XXH3_createState(),
                                                                  XXH3_freeState};
};

/// checksum() of a file, which may be far larger than the memory.
Hash checksum_of_file(const fs::path& path) {
  RunningChecksum sum;
  std::ifstream file(path, std::ios::binary);
  for (std::vector<char> part(limits::mebibyte / 4); file;) {
    file.read(part.data(), std::ssize(part));
    sum.add(part.data(), file.gcount());
  }
  if (!file.eof()) bad_input("cannot read {}", path.string());
  return sum.result();
}

/// An axis of an array in memory. Its stride is in bytes.
struct Stretch {
  std::int64_t count;
  std::int64_t stride;
};

bool is_in_fortran_order(const std::vector<Stretch>& axes, std::int64_t size) {
  for (const auto [count, stride] : axes) {
    if (stride != size) return false;
    size *= count;
  }
  return axes.size() > 1;
}

/// Adds the `size` bytes at each index, with the last axis varying fastest.
void add_values(const char* first, std::span<const Stretch> axes, std::int64_t size,
                RunningChecksum& sum) {
  if (axes.empty()) return sum.add(first, size);
  for (std::int64_t i = 0; i < axes.front().count; ++i)
    add_values(first + i * axes.front().stride, axes.subspan(1), size, sum);
}

/// What a unit does to its numbers. So none at all is the same as "ms", "mV" or "mm".
std::string effect_of_unit(const std::string& unit) {
  for (const char* own : {"ms", "mV", "mm"}) {
    if (const auto change = find_unit_change(unit, own)) return fmt::format("{:g}", (*change)(1));
  }
  return unit;
}

/// Only without those that change nothing.
Names without_units(Names names) {
  for (std::string& name : names) {
    const std::string unit = unit_in_brackets(name);
    if (!unit.empty() && effect_of_unit(unit) == effect_of_unit(""))
      name = trimmed(name.substr(0, name.find_last_of("([")));
  }
  return names;
}

void add_recorded_values(const Array& array, RunningChecksum& sum) {
  // Beyond this, single precision would blur what tells two recordings apart.
  constexpr double largest_single = 1e4;
  const auto add_all = [&](std::span<double> values) {
    for (double& value : values) {
      if (std::abs(value) < largest_single) value = static_cast<float>(value);
      if (is_missing_time(value)) value = INFINITY;
    }
    sum.add(values.data(), std::ssize(std::as_bytes(values)));
  };
  const auto add = [&](double value) { add_all({&value, 1}); };
  for_each_batch(array.view, [&](std::span<double> values) {
    if (array.convert) std::ranges::transform(values, values.begin(), std::cref(array.convert));
    add_all(values);
  });
  Json words = without_units(array.headings);
  for (const auto* axes : {&array.description.axes, &array.description.scalars}) {
    for (const Axis& axis : *axes) {
      std::ranges::for_each(axis.coordinates, add);
      words.push_back({axis.name, effect_of_unit(axis.unit), without_units(axis.labels)});
    }
  }
  const std::string text = words.dump(-1, ' ', false, Json::error_handler_t::replace);
  sum.add(text.data(), std::ssize(text));
  if (!array.affine) return;
  for (const auto& row : *array.affine) std::ranges::for_each(row, add);
}

std::map<std::string, std::string> checked_hashes(const Arrays& arrays, const Names& names) {
  std::vector<Hash> found(names.size());
  parallel_for(names.size(), 0, [&](std::size_t i) { found[i] = hash_of(arrays, names[i]); });
  std::map<std::string, std::string> hashes;
  for (std::size_t i = 0; i < names.size(); ++i) {
    const std::string& hash = hashes[names[i]] = found[i].hex();
    const auto stated = arrays.hashes.find(names[i]);
    // An array in memory is named after its key, so the name says nothing of which it is.
    if (arrays.memory.contains(names[i])) continue;
    if (stated == arrays.hashes.end() || stated->second == hash) continue;
    bad_input(
        "{} has changed since the job was settled: its hash is {}, and inputs.hashes has {}. Put "
        "the file back, or make a new job of it",
        names[i], hash, stated->second);
  }
  return hashes;
}

void require_stated_model(const JobFile& file, const model::Problem& problem) {
  const auto stated = file.model_versions.find(file.model);
  if (stated == file.model_versions.end() || stated->second == problem.model_version) return;
  bad_input(
      "the job was settled with version {} of {}, and this is version {}. Use that one, or remove "
      "inputs.model_versions to make a new job of it",
      excerpt(stated->second), file.model, problem.model_version);
}

void write_defaults(const JobFile& file, Json& keys) {
  keys["model"]["name"] = file.model;
  for (const auto& [name, spec] : file.parameters) {
    const bool given =
        spec.is_velocity || (keys.contains("tissue") && keys["tissue"].contains(name));
    if (given || spec.number() == nullptr || std::ranges::count(fibre_names, name) > 0) continue;
    keys["model"][name] = *spec.number();
  }
  if (!file.accepted.empty()) keys["accept"] = file.accepted;
}

void write_layout(const model::Problem& problem, Json& keys) {
  keys["grid"]["shape"] = problem.grid.shape;
  keys["grid"]["spacing"] = problem.grid.spacing;
  keys["grid"]["origin"] = problem.grid.origin;
  keys["time"]["dt"] = problem.dt;
  keys["time"]["steps"] = problem.steps;
  keys["time"].erase("duration");
}

}  // namespace

Hash hash_in_memory(const ArrayView& view) {
  RunningChecksum sum;
  std::vector<Stretch> axes;
  for (std::size_t axis = 0; axis < view.shape.size(); ++axis) {
    if (view.shape[axis] > 1 && view.strides[axis] == 0) {
      const char repeated = static_cast<char>(axis);  // A broadcast's repeats are not read.
      sum.add(&repeated, 1);
    } else if (view.shape[axis] != 1) {
      axes.push_back({view.shape[axis], view.strides[axis]});
    }
  }
  std::int64_t size = Dtype(view.dtype).size();
  if (is_in_fortran_order(axes, size)) {
    sum.add("F", 1);  // Or else an array and its transpose would have one hash.
    std::ranges::reverse(axes);
  }
  for (; !axes.empty() && axes.back().stride == size; axes.pop_back()) size *= axes.back().count;
  add_values(static_cast<const char*>(view.data), axes, size, sum);
  return sum.result();
}

Hash hash_of(const Arrays& arrays, const std::string& name) {
  if (arrays.excerpts.contains(name)) return arrays.excerpts.at(name);
  if (arrays.memory.contains(name)) return hash_in_memory(arrays.memory.at(name)->view);
  return Memo::recall(arrays.memo.get(), "hash " + name,
                      [&] { return checksum_of_file(array_file_of(arrays.folder / name)); });
}

std::string shift_by(const Options& description) {
  const auto stated = [&](const char* key) {
    return description.contains(key) ? description.at(key) : "";
  };
  return fmt::format("{}{}", parse_number(stated("offset")).value_or(0) + 0.0,
                     stated("frame") == "LPS" ? " in LPS" : "");
}

RecordingMark mark_of_recording(const Arrays& arrays, const std::string& name) {
  return Memo::recall(arrays.memo_for(name), "values " + name, [&] {
    const ArrayPtr array =
        arrays.memory.contains(name) ? arrays.memory.at(name) : open_array(arrays.folder / name);
    RunningChecksum sum;
    add_recorded_values(*array, sum);
    for (const auto& [kind, later] : array->later) {
      if (later.points) add_recorded_values(*later.points, sum);
    }
    const std::string unit = effect_of_unit(unit_of_recording(with_clock_as_axis(*array, {})));
    const auto gain = array->declared.find("gain");
    const bool has_gain = gain != array->declared.end() && parse_number(gain->second) != 1;
    return RecordingMark{sum.result().hex(), has_gain ? gain->second + " * " + unit : unit,
                         shift_by(array->declared)};
  });
}

std::vector<FieldSpec> recordings_of(const Entry& beat) {
  std::vector<FieldSpec> recordings;
  for (const char* key : {"observed", "electrodes", "observed_traces", "observed_signals",
                          "observed_repolarisation", "observed_apd"}) {
    if (beat.peek(key).is_text()) recordings.push_back({key, beat.peek(key).text()});
  }
  return recordings;
}

void read_inputs(const Entry& entry, JobFile& job) {
  Arrays& arrays = job.arrays;
  // Only results and stored jobs use those after "replaced", and only 0.3.0 used "guesses".
  const Section table =
      entry.section({"folder", "hashes", "model_versions", "replaced", "continued_fields",
                     "recordings", "orienting", "lead_fields", "guesses"});
  if (table["folder"]) arrays.folder /= table["folder"].text();
  for (const std::string& name : table["hashes"].names()) {
    arrays.hashes[name] = table["hashes"].peek(name).text();
  }
  for (const std::string& key : table["replaced"].names()) {
    // A key that has had several images has a prime for each later one.
    job.grid.replaced.push_back(
        {key.substr(0, key.find('\'')), table["replaced"].peek(key).array_name().value});
  }
  for (const std::string& model : table["model_versions"].names()) {
    job.model_versions[model] = table["model_versions"].peek(model).text();
  }
}

bool has_array(const Arrays& arrays, const std::string& name) {
  std::error_code unreadable;
  return arrays.memory.contains(name) || arrays.hashes.contains(name) ||
         fs::is_regular_file(array_file_of(arrays.folder / name), unreadable);
}

void record(const JobFile& file, Prepared& prepared) {
  Names names = prepared.arrays;
  for (const auto& excerpt : file.arrays.excerpts) names.push_back(excerpt.first);
  prepared.hashes = file.arrays.watch().guard([&] { return checked_hashes(file.arrays, names); });
  require_stated_model(file, prepared.job.problem);
  Json keys = Json::parse(file.keys);
  const Json replaced = keys.value(Json::json_pointer("/inputs/replaced"), Json::object());
  write_defaults(file, keys);
  write_layout(prepared.job.problem, keys);
  keys["inputs"] = {{"folder", fs::weakly_canonical(fs::current_path() / file.arrays.folder)},
                    {"hashes", prepared.hashes},
                    {"model_versions", {{file.model, prepared.job.problem.model_version}}}};
  const Json beats = file.kind == JobKind::fit ? keys.value("beat", Json::array()) : Json::array();
  for (const Entry& beat : Entry(&beats, "beat").list(limits::beats)) {
    Json& marks = keys["inputs"]["recordings"].emplace_back(Json::object());
    for (const FieldSpec& recording : recordings_of(beat)) {
      const std::string& name = *recording.array();
      if (!prepared.hashes.contains(name)) continue;
      const auto [values, unit, shift] = mark_of_recording(file.arrays, name);
      marks[recording.key] = {{"values", values}, {"unit", unit}, {"shift", shift}};
      if (prepared.follows_turned && std::ranges::count(prepared.turned, name) > 0)
        marks[recording.key]["orients"] = true;
    }
  }
  if (prepared.given_leads) keys["inputs"]["lead_fields"] = prepared.given_leads->hex();
  for (const FieldSpec& image : file.grid.replaced) {
    const std::string& name = *image.array();
    if (file.kind == JobKind::fit && prepared.follows_turned && image.key.starts_with("beat[") &&
        !file.arrays.memory.contains(name) && std::ranges::count(prepared.turned, name) > 0)
      keys["inputs"]["orienting"][name] = image.key;
  }
  if (file.kind == JobKind::fit && !file.fit.unfitted.empty()) {
    keys["inputs"]["continued_fields"] = file.fit.unfitted;
    for (const auto& [name, bounds] : file.fit.earlier_bounds) keys["fit"]["bounds"][name] = bounds;
  }
  for (const std::string& key : Entry(&replaced, "").names()) {
    if (std::ranges::count(prepared.turned, replaced[key].get<std::string>()) == 0) continue;
    keys["inputs"]["replaced"][key] = replaced[key];
  }
  const auto as_text = [&] { return keys.dump(-1, ' ', false, Json::error_handler_t::replace); };
  if (as_text().size() > most_recorded_bytes) control::abridge(keys);
  prepared.job.provenance.keys = as_text();
  stamp(prepared.job);
}

void stamp(Job& job) {
  job.provenance.release = release_number();
  job.provenance.date = std::time(nullptr);
}

Json recorded_keys(const Job& job) {
  return job.provenance.keys.empty() ? Json() : parse_document(job.provenance.keys, Syntax::json);
}

std::vector<std::string> continued_fields(const Job& job) {
  const Json keys = recorded_keys(job);
  Names names;
  for (const Entry& name :
       Entry(&keys, "").peek("inputs").peek("continued_fields").list(limits::inputs))
    names.push_back(name.text());
  return names;
}

std::optional<std::string> date_text(std::int64_t date) {
  if (date <= 0 || date >= std::int64_t{1} << 37) return std::nullopt;
  return fmt::format("{:%FT%TZ}", fmt::gmtime(static_cast<std::time_t>(date)));
}

}  // namespace adhex::formats
