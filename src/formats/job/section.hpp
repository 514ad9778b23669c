// One table of a job file. It knows its own place, so every refusal names the key in full, and it
// is opened with the list of its keys, so none is ever ignored.
#pragma once

#include <nlohmann/json.hpp>

#include <string>
#include <vector>

#include "formats/job_file.hpp"

namespace adhex::formats {

using Json = nlohmann::json;
using Names = std::vector<std::string>;

/// A job's text as one tree, whichever its syntax.
Json parse_document(std::string_view text, Syntax syntax);

/// Turns each input that a table describes, `{ data = "ecg.csv", rate = 500 }`, into one name with
/// options. All other code knows only that form.
void fold_declarations(Json& value, const std::string& key = "");

class Section;

/// The value of one key. Each reading refuses a value of another kind, and a missing one.
class Entry {
 public:
  Entry(const Json* value, std::string key) : value_(value), key_(std::move(key)) {}

  explicit operator bool() const { return value_ != nullptr; }
  const std::string& key() const { return key_; }
  bool is_text() const { return value_ != nullptr && value_->is_string(); }
  bool is_boolean() const { return value_ != nullptr && value_->is_boolean(); }
  bool is_number() const { return value_ != nullptr && value_->is_number(); }
  bool is_list() const { return value_ != nullptr && value_->is_array(); }
  bool is_table() const { return value_ != nullptr && value_->is_object(); }

  double number() const;
  double positive() const;
  double between(double least, double most) const;
  int whole(int least, int most) const;
  bool boolean() const;
  std::string text() const;
  /// The place in `choices` of its text.
  std::size_t choice(const Names& choices) const;
  Point point() const;
  FieldSpec field() const;
  FieldSpec array_name() const;
  /// A value that is no list counts as a list of one, and a missing one as an empty list.
  std::vector<Entry> list(std::size_t longest) const;
  std::array<Entry, 3> three() const;
  /// A missing table counts as an empty one.
  Section section(const Names& keys) const;
  /// The keys of a table that may have any.
  Names names() const;
  /// A key of this table, before the list of its keys is known.
  Entry peek(const std::string& name) const;

  [[noreturn]] void reject(std::string_view wanted) const;

 private:
  const Json* value_;
  std::string key_;
};

class Section {
 public:
  explicit Section(Entry table) : table_(std::move(table)) {}
  Entry operator[](const std::string& name) const { return table_.peek(name); }
  const std::string& key() const { return table_.key(); }

 private:
  Entry table_;
};

}  // namespace adhex::formats
