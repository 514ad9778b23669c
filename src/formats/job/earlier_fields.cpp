#include "formats/job/earlier_fields.hpp"

#include <algorithm>

#include "formats/blame.hpp"
#include "formats/inputs/fibre.hpp"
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

Hash hash_of_values(const Arrays& arrays, const std::string& name) {
  const auto held = arrays.memory.find(name);
  const ArrayPtr array =
      held == arrays.memory.end() ? open_array(arrays.folder / name) : held->second;
  return hash_in_memory(array->view);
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
    if (now.array() != nullptr)
      return before.is_string() ? compare(before, *now.array()) : Guess::other;
    return (is_fibre ? has_fibre(before) : before == *now.number()) ? Guess::same : Guess::other;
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

  bool has_fibre(const Json& before) const {
    if (before.is_string()) return false;
    const auto fibre =
        unit_fibre(before.is_null() ? Point{1, 0, 0} : Entry(&before, "fibres").point());
    return fibre && std::ranges::equal(*fibre, fibre_names, {}, {}, [&](const std::string& part) {
             return *job_.parameters.at(part).number();
           });
  }

  bool is_its_result(const std::string& name, const std::string& array) const {
    return std::ranges::any_of(array_names(folder_.text(), name), [&](const std::string& own) {
      return has_array(job_.arrays, own) &&
             hash_of_values(job_.arrays, own) == hash_of_values(job_.arrays, array);
    });
  }

  /// A file was hashed whole, and an array in memory by its values.
  Guess compare(const std::string& before, const std::string& now) const {
    const Json& hashes = at("/keys/inputs/hashes");
    if (!hashes.contains(before)) return Guess::unknown;
    const Json& hash = hashes[before];
    if (hash == hash_of(job_.arrays, now).hex() && choice_in(before) == choice_in(now))
      return Guess::same;
    const Hash values = hash_of_values(job_.arrays, now);
    if (before.starts_with('<')) return hash == values.hex() ? Guess::same : Guess::other;
    const Arrays earlier{.folder = Entry(&at("/keys/inputs/folder"), "inputs.folder").text()};
    if (has_array(earlier, before) && hash == hash_of(earlier, before).hex())
      return hash_of_values(earlier, before) == values ? Guess::same : Guess::other;
    // Another member of the file may have changed.
    const bool rewritten = before == now && choice_in(now).empty();
    return rewritten ? Guess::other : Guess::unknown;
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
