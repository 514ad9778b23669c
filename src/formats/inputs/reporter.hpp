// Where the code that reads one array leaves its notes and doubts.
#pragma once

#include <string>
#include <vector>

#include "protocol/doubt.hpp"

namespace adhex::formats {

struct Reporter {
  std::string name;  ///< Of the array, for notes. The caller's blaming() puts it before a refusal.
  const Accepted& accepted;
  std::vector<std::string>& notes;

  void note(const std::string& text) const { notes.push_back(name + ": " + text); }
  void doubt(const Doubt& doubt) const { note(raise_doubt(accepted, doubt)); }
};

}  // namespace adhex::formats
