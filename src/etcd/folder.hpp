// The files in a node's `records/` folder. All calls block, and throw a Failure if the disk fails.
//
//   member-<generation>-<life>/   etcd's own data; that of an ended life is read once, then removed
//   copy                          the best copy that ended lives have left; it only moves forward
//   entered, known, identity      see Holding
//   address                       the node's, for a backup to find the member
//   order, answer, backup         to and from the operator (see orders.hpp)
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "etcd/table.hpp"

namespace adhex::etcd {

/// With a format version and a checksum. Reading gives nothing if the file is missing, and throws
/// a bad-input Failure if it is damaged or of a newer format.
void write_copy(const std::filesystem::path& file, const Copy& copy);
std::optional<Copy> read_copy(const std::filesystem::path& file);

class Folder {
 public:
  explicit Folder(const std::filesystem::path& data) : path_(data / "records") {}

  std::filesystem::path file(const std::string& name) const { return path_ / name; }
  std::filesystem::path member(std::int64_t generation, Life life) const;

  struct Leftover {
    std::filesystem::path path;
    std::int64_t generation;
  };
  std::vector<Leftover> members() const;

  /// What the files say, apart from the members' folders.
  Holding read() const;
  /// Makes `copy` the node's copy unless that would be a step back, and updates `holding`.
  void keep_if_better(const Copy& copy, Holding& holding) const;
  void write_roster(const std::string& name, const Roster& roster) const;
  /// A crash leaves all of `member` or nothing.
  void remove(const std::filesystem::path& member) const;

 private:
  std::filesystem::path path_;
};

}  // namespace adhex::etcd
