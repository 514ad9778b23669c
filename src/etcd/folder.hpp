// The files in a node's `records/` folder. All calls block, and throw a Failure if the disk fails.
//
//   member-<generation>-<life>/   etcd's own data; that of an ended life is read once, then removed
//   copy                          the best copy that ended lives have left; it only moves forward
//   entered, known, identity      see Holding
//   set-aside/                    copies that have lost to another line of the records
//   kept-member-...               says that the same befell that folder, which could not be read
//   address                       the node's, for a backup to find the member
//   first-start                   left by the command that has just made the cluster
//   order, answer, backup         to and from the operator (see orders.hpp)
//
// A `copy`, `entered` or `known` of a newer format stays, and `copy-1` and so on stand in for it.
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
    bool is_kept = false;

    bool is_set_back_by(const Roster& roster) const {
      return is_kept || roster.position.generation - generation >= setback_leap;
    }
  };
  std::vector<Leftover> members() const;

  /// Has an unread folder stay, although the node goes on without it.
  void keep(const Leftover& leftover) const;

  /// What the files say, apart from the members' folders.
  Holding read() const;
  /// Only `known` and `disk`.
  Holding read_line() const;
  /// See Holding::came_after.
  Past last_generation() const;
  /// Where this release has its `copy`, `entered` or `known`.
  std::filesystem::path own_file(const std::string& name) const;
  /// Makes `copy` the node's copy unless that would be a step back, and updates `holding`.
  /// If the winner may lack something of the loser, that is set aside.
  void keep_if_better(const Copy& copy, Holding& holding) const;
  /// Keeps `copy` as a backup that only the operator removes.
  void set_aside(const Copy& copy) const;
  /// The same for the node's copy, whose roster is given.
  void set_own_copy_aside(const Roster& roster) const;
  std::filesystem::path aside(const Roster& roster) const;
  /// Of `life`, or of any if that is not known.
  bool has_set_aside(const ClusterLife& life = {}) const;
  /// Empty folders look the same at a cluster's first start as after any later one. So only the
  /// command that has made the cluster and starts it can say that no job has had an id yet.
  void note_first_start() const;
  bool is_first_start() const;
  void end_first_start() const;
  /// A name that the node has picked itself is a guess, until it has had a seat or is given. The
  /// note lies beside this folder, so that a guess stays one if the folder is lost.
  void note_guessed_name() const;
  bool has_guessed_name() const;
  void confirm_name() const;
  void write_roster(const std::string& name, const Roster& roster) const;
  /// A crash leaves all of `member` or nothing.
  void remove(const std::filesystem::path& member) const;

 private:
  std::optional<Copy> read_own(const std::string& name, Holding& holding) const;
  std::filesystem::path keeping_note(const std::filesystem::path& member) const;

  std::filesystem::path path_;
};

}  // namespace adhex::etcd
