// The files in a node's `records/` folder. All calls block, and throw a Failure if the disk fails.
//
//   member-<generation>-<life>/   etcd's own data; that of an ended life is read once, then removed
//   copy                          the best copy that ended lives have left; it only moves forward
//   entered, known, identity      see Holding
//   set-aside/                    copies that a setback or another life of the cluster has
//   outranked address                       the node's, for a backup to find the member order,
//   answer, backup         to and from the operator (see orders.hpp)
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

/// Whether `newer` may lack what `older` has, although it outranks it.
bool is_set_back(const Roster& newer, const Roster& older);

class Folder {
 public:
  explicit Folder(const std::filesystem::path& data) : path_(data / "records") {}

  std::filesystem::path file(const std::string& name) const { return path_ / name; }
  std::filesystem::path member(std::int64_t generation, Life life) const;

  struct Leftover {
    std::filesystem::path path;
    std::int64_t generation;

    bool is_set_back_by(const Roster& roster) const {
      return roster.position.generation - generation >= setback_leap;
    }
  };
  std::vector<Leftover> members() const;

  /// What the files say, apart from the members' folders.
  Holding read() const;
  /// Makes `copy` the node's copy unless that would be a step back, and updates `holding`.
  /// If a setback or another life of the cluster lies between the two, the loser is set aside.
  void keep_if_better(const Copy& copy, Holding& holding) const;
  /// Keeps `copy` as a backup that only the operator removes.
  void set_aside(const Copy& copy) const;
  std::filesystem::path aside(const Roster& roster) const;
  void write_roster(const std::string& name, const Roster& roster) const;
  /// A crash leaves all of `member` or nothing.
  void remove(const std::filesystem::path& member) const;

 private:
  std::filesystem::path path_;
};

}  // namespace adhex::etcd
