#include "os/mounts.hpp"

#include <algorithm>
#include <charconv>
#include <iterator>
#include <sstream>

namespace adhex::os {
namespace {

/// The kernel writes a space as \040.
std::string unescaped_path(std::string path) {
  for (std::size_t at = 0; (at = path.find('\\', at)) != path.npos && at + 4 <= path.size(); ++at) {
    unsigned char code = 0;
    std::from_chars(path.data() + at + 1, path.data() + at + 4, code, 8);
    path.replace(at, 4, 1, static_cast<char>(code));
  }
  return path;
}

}  // namespace

/// A line is "id parent device root folder options... - type source options".
std::vector<Mount> read_mounts(std::istream& listing) {
  std::vector<Mount> mounts;
  for (std::string line; std::getline(listing, line);) {
    std::istringstream stream(line);
    const std::vector<std::string> words{std::istream_iterator<std::string>(stream), {}};
    const auto dash = std::ranges::find(words, "-");
    if (dash - words.begin() < 5 || words.end() - dash < 3) continue;
    mounts.push_back({unescaped_path(words[3]), unescaped_path(words[4]), dash[1], words.back()});
  }
  return mounts;
}

}  // namespace adhex::os
