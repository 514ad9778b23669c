// The cluster's small records: a linearizable map. A lasting cluster keeps it in etcd, on a few
// nodes called keepers. Only keepers have it, and only they can lead.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/line.hpp"
#include "protocol/view.hpp"

namespace adhex {

struct Record {
  std::string key;
  Bytes value;
  std::int64_t revision = 0;  ///< Of its last change.
};

/// All or nothing. Keep it under 8 MiB and 1,000 entries, with no key changed twice.
struct Transaction {
  struct Condition {
    std::string key;
    std::int64_t revision;  ///< 0: the key does not exist.
  };
  std::vector<Condition> conditions;
  std::vector<Record> puts;
  std::vector<std::string> erases;
};

struct Committed {
  enum class Status : std::uint8_t {
    done,
    conflict,  ///< A condition failed, and nothing changed.
    unknown,   ///< No answer in time: it may have happened, or may happen yet.
  };
  Status status = Status::unknown;
  std::int64_t revision = 0;  ///< Of the puts, if done.
};

/// Records that an operator has set back, to a backup or by accepting a loss, come with a
/// record of this prefix and a number. It is at least 100 above that of any earlier one.
inline constexpr const char* setback_prefix = "state/setback/";

struct RecordsHealth {
  std::vector<NodeName> keepers;
  std::string warning;   ///< For `adhex status`: what is at risk, or why nothing is served.
  bool lagging = false;  ///< This node's member has lately failed to serve while others did.
  bool lone = false;  ///< On a keeper: a write may be on only one disk, so nothing counts as saved.
  std::vector<NodeName> with_set_aside;  ///< Keepers that hold records which have lost to these.
  /// On a keeper: former keepers that an order may wait for. Its records need not name them.
  std::set<NodeName> replaced;
  std::set<NodeName> failing;  ///< On a keeper: those of the `keepers` that could not vote now.
  ADHEX_FIELDS(keepers, warning, lagging, lone, with_set_aside, replaced, failing)
};

/// Used on the event thread. Every call is answered, within a few seconds.
class Records {
 public:
  virtual ~Records() = default;
  /// Whether this node is a keeper at present. Calls on other nodes fail.
  virtual bool is_keeper() const = 0;
  /// The records whose keys start with `prefix`, sorted by key; nothing if they can't be had now.
  virtual void load(const std::string& prefix,
                    std::function<void(std::optional<std::vector<Record>>)> done) = 0;
  /// The same without those whose keys go on with `but`, which then cost no time.
  virtual void load_all_but(const std::string& prefix, const std::string& but,
                            std::function<void(std::optional<std::vector<Record>>)> done) {
    load(prefix, [left_out = prefix + but, done = std::move(done)](auto found) {
      const auto is_left_out = [&](const Record& one) { return one.key.starts_with(left_out); };
      if (found) std::erase_if(*found, is_left_out);
      done(std::move(found));
    });
  }
  /// As load() at less cost, but it may show a change that is then lost. Act on it only by a commit
  /// that is conditional on what it showed.
  virtual void peek(const std::string& prefix,
                    std::function<void(std::optional<std::vector<Record>>)> done) {
    load(prefix, std::move(done));
  }
  virtual void commit(Transaction transaction, std::function<void(Committed)> done) = 0;
  /// Runs `saved` once all commits so far are on disks in two zones, or only one zone is up. That
  /// may be at once, or only after a keeper has been replaced. Callbacks run in order.
  virtual void once_in_two_zones(const Callback& saved) { saved(); }
  /// Every node passes on each view, by which lost or draining keepers are replaced.
  virtual void set_view(const View& view) = 0;
  /// The line that this keeper serves. Records that can't fork have no marks, and no life.
  virtual Line line() const { return {}; }
  /// Whether this node may obey a leader of `line`, as far as it knows the records.
  virtual bool follows(const Line& /*line*/) const { return true; }
  virtual RecordsHealth health() const = 0;
};

}  // namespace adhex
