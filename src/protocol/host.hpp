// All that protocol logic may ask of the world. It touches no socket, clock, thread or disk itself,
// so the same code runs on real machines (src/os) and in the seeded simulator (tests/sim).
//
// Every call is made, and every callback runs, on the node's one event thread. A callback never
// runs inside the call that registered it.
#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/bytes.hpp"

namespace adhex {

using NodeName = std::string;
using Duration = std::chrono::microseconds;
using Callback = std::function<void()>;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

/// No node's name has this mark.
inline constexpr char twin_mark = '@';
inline NodeName twin_name(const NodeName& node, const std::string& address) {
  return node + twin_mark + address;
}
inline NodeName without_twin_mark(const NodeName& name) {
  return name.substr(0, name.find(twin_mark));
}

/// Where a process says that it runs. Two machines can give one host name as their address.
struct Site {
  std::string address;
  std::string machine;  ///< If it is known.

  bool differs_from(const Site& other) const {
    return address != other.address ||
           (!machine.empty() && !other.machine.empty() && machine != other.machine);
  }
};

/// Separate streams of messages between nodes. Only nodes can use them.
enum class Channel : std::uint8_t { ghosts, work, driver, store, cluster, records };

/// What clients can call.
enum class Service : std::uint8_t { jobs, pieces };

/// Whom a client's credentials name.
struct User {
  std::string name;
  bool is_operator = false;

  /// The owner of the inputs that they upload: see Job::owner.
  std::string owner() const { return is_operator ? "" : name; }
};

struct Task;

/// What follows from a task.
struct Sequel {
  std::vector<Task> tasks;  ///< Of the same group.
  Callback done;            ///< For the event thread, if there is anything to tell it.
};

/// One unit of computing. The pool runs the waiting task of the `group` that has had the least
/// time lately, and within a group the one of lowest `rank`.
struct Task {
  Callback work;  ///< Runs on a compute thread. It must not throw, or call the Host.
  std::function<void(Duration spent)> done;
  std::uint64_t group = 0;
  std::int64_t rank = 0;
  double cost = 0;  ///< Estimated seconds, by which a simulated clock moves.
  /// Called if `work` outlasts the patience. Nothing can stop it, so another thread takes its
  /// place, and `done` may still follow. Without this callback, the node stops.
  Callback overdue;
  /// If it is given, it is called in place of `done`, on the thread and under the rules of `work`.
  /// So one task can lead to the next without the event thread.
  std::function<Sequel(Duration spent)> then;
  /// It is kept for as long as any of the callbacks can be called.
  std::shared_ptr<const void> owner;
  /// For a short task whose data may still be in a core's cache: the number of the thread that
  /// should run it, ahead of other threads' lower ranks. An idle thread may take it all the same.
  std::optional<int> thread;
  /// Its part in its group's recent work, if that is known. It is cut for that part of the threads.
  double share = 0;

  /// So long that no slow or crowded machine comes near it.
  Duration patience() const {
    return std::chrono::minutes(1) +
           std::chrono::duration_cast<Duration>(std::chrono::duration<double>(500 * cost));
  }
};

/// Whole files under the node's data folder. Names are relative, and may hold '/'. Operations on
/// one name take effect in the order in which they were asked for.
class Disk {
 public:
  virtual ~Disk() = default;
  using Written = std::function<void(std::optional<std::string> error)>;
  /// Replaces the file atomically. `done` gets nothing once it is synced, or else what went wrong.
  void write(const std::string& name, std::vector<Bytes> parts, Written done) {
    write_checked(name, std::move(parts), {}, std::move(done));
  }
  /// Whether the parts still are what they were meant to be. It may run on any thread.
  using IsIntact = std::function<bool(std::span<const Bytes> parts)>;
  /// The same, but the file is replaced only if `is_intact` holds after the parts were written.
  virtual void write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                             Written done) = 0;
  struct Contents {
    std::optional<Bytes> bytes;
    bool missing = false;  ///< The disk says that there is no such file. An error says nothing.
  };
  virtual void read(const std::string& name, std::function<void(Contents)> done) = 0;
  /// For a file whose read hangs: later operations no longer wait for it, and waiting reads fail.
  virtual void abandon_reads(const std::string& /*name*/) {}
  /// Drops what is cached of the file, so that the next read shows what the disk itself holds.
  virtual void evict(const std::string& name) = 0;
  /// One that fails is tried again, until the name is written anew.
  virtual void remove(const std::string& name) = 0;
  /// Makes the names in `folder` outlast a power cut. An earlier process may have died before that.
  virtual void sync(const std::string& folder,
                    std::function<void(std::optional<std::string> error)> done) = 0;
  struct Entry {
    std::string name;
    std::uint64_t size;
  };
  /// Every file below `folder`, or nothing if an error may have hidden some.
  using Listing = std::optional<std::vector<Entry>>;
  virtual void list(const std::string& folder, std::function<void(Listing)> done) = 0;
  virtual std::uint64_t free_bytes() const = 0;
  /// What would be free if it held nothing but the cluster's records; 0 if that is not known.
  virtual std::uint64_t size() const = 0;
  /// Whether it has been found to fail or to hang.
  virtual bool fails() const { return false; }
  /// A file whose read or write never ends, though the disk serves on. Empty if there is none.
  virtual std::string stuck_file() const { return {}; }

  /// An error ends in these words if it is only for lack of room.
  static constexpr std::string_view is_full = "the disk is full";
  /// And in these if the file is stuck.
  static constexpr const char* file_hangs = "one of its files hangs";
  /// And in these if the parts were not intact, which is no fault of the disk.
  static constexpr const char* parts_changed = "the bytes changed in memory while they waited";
};

/// Why a node may be silent, as far as its machine's own answers show.
enum class Absence : std::uint8_t {
  dead,     ///< Its machine has just refused a connection.
  paused,   ///< Its machine takes what is sent, but the process may not be running.
  cut_off,  ///< Its machine does not answer.
};

/// Seconds that the node's process has used, or has been denied, since it began.
struct Usage {
  // Of the compute threads together.
  double pool = 0;       ///< Processor time.
  double polling = 0;    ///< The part of that in which they waited for each other.
  double run_delay = 0;  ///< For which they were ready, and had no core.
  double job_tasks = 0;  ///< What the ended tasks of all jobs took.
  double chores = 0;     ///< What those of no job took.
  // The processor time of the event thread, and of all others, which are chiefly the disk's.
  double event_own = 0;
  double event_system = 0;
  double background = 0;
  // Of the mean core that it may use. These count from earlier.
  double stolen = 0;
  double other_processes = 0;
};

class Host {
 public:
  virtual ~Host() = default;

  virtual const NodeName& name() const = 0;
  /// Monotonic, and comparable on this node only. A Task may call it too.
  virtual Duration now() const = 0;
  virtual void after(Duration delay, Callback callback) = 0;
  virtual std::uint64_t random() = 0;

  /// Best effort: a message may be lost, late, repeated or overtaken, but one that arrives is
  /// undamaged. A node may send to itself.
  virtual void send(const NodeName& to, Channel channel, Bytes message) = 0;
  using Listener = std::function<void(const NodeName& from, const Bytes& message)>;
  /// A listener that throws a Failure has its message dropped and logged.
  virtual void listen(Channel channel, Listener listener) = 0;
  /// Tells where a node listens, as "host:port".
  virtual void learn_address(const NodeName& node, const std::string& address) = 0;
  /// Gives the name to the process at `site`, or with nothing to any process. The messages of
  /// another with that name then come from twin_name(), and answers reach it there.
  virtual void bind_name(const NodeName& /*node*/, const std::optional<Site>& /*site*/) {}
  /// Counts as a use of the link to `node`, so that it is not closed as idle. Nothing is sent. If
  /// there is no link, it is opened only with `open`.
  virtual void keep_link(const NodeName& /*node*/, bool /*open*/) {}
  /// When any part of a message last came from `node`.
  virtual std::optional<Duration> last_heard(const NodeName& node) const = 0;
  /// It is current only while something is being sent to the node, or if a link has just closed.
  virtual Absence absence(const NodeName& node) const = 0;

  /// Call `reply` at most once, now or later. A handler that throws a Failure sends it as the
  /// reply.
  using Reply = std::function<void(Bytes)>;
  using Handler = std::function<void(const User& user, const Bytes& request, Reply reply)>;
  virtual void serve(Service service, Handler handler) = 0;

  virtual void compute(Task task) = 0;
  virtual int threads() const = 0;
  /// Nothing if the host does not measure it. It takes some tens of microseconds.
  virtual std::optional<Usage> usage() { return std::nullopt; }
  virtual Disk& disk() = 0;
};

/// Guards an object's callbacks: those made by bind() do nothing once the object is gone.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;
  Lifetime& operator=(const Lifetime&) = delete;

  template <class F>
  auto bind(F callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

  /// Calls `tick` every `period`, first after one period.
  void repeat(Host& host, Duration period, Callback tick) const {
    host.after(period, bind([this, &host, period, tick = std::move(tick)] {
                 repeat(host, period, tick);
                 tick();
               }));
  }

 private:
  std::shared_ptr<char> alive_ = std::make_shared<char>();
};

}  // namespace adhex
