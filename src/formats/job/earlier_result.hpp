// The result that `fit.continue_from` names: a folder, or its arrays and result.json in memory.
#pragma once

#include "formats/job/section.hpp"

namespace adhex::formats {

class EarlierResult {
 public:
  /// A folder of arrays alone will do. A result.json of a newer format is bad input.
  EarlierResult(const Entry& folder, const Arrays& arrays);

  /// The job's key that names it.
  const std::string& key() const { return key_; }
  /// The name of its result.json among a job's inputs.
  std::string json_name() const { return folder_ + "/result.json"; }
  bool has_json() const { return !json_.is_null(); }
  /// The value at a path of its result.json, such as "/job/dt", or null.
  const Json& at(const std::string& path) const;
  /// Its spacing and origin, if it has a result.json.
  const std::optional<Grid>& grid() const { return grid_; }

  /// Its array of that name, in any format that can be read.
  std::optional<FieldSpec> find(const std::string& name, const Arrays& arrays) const;
  /// The same. Without one, it is bad input.
  FieldSpec field(const std::string& name, const Arrays& arrays) const;

 private:
  std::string key_;
  std::string folder_;
  Json json_;
  std::optional<Grid> grid_;
};

/// What an array of that name in a result's folder may be called.
Names array_names(const std::string& folder, const std::string& name);

}  // namespace adhex::formats
