#include "fit/register_file.hpp"

#include <utility>

#include "base/error.hpp"
#include "halo/unsound.hpp"
#include "model/guarded.hpp"

namespace adhex::fit {

const Values& Registers::read(const std::string& name) const {
  const auto found = values_.find(name);
  if (found == values_.end()) bad_input("the job lacks the array {}", name);
  if (parities_.contains(name)) read_.insert(name);
  of_beat_.insert(name);
  return found->second;
}

const Fields& Registers::read_only(std::span<const std::string> names) const {
  for (const std::string& name : names) {
    if (contains(name)) read(name);
  }
  return values_;
}

Values& Registers::operator[](const std::string& name) {
  if (parities_.contains(name)) verify(name);
  parities_.erase(name);
  read_.erase(name);
  written_.insert(name);
  return values_[name];
}

Values& Registers::at(const std::string& name) {
  ADHEX_CHECK(contains(name));
  return (*this)[name];
}

std::pair<Values&, Parity&> Registers::with_parity(const std::string& name) {
  if (written_.erase(name) > 0) parities_.emplace(name, parity(name));
  read(name);
  return {values_.at(name), parities_.at(name)};
}

void Registers::put(const std::string& name, Values values, Parity parity) {
  (*this)[name] = std::move(values);
  written_.erase(name);
  parities_[name] = parity;
}

void Registers::erase(const std::string& name) {
  if (read_.erase(name) > 0) verify(name);
  values_.erase(name);
  parities_.erase(name);
  written_.erase(name);
}

void Registers::seal() {
  for (const std::string& name : std::exchange(written_, {}))
    parities_[name] = parity_of(std::as_bytes(std::span(values_.at(name))));
}

void Registers::check() const {
  check_names();
  for (const std::string& name : std::exchange(read_, {})) verify(name);
}

void Registers::check_for_save() const {
  for (const std::string& name : of_beat_) {
    if (parities_.contains(name)) read_.insert(name);
  }
  check();
}

void Registers::note_saved(const std::string& name) { saved_parities_[name] = parity(name); }

void Registers::check_as_saved(const std::string& name) const {
  const auto saved = saved_parities_.find(name);
  if (saved != saved_parities_.end() && contains(name) && saved->second != parity(name))
    throw halo::Unsound(name + " has been written since it was saved");
}

void Registers::keep_only(const std::set<std::string, std::less<>>& kept) {
  saved_parities_.clear();
  read_.clear();
  of_beat_.clear();
  std::erase_if(values_, [&](const auto& entry) { return !kept.contains(entry.first); });
  std::erase_if(parities_, [&](const auto& entry) { return !kept.contains(entry.first); });
  std::erase_if(written_, [&](const std::string& name) { return !kept.contains(name); });
  seal();
}

Parity Registers::parity(const std::string& name) const {
  const auto sealed = parities_.find(name);
  return sealed != parities_.end() ? sealed->second
                                   : parity_of(std::as_bytes(std::span(values_.at(name))));
}

/// Each name is held twice. One that has changed would pass for an array that the job lacks.
void Registers::check_names() const {
  auto sealed = parities_.begin();
  for (const auto& [name, values] : values_) {
    if (sealed != parities_.end() && sealed->first == name) {
      ++sealed;
    } else if (!written_.contains(name)) {
      model::throw_corrupted("arrays' names");
    }
  }
}

void Registers::verify(const std::string& name) const {
  model::check_parity(name,
                      parity_of(std::as_bytes(std::span(values_.at(name)))) ^ parities_.at(name));
}

}  // namespace adhex::fit
