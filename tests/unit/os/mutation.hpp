// Seeded inputs for the parsers' tests.
#pragma once

#include <random>
#include <string>

namespace adhex::os {

inline std::string random_text(std::mt19937_64& random, std::size_t size) {
  std::string text(size, '\0');
  for (char& c : text) c = static_cast<char>(random());
  return text;
}

/// `text` with a few bytes changed, or runs of them cut, repeated or made up.
inline std::string mutated(std::mt19937_64& random, std::string text) {
  for (auto edits = 1 + random() % 3; edits > 0 && !text.empty(); --edits) {
    const std::size_t place = random() % text.size();
    const std::size_t length = 1 + random() % 12;
    switch (random() % 5) {
      case 0:
        text[place] = static_cast<char>(text[place] ^ (1 << random() % 8));
        break;
      case 1:
        text.erase(place, length);
        break;
      case 2:
        text.insert(place, text.substr(random() % text.size(), length));
        break;
      case 3:
        text.insert(place, random_text(random, length));
        break;
      default:
        text[place] = text[random() % text.size()];
    }
  }
  return text;
}

}  // namespace adhex::os
