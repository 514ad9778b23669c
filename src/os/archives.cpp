#include "os/archives.hpp"

#include <algorithm>
#include <atomic>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "os/connection.hpp"
#include "os/real_host.hpp"
#include "os/s3_client.hpp"

namespace adhex::os {
namespace {

/// While some operations hang, later ones get this share of the patience.
constexpr int impatience = 10;
/// Each holds a thread, and perhaps a pack's memory.
constexpr int most_hung = 4;
/// Of those that others have overtaken, as on a mount that has been replaced.
constexpr int most_overtaken = 256;

/// The objects of one key.
struct Place {
  std::shared_ptr<ObjectStore> store;
  std::string key;
  std::string folder;                ///< The key's first, with the archive's location.
  std::shared_ptr<MountNote> mount;  ///< It may be null.
};

/// The mount may go during the work, whose outcome then says nothing of the archive.
void work_on_mount(const Callback& work, const Place& place) {
  if (!place.mount) return work();
  const bool is_there = place.store->is_prepared(place.key);
  const std::filesystem::path mount_point = place.mount->check(is_there);
  if (is_there) place.mount->note(mount_point);
  try {
    work();
  } catch (const FileFailure&) {
    place.mount->check(false);
    throw;
  }
  place.mount->check(false);
}

/// Runs `work`, and says what its failure means.
std::optional<ArchiveError> error_of(const Callback& work, const Place& place) {
  using Kind = ArchiveError::Kind;
  try {
    work_on_mount(work, place);
    return std::nullopt;
  } catch (const FileFailure& failure) {
    const int code = failure.code();
    if (code == ENOSPC || code == EDQUOT) return ArchiveError{Kind::full, failure.what()};
    if (code != ENOENT) return ArchiveError{Kind::unusable, failure.what()};
    if (place.store->is_prepared(place.key)) return ArchiveError{Kind::missing, failure.what()};
    return ArchiveError{Kind::unusable, fmt::format("it sees no folder {}", place.folder)};
  } catch (const std::exception& error) {
    return ArchiveError{Kind::unusable, error.what()};
  }
}

/// The way back to the event thread, for threads that may outlive it.
class WayBack {
 public:
  explicit WayBack(RealHost& host) : host_(&host) {}

  void post(Callback callback) {
    const std::scoped_lock lock(mutex_);
    if (host_ != nullptr) host_->post(std::move(callback));
  }
  void close() {
    const std::scoped_lock lock(mutex_);
    host_ = nullptr;
  }

 private:
  std::mutex mutex_;
  RealHost* host_;
};

/// The threads of one node's operations.
class Operations {
 public:
  Operations(RealHost& host, Duration patience)
      : host_(host), patience_(patience), way_back_(std::make_shared<WayBack>(host)) {}
  ~Operations() { way_back_->close(); }
  Operations(const Operations&) = delete;
  Operations& operator=(const Operations&) = delete;

  /// `work` moves about so many `bytes`, on another thread. Its patience begins anew whenever it
  /// calls its argument.
  void run(const Place& place, std::uint64_t bytes, std::function<void(const Callback&)> work,
           Archive::Done done) {
    const std::string& folder = place.folder;
    const std::uint64_t number = ++begun_;
    const int hung = hung_before(folder, bytes);
    const auto has_advanced = std::make_shared<std::atomic<bool>>();
    running_[number] = {folder, std::move(done), has_advanced, bytes};
    // They may hang for ever, so another tries now and then.
    if (hung >= most_hung && host_.now() - last_tried_[folder] < patience_ * hung / most_hung)
      return end_soon(number, silence_of(folder));
    if (hung > 0) last_tried_[folder] = host_.now();
    const Duration patience = patience_ / (hung > 0 ? impatience : 1) +
                              std::chrono::seconds(bytes / slowest_bytes_per_second);
    time_out(number, patience / time_out_steps, time_out_steps);
    const auto ended = lifetime_.bind(std::bind_front(&Operations::end, this, number));
    try {
      std::thread([way_back = way_back_, work = std::move(work), place, ended, has_advanced] {
        const Callback advanced = [&] { *has_advanced = true; };
        way_back->post(std::bind_front(ended, error_of([&] { work(advanced); }, place)));
      }).detach();
    } catch (const std::system_error& error) {
      end_soon(number, {.reason = fmt::format("cannot start a thread: {}", error.what())});
    }
  }

 private:
  struct Running {
    std::string folder;
    Archive::Done done;  ///< Empty once it has timed out.
    std::shared_ptr<std::atomic<bool>> has_advanced;
    std::uint64_t bytes = 0;
    /// Operations below about this size have gone well since it timed out.
    std::uint64_t overtaken_below = 0;
  };
  /// So a pause of the whole process counts for one step, and not for the archive's silence.
  static constexpr int time_out_steps = 10;

  static ArchiveError silence_of(const std::string& folder) {
    return {.reason = fmt::format("{} does not answer", folder)};
  }

  /// Those that are a reason to expect a new one of this size to hang too.
  int hung_before(const std::string& folder, std::uint64_t bytes) const {
    int all = 0;
    int overtaken = 0;
    for (const auto& [number, other] : running_) {
      if (other.done || other.folder != folder) continue;
      ++all;
      if (bytes < other.overtaken_below) ++overtaken;
    }
    return all - std::min(overtaken, most_overtaken);
  }

  void time_out(std::uint64_t number, Duration step, int steps_left) {
    host_.after(step, lifetime_.bind([=, this] {
      const auto running = running_.find(number);
      if (running == running_.end()) return;
      if (running->second.has_advanced->exchange(false))
        return time_out(number, step, time_out_steps);
      if (steps_left > 1) return time_out(number, step, steps_left - 1);
      last_tried_[running->second.folder] = host_.now();
      std::exchange(running->second.done, {})(silence_of(running->second.folder));
    }));
  }

  void end(std::uint64_t number, const std::optional<ArchiveError>& error) {
    const Running ended = std::move(running_.extract(number).mapped());
    for (auto& [earlier, other] : running_) {
      if (!error && earlier < number && !other.done && other.folder == ended.folder)
        other.overtaken_below =
            std::max(other.overtaken_below, 2 * ended.bytes + slowest_bytes_per_second);
    }
    if (running_.empty()) last_tried_.clear();
    if (ended.done) ended.done(error);
  }

  void end_soon(std::uint64_t number, const ArchiveError& error) {
    host_.after({}, lifetime_.bind([=, this] { end(number, error); }));
  }

  RealHost& host_;
  Duration patience_;
  std::shared_ptr<WayBack> way_back_;
  std::uint64_t begun_ = 0;
  std::map<std::uint64_t, Running> running_;
  std::map<std::string, Duration> last_tried_;  ///< By folder, while some hang.
  Lifetime lifetime_;
};

class RealArchive final : public Archive {
 public:
  RealArchive(std::shared_ptr<Operations> operations, Place place)
      : operations_(std::move(operations)), place_(std::move(place)) {}

  void put(const std::string& name, std::vector<Bytes> parts, Done done) override {
    std::uint64_t size = 0;
    for (const Bytes& part : parts) size += part.size();
    const auto work = [place = place_, name, parts = std::move(parts)](const Callback& advanced) {
      place.store->put(place.key, name, parts, advanced);
    };
    operations_->run(place_, size, work, lifetime_.bind(std::move(done)));
  }

  void get(const std::string& name, Range range, Got done) override {
    const auto found = std::make_shared<Bytes>();
    operations_->run(
        place_, range.size == Range().size ? 0 : range.size,
        [=, place = place_](const Callback& advanced) {
          *found = place.store->get(place.key, name, range, advanced);
        },
        lifetime_.bind([found, done = std::move(done)](const std::optional<ArchiveError>& error) {
          done(error ? Bytes() : *found, error);
        }));
  }

  void list(Listed done) override {
    const auto found = std::make_shared<std::vector<std::string>>();
    operations_->run(
        place_, 0,
        [found, place = place_](const Callback& advanced) {
          *found = place.store->list(place.key, advanced);
        },
        lifetime_.bind([found, done = std::move(done)](const std::optional<ArchiveError>& error) {
          done(error ? std::vector<std::string>() : std::move(*found), error);
        }));
  }

  void remove(std::vector<std::string> names, Done done) override {
    const auto work = [place = place_, names = std::move(names)](const Callback& advanced) {
      place.store->remove(place.key, names, advanced);
    };
    operations_->run(place_, 0, work, lifetime_.bind(std::move(done)));
  }

 private:
  std::shared_ptr<Operations> operations_;
  Place place_;
  Lifetime lifetime_;
};

}  // namespace

/// The last store is kept, and with it a bucket's connections.
OpenArchive real_archives(RealHost& host, Duration patience,
                          const std::shared_ptr<MountNote>& mount) {
  const auto operations = std::make_shared<Operations>(host, patience);
  const auto last = std::make_shared<std::pair<std::string, std::shared_ptr<ObjectStore>>>();
  return [=](const std::string& location, const std::string& key) {
    if (!last->second || last->first != location) *last = {location, open_store(location)};
    const std::string folder = std::filesystem::path(location) / first_folder_of(key);
    const bool is_noted = mount && !is_bucket(location) && mount->archive() == location;
    return std::make_unique<RealArchive>(
        operations, Place{last->second, key, folder, is_noted ? mount : nullptr});
  };
}

ArchiveReader::ArchiveReader(const ClusterConfig& cluster, const std::filesystem::path& data)
    : ArchiveReader(cluster.archive) {
  if (!is_bucket(location_)) mount_ = std::make_shared<MountNote>(cluster, data);
}

template <class Work>
auto ArchiveReader::wait_for(Work work, bool may_be_absent, std::uint64_t bytes) const {
  using Found = std::invoke_result_t<Work, ObjectStore&, Callback>;
  const auto has_advanced = std::make_shared<std::atomic<bool>>();
  std::packaged_task<Found()> task([=, store = store_, mount = mount_] {
    // The last try must end before the wait below does, so that its error is told.
    const auto last_try = std::chrono::steady_clock::now() + archive_patience * 3 / 4;
    while (true) {
      try {
        if (mount && !mount->leads_to_noted_folder()) mount->check(true);
        return work(*store, [&] { *has_advanced = true; });
      } catch (const FileFailure& failure) {
        if (failure.code() != EAGAIN || std::chrono::steady_clock::now() > last_try) throw;
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(500));
    }
  });
  std::future<Found> found = task.get_future();
  std::thread(std::move(task)).detach();
  constexpr auto glance = std::chrono::milliseconds(50);
  Duration left = archive_patience + std::chrono::seconds(bytes / slowest_bytes_per_second);
  while (found.wait_for(glance) != std::future_status::ready) {
    if (interrupted_()) throw Interrupted();
    left = has_advanced->exchange(false) ? archive_patience : left - glance;
    if (left <= Duration()) bad_input("the archive {} does not answer", location_);
  }
  try {
    return found.get();
  } catch (const std::runtime_error& failure) {
    const auto* of_file = dynamic_cast<const FileFailure*>(&failure);
    const int code = of_file == nullptr ? 0 : of_file->code();
    if (may_be_absent && (code == ENOENT || code == ENOTDIR || (code == EACCES && skips_others_)))
      return Found();
    const std::string why =
        fmt::format("the archive {} can't be used: {}", location_, failure.what());
    if (code == EPERM) throw Refusal(why);
    bad_input("{}", why);
  }
}

std::vector<std::string> ArchiveReader::prepare(const std::string& key) const {
  const auto make_and_list = [key](ObjectStore& store, const Callback& advanced) {
    store.prepare(key);
    return store.list(key, advanced);
  };
  return wait_for(make_and_list, false);
}

void ArchiveReader::mark(const std::string& key, const std::string& name) const {
  wait_for(
      [=](ObjectStore& store, const Callback& advanced) { store.put(key, name, {}, advanced); },
      false);
}

std::vector<std::string> ArchiveReader::list(const std::string& key) const {
  return wait_for(
      [=](ObjectStore& store, const Callback& advanced) { return store.list(key, advanced); },
      true);
}

Bytes ArchiveReader::get(const std::string& key, const std::string& name,
                         Archive::Range range) const {
  return wait_for([=](ObjectStore& store,
                      const Callback& advanced) { return store.get(key, name, range, advanced); },
                  true, range.size == Archive::Range().size ? 0 : range.size);
}

ArchiveReader ArchiveReader::without_others() const {
  ArchiveReader reader = *this;
  reader.skips_others_ = true;
  return reader;
}

}  // namespace adhex::os
