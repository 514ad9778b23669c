// Whether the files that a job reads have stayed as they were. Any thread may use one.
#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "base/fork.hpp"
#include "base/hash.hpp"
#include "formats/read_faults.hpp"

namespace adhex::formats {

class FileWatch {
 public:
  /// To call before the file is first read.
  void add(const std::filesystem::path& file);
  /// The same, and stores through a mapping count as changes too.
  void add_with_mappings(const std::filesystem::path& file);

  /// Which file has since been written, replaced or removed, or could not be read.
  std::optional<std::string> find_change() const;

  /// work(), unless a file has changed by its end. That is bad input, and explains any failure.
  template <class Work>
  auto guard(const Work& work) const {
    try {
      auto made = work();
      require_unchanged();
      return made;
    } catch (...) {
      require_unchanged();
      throw;
    }
  }

 private:
  /// Its device, inode, size, and the times of its last changes.
  using Signature = std::array<std::int64_t, 5>;
  static Signature signature_of(const std::filesystem::path& file);
  void require_unchanged() const;

  mutable ForkSafeMutex mutex_;
  std::map<std::filesystem::path, Signature> files_;
  std::map<std::filesystem::path, Hash> contents_;  ///< Of those whose times miss such stores.
  std::uint64_t faults_ = count_read_faults();
};

}  // namespace adhex::formats
