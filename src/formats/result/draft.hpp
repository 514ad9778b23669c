// A result's folder while it is written.
//
// A new folder is made beside its place and renamed, so it appears whole. One that exists may be a
// mount point, a shell's working folder, or have an owner and mode of its own. It is filled from
// inside, and the file that describes the others comes last.
#pragma once

#include <filesystem>
#include <string>
#include <string_view>

namespace adhex::formats {

/// Throws a bad-input Failure unless a Draft could be published as `folder`.
void check_vacant(const std::filesystem::path& folder);

/// Throws a bad-input Failure unless write_new_file() could make `file`.
void check_new_file(const std::filesystem::path& file);
/// It appears whole, and replaces nothing.
void write_new_file(const std::filesystem::path& file, std::string_view text);

/// It goes unless it is published.
class Draft {
 public:
  explicit Draft(const std::filesystem::path& folder);
  Draft(const Draft&) = delete;
  Draft& operator=(const Draft&) = delete;
  ~Draft();

  std::filesystem::path path() const { return holder_ / "result"; }
  void write(const std::string& name, std::string_view text) const;
  /// Never replaces a file. Whoever finds the file `last` finds all others too.
  void publish(const std::filesystem::path& last) const;

 private:
  void move_files_in(const std::filesystem::path& last) const;

  std::filesystem::path target_;
  std::filesystem::path holder_;
};

}  // namespace adhex::formats
