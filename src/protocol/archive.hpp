// An archive is a place outside the cluster, such as a shared folder, that outlives all its
// machines. This is all that the logic in src/archive may ask of it: whole objects that never
// change. There is no rename, lock or append, so an object store can be an archive too.
//
// Every call is made, and every callback runs, on the node's event thread. Every callback runs,
// even if the archive hangs, unless the Archive has been destroyed. An operation that has failed
// may still take effect later.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/fields.hpp"
#include "protocol/host.hpp"

namespace adhex {

inline bool is_bucket(std::string_view location) { return location.starts_with("s3://"); }

/// How a job is to use an archive.
struct ArchiveUse {
  std::string location;  ///< A folder's absolute path, or s3://bucket/prefix.
  Duration period{};     ///< Between two steps of one evaluation.
  /// Of the same fit under an earlier release, to go on from if the job has no state. Often empty.
  std::string earlier_key;
  enum class Keeps : std::uint8_t {
    everything,
    /// Only a fit's inputs and iterations. Nothing waits for a write, or fails with the archive.
    iterations,
    iterations_on_call,  ///< Likewise, but it is not read, nor written until ChangeJob says so.
  };
  Keeps keeps = Keeps::everything;
  ADHEX_FIELDS(location, period, earlier_key, keeps)

  bool keeps_everything() const { return keeps == Keeps::everything; }
};

/// What has become of a job's archive, in words for the user.
struct ArchiveNews {
  std::string taken_up;  ///< What the job went on from, such as "iteration 12". It may be empty.
  std::string has;       ///< The furthest that the archive is known to have.
  std::vector<std::string> warnings;
  ADHEX_FIELDS(taken_up, has, warnings)
};

/// How far a lasting cluster's archive is behind.
struct ArchiveStatus {
  std::string location;
  std::uint64_t jobs_behind = 0;  ///< It lacks their inputs, their last iteration or their end.
  double seconds_behind = 0;      ///< For which this leader has known of the oldest such lack.
  ADHEX_FIELDS(location, jobs_behind, seconds_behind)
};

struct ArchiveError {
  enum class Kind : std::uint8_t {
    unusable,   ///< The archive itself fails, hangs or is absent.
    elsewhere,  ///< The folder lacks an object by which it is known, so it may be another.
    full,
    missing,  ///< It answers, and has no such object.
    damaged,  ///< An object is cut off, or does not have its hash.
    cluster,  ///< A node fell silent or its store failed, which is no fault of the archive's.
  };
  Kind kind = Kind::unusable;
  std::string reason;  ///< In words for the user.
  ADHEX_FIELDS(kind, reason)

  /// Whether one object is at fault, so that trying it again is of no use.
  bool is_of_object() const { return kind == Kind::missing || kind == Kind::damaged; }
};

/// The objects of one key, which is usually a job's. Their names have no '/'.
class Archive {
 public:
  virtual ~Archive() = default;

  using Done = std::function<void(std::optional<ArchiveError>)>;
  /// The object appears whole or not at all, and is durable once `done` runs. An unfinished put may
  /// leave an object whose name is `name` with a suffix.
  virtual void put(const std::string& name, std::vector<Bytes> parts, Done done) = 0;

  struct Range {
    std::uint64_t first = 0;
    std::uint64_t size = std::numeric_limits<std::uint64_t>::max();
  };
  using Got = std::function<void(Bytes, std::optional<ArchiveError>)>;
  /// Gives as much of the range as the object has.
  virtual void get(const std::string& name, Range range, Got done) = 0;

  using Listed = std::function<void(std::vector<std::string>, std::optional<ArchiveError>)>;
  /// Shows every put that had ended when it was called, and the folders below the key.
  virtual void list(Listed done) = 0;

  /// In their order, up to the first error. An object that is absent is no error.
  virtual void remove(std::vector<std::string> names, Done done) = 0;
};

/// A key is a path of folders. A client makes the first, so that no node can mistake a file system
/// which is not mounted for an empty archive. The others come and go with their objects.
inline std::string first_folder_of(const std::string& key) { return key.substr(0, key.find('/')); }

/// Opens the part of the archive at `location` that has this key. It does no I/O.
using OpenArchive =
    std::function<std::unique_ptr<Archive>(const std::string& location, const std::string& key)>;

/// A whole archive, for a command that reads it. Each call blocks, and throws a Failure if the
/// archive fails. What is absent is empty. Any number of threads may call at once.
class ArchiveContents {
 public:
  virtual ~ArchiveContents() = default;
  virtual std::vector<std::string> list(const std::string& key) const = 0;
  virtual Bytes get(const std::string& key, const std::string& name) const = 0;
};

}  // namespace adhex
