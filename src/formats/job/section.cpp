#include "formats/job/section.hpp"

#include <toml++/toml.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "formats/arrays/options.hpp"
#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

void require_shallow(int depth) {
  if (depth > deepest_job_file) bad_input("it nests deeper than the limit of {}", deepest_job_file);
}

Json from_toml(const toml::node& node, int depth) {
  require_shallow(depth);
  Json tree = node.is_table() ? Json::object() : Json::array();
  if (const auto* table = node.as_table()) {
    for (const auto& [key, value] : *table) tree[key.str()] = from_toml(value, depth + 1);
    return tree;
  }
  if (const auto* array = node.as_array()) {
    for (const auto& value : *array) tree.push_back(from_toml(value, depth + 1));
    return tree;
  }
  if (const auto* text = node.as_string()) return text->get();
  if (const auto* integer = node.as_integer()) return integer->get();
  if (const auto* real = node.as_floating_point()) return real->get();
  if (const auto* boolean = node.as_boolean()) return boolean->get();
  bad_input("line {}: no key takes a date or a time; put text in quotes", node.source().begin.line);
}

/// Whether `rest` could go on with a key: a quoted part, or a bare part and another dot. What
/// follows a number's decimal point never can.
bool continues_key(std::string_view rest) {
  const std::size_t part = rest.find_first_not_of(" \t");
  const std::size_t end = rest.find_first_of(".\"',=]}#\n");
  if (end == std::string_view::npos) return false;
  return rest[end] == '.' ? end > part : rest[end] == '"' || rest[end] == '\'';
}

/// toml++ recurses once for each part of a dotted key, with no limit of its own.
void require_short_keys(std::string_view text) {
  int parts = 0;
  for (std::size_t at = 0; at < text.size(); ++at) {
    if (text[at] == '\n') parts = 0;
    if (text[at] != '.' || !continues_key(text.substr(at + 1))) continue;
    if (++parts > 10'000) require_shallow(parts);
  }
}

/// JSON itself lets a repeated key hide the first.
Json parse_json(std::string_view text) {
  using Event = Json::parse_event_t;
  std::vector<std::set<std::string>> tables;
  return Json::parse(text, [&](int depth, Event event, const Json& parsed) {
    require_shallow(depth);
    if (event == Event::object_start) tables.emplace_back();
    if (event == Event::object_end) tables.pop_back();
    if (event == Event::key && !tables.back().insert(parsed.get<std::string>()).second) {
      bad_input("the key {} is given twice in one table", excerpt(parsed.dump()));
    }
    return true;
  });
}

}  // namespace

Json parse_document(std::string_view text, Syntax syntax) {
  if (text.size() > most_job_file_bytes) {
    bad_input("it is past the limit of {} bytes for a job file", most_job_file_bytes);
  }
  try {
    if (syntax == Syntax::json) return parse_json(text);
    require_short_keys(text);
    return from_toml(toml::parse(text), 0);
  } catch (const toml::parse_error& error) {
    bad_input("line {}, column {}: {}", error.source().begin.line, error.source().begin.column,
              error.description());
  } catch (const Json::exception& error) {
    bad_input("{}", excerpt(error.what(), 300));
  }
}

void fold_declarations(Json& value, const std::string& key) {
  const std::string last = key.substr(key.rfind('.') + 1);
  const bool is_input = last.starts_with("observed") || last == "electrodes" ||
                        last == "receivers" || last == "positions" || last == "wavelet";
  if (!value.is_structured() || key == "inputs") return;
  if (!is_input || value.is_array()) {
    for (const auto& [name, part] : value.items()) {
      if (!part.is_structured() || is_input) continue;
      const std::string joint = key.empty() ? "" : ".";
      fold_declarations(part, value.is_array() ? fmt::format("{}[{}]", key, name)
                                               : fmt::format("{}{}{}", key, joint, name));
    }
    return;
  }
  Names keys(declaration_keys.begin(), declaration_keys.end());
  keys.emplace_back("data");
  const Section table = Entry(&value, key).section(keys);
  Options declaration;
  for (const std::string name : declaration_keys) {
    const Entry entry = table[name];
    const bool is_text = name == "frame" || name == "order" || name.ends_with("unit");
    if (entry) declaration[name] = is_text ? entry.text() : fmt::to_string(entry.number());
  }
  value = *table["data"].array_name().array() + spelled_as_options(declaration);
}

void Entry::reject(std::string_view wanted) const {
  const std::string key = key_.empty() ? "a job" : key_;
  if (value_ == nullptr) bad_input("{} is missing; it must be {}", key, wanted);
  const std::string found = value_->is_number_float() ? fmt::to_string(value_->get<double>())
                                                      : excerpt(value_->dump(), 60);
  bad_input("{} must be {}, not {}", key, wanted, found);
}

double Entry::number() const {
  if (value_ == nullptr || !value_->is_number() || !std::isfinite(value_->get<double>())) {
    reject("a finite number");
  }
  return value_->get<double>();
}

double Entry::positive() const {
  if (!(number() > 0)) reject("above 0");
  return number();
}

double Entry::between(double least, double most) const {
  if (number() < least || number() > most) {
    reject(std::isinf(most) ? fmt::format("{} or more", least)
                            : fmt::format("from {} to {}", least, most));
  }
  return number();
}

int Entry::whole(int least, int most) const {
  const double value = value_ != nullptr && value_->is_number() ? value_->get<double>() : NAN;
  if (value != std::floor(value) || value < least || value > most) {
    reject(fmt::format("a whole number from {} to {}", least, most));
  }
  return static_cast<int>(value);
}

bool Entry::boolean() const {
  if (value_ == nullptr || !value_->is_boolean()) reject("true or false");
  return value_->get<bool>();
}

std::string Entry::text() const {
  if (!is_text()) reject("text in quotes");
  return value_->get<std::string>();
}

std::size_t Entry::choice(const Names& choices) const {
  const auto chosen = std::ranges::find(choices, text());
  if (chosen == choices.end()) {
    bad_input("{} cannot be \"{}\"; {}", key_, excerpt(text()), suggestion(text(), choices));
  }
  return chosen - choices.begin();
}

Point Entry::point() const {
  const auto parts = three();
  return {parts[0].number(), parts[1].number(), parts[2].number()};
}

FieldSpec Entry::field() const {
  if (is_text()) return array_name();
  if (value_ == nullptr || !value_->is_number()) reject("a number or the name of an array's file");
  return {key_, number()};
}

FieldSpec Entry::array_name() const {
  if (!is_text() || text().empty()) reject("the name of an array's file");
  return {key_, text()};
}

std::vector<Entry> Entry::list(std::size_t longest) const {
  if (value_ == nullptr) return {};
  if (!is_list()) return {*this};
  if (value_->size() > longest) {
    bad_input("{} has {} entries, past the limit of {}", key_, value_->size(), longest);
  }
  std::vector<Entry> entries;
  for (const Json& value : *value_) {
    entries.emplace_back(&value, fmt::format("{}[{}]", key_, entries.size()));
  }
  return entries;
}

std::array<Entry, 3> Entry::three() const {
  if (!is_list() || value_->size() != 3) reject("a list of three, for x, y and z");
  const std::vector<Entry> parts = list(3);
  return {parts[0], parts[1], parts[2]};
}

Section Entry::section(const Names& keys) const {
  if (value_ == nullptr) return Section(*this);
  if (!value_->is_object()) reject("a table");
  for (const auto& item : value_->items()) {
    if (std::ranges::find(keys, item.key()) != keys.end()) continue;
    bad_input("unknown key {}; {}", peek(excerpt(item.key())).key(), suggestion(item.key(), keys));
  }
  return Section(*this);
}

Names Entry::names() const {
  if (value_ == nullptr) return {};
  if (!value_->is_object()) reject("a table");
  Names names;
  for (const auto& item : value_->items()) names.push_back(item.key());
  return names;
}

Entry Entry::peek(const std::string& name) const {
  const bool given = value_ != nullptr && value_->contains(name) && !value_->at(name).is_null();
  return {given ? &value_->at(name) : nullptr, key_.empty() ? name : key_ + "." + name};
}

}  // namespace adhex::formats
