#include "formats/job/earlier_fields.hpp"

#include <algorithm>

#include "formats/blame.hpp"
#include "formats/job/guesses.hpp"
#include "formats/job/record.hpp"
#include "formats/job/sections.hpp"
#include "formats/result/array_file.hpp"

namespace adhex::formats {
namespace {

/// What an array of that name in a result's folder may be called.
Names array_names(const std::string& folder, const std::string& name) {
  const std::string stem = std::filesystem::path(folder) / name;
  return {stem + extension(ArrayFormat::npy), stem + extension(ArrayFormat::nifti),
          stem + extension(ArrayFormat::hdf5)};
}

/// What follows a file's name: its member and its options.
std::string choice_in(const std::string& name) {
  return name.starts_with('<') ? "" : name.substr(array_file_of(name).string().size());
}

enum class Guess : std::uint8_t { same, result, other, unknown };

class EarlierFit {
 public:
  EarlierFit(const Entry& folder, const Json& result, const JobFile& job)
      : folder_(folder), result_(result), job_(job) {}

  bool moved(const std::string& name) const {
    return at("/kind") == "fit" && std::ranges::count(at("/outputs"), Json(name)) > 0;
  }

  /// From a fit before it, and so without writing it.
  bool took(const std::string& name) const {
    const Json& from = at("/keys/fit/continue_from");
    if (!from.is_string() || moved(name)) return false;
    const auto took_as = [&](const std::string& key) {
      return std::ranges::any_of(array_names(from, key), [&](const std::string& array) {
        return at("/keys/inputs/hashes").contains(array) && written(key) != array;
      });
    };
    return took_as(name) || (velocity_names.contains(name) && took_as(velocity_names.at(name)));
  }

  /// If its keys are not known, it is taken to have kept the ratio.
  bool moved_the_ratio() const {
    const Json& named = at("/keys/fit/parameters");
    return !named.is_null() && std::ranges::count(named, Json(fit::scale_name)) == 0;
  }

  /// Whether the job has the guess that the earlier fit had.
  Guess guess(const std::string& name) const {
    const bool is_fibre = name == fit::fibres_name;
    const FieldSpec& now = is_fibre && job_.fibres
                               ? *job_.fibres
                               : job_.parameters.at(is_fibre ? fibre_names[0] : name);
    if (now.array() != nullptr && !has_array(job_.arrays, *now.array())) return Guess::same;
    if (now.array() != nullptr &&
        is_its_result(now.is_velocity ? velocity_names.at(name) : name, *now.array()))
      return Guess::result;
    if (!at("/keys").is_object()) return Guess::unknown;
    const Json& before = written(now.is_velocity ? velocity_names.at(name) : name);
    if (before.is_string()) return compare(name, before, now);
    if (is_fibre) {
      const Point fibre = before.is_null() ? Point{1, 0, 0} : Entry(&before, name).point();
      return has_mark(name, now, mark_of_numbers({fibre.begin(), fibre.end()}));
    }
    return before.is_number() ? has_mark(name, now, mark_of_numbers({before.get<double>()}))
                              : Guess::other;
  }

  std::string source() const { return at("/keys/fit/continue_from"); }

 private:
  const Json& at(const std::string& path) const {
    static const Json none;
    const Json::json_pointer pointer(path);
    return result_.contains(pointer) ? result_[pointer] : none;
  }

  const Json& written(const std::string& key) const {
    const Json& in_tissue = at("/keys/tissue/" + key);
    return in_tissue.is_null() ? at("/keys/model/" + key) : in_tissue;
  }

  Guess has_mark(const std::string& name, const FieldSpec& now, const std::string& mark) const {
    const auto own = [&] {
      if (now.array() != nullptr)
        return GuessArray(job_.arrays, *now.array(), name, job_.grid).mark();
      if (name != fit::fibres_name) return mark_of_numbers({*now.number()});
      Values fibre;
      for (const std::string& part : fibre_names)
        fibre.push_back(*job_.parameters.at(part).number());
      return mark_of_numbers(fibre);
    };
    return marks_match(own(), mark) ? Guess::same : Guess::other;
  }

  bool is_its_result(const std::string& name, const std::string& array) const {
    const auto values_in = [&](const std::string& one) {
      return GuessArray(job_.arrays, one, name, job_.grid).values();
    };
    return std::ranges::any_of(array_names(folder_.text(), name), [&](const std::string& own) {
      return has_array(job_.arrays, own) && values_in(own) == values_in(array);
    });
  }

  /// A file was hashed whole. An array in memory has a mark, but in 0.2.0 only its memory's hash.
  Guess compare(const std::string& name, const std::string& before, const FieldSpec& now) const {
    const Json& hashes = at("/keys/inputs/hashes");
    const Json& marks = at("/keys/inputs/guesses");
    const std::string* array = now.array();
    if (marks.contains(before)) return has_mark(name, now, Entry(&marks[before], before).text());
    const Guess no_telling = array == nullptr ? Guess::other : Guess::unknown;
    if (!hashes.contains(before)) return no_telling;
    const std::string hash = Entry(&hashes[before], before).text();
    if (before.starts_with('<')) {
      if (array == nullptr) return no_telling;
      const auto same = GuessArray(job_.arrays, *array, name, job_.grid).matches_memory(hash);
      if (!same) return no_telling;
      return *same ? Guess::same : Guess::other;
    }
    if (array != nullptr && hash == hash_of(job_.arrays, *array).hex() &&
        choice_in(before) == choice_in(*array))
      return Guess::same;
    const Arrays earlier{.folder = Entry(&at("/keys/inputs/folder"), "inputs.folder").text()};
    if (has_array(earlier, before) && hash == hash_of(earlier, before).hex())
      return has_mark(name, now, GuessArray(earlier, before, name, job_.grid).mark());
    // Another member of the file may have changed.
    const bool rewritten = array != nullptr && before == *array && choice_in(before).empty();
    return rewritten ? Guess::other : no_telling;
  }

  const Entry& folder_;
  const Json& result_;
  const JobFile& job_;
};

const fit::Unknown* unknown_for(const std::string& name, const JobFile& job) {
  for (const fit::Unknown& unknown : job.fit.settings.unknowns) {
    if (unknown.name == name || std::ranges::count(unknown.targets, name) > 0) return &unknown;
  }
  return nullptr;
}

/// Returns whether to take it.
bool weigh_field(const EarlierFit& earlier, const std::string& name, JobFile& job) {
  const fit::Unknown* unknown = unknown_for(name, job);
  if (unknown != nullptr && !(unknown->is_factor() && earlier.moved_the_ratio())) return false;
  if (!earlier.moved(name) && !earlier.took(name)) return false;
  const Guess guess = earlier.guess(name);
  if (guess == Guess::other || guess == Guess::result) {
    if (unknown == nullptr || guess == Guess::other) job.fit.kept.push_back(name);
    return false;
  }
  if (unknown != nullptr) {
    bad_input(
        "that fit moved sigma_l against sigma_t, and \"scale\" would lose their ratio. Fit both "
        "again, or give its fields as the first guess");
  }
  if (earlier.took(name)) {
    bad_input("that fit took {} from {}, and its result lacks it. Give that field in this job",
              name, earlier.source());
  }
  if (guess == Guess::same) return true;
  bad_input(
      "that fit moved {0}, and there is no telling whether this job has changed it since. Give its "
      "{0} in this job, or fit that too; to keep the job's own, take its arrays without "
      "result.json",
      name);
}

}  // namespace

FieldSpec earlier_field(const Entry& folder, const std::string& name, const Arrays& arrays) {
  const Names names = array_names(folder.text(), name);
  for (const std::string& array : names) {
    if (has_array(arrays, array)) return {folder.key(), array};
  }
  bad_input("{}: there is no {}, .nii or .h5", folder.key(), names.front());
}

Names other_fields_to_take(const Entry& folder, const Json& result, JobFile& job) {
  const EarlierFit earlier(folder, result, job);
  Names names = varying_fields(job);
  blaming(folder.key(), [&] {
    std::erase_if(names, [&](const std::string& name) { return !weigh_field(earlier, name, job); });
  });
  return names;
}

}  // namespace adhex::formats
