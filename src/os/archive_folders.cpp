#include "os/archive_folders.hpp"

#include <unistd.h>

#include <algorithm>
#include <future>
#include <map>
#include <mutex>
#include <thread>

#include "os/connection.hpp"
#include "os/real_host.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

constexpr std::uint64_t slowest_bytes_per_second = 256 << 10;
/// While some operations hang, later ones get this share of the patience.
constexpr int impatience = 10;
/// Each holds a thread, and perhaps a pack's memory.
constexpr int most_hung = 4;

std::vector<std::string> names_in(const fs::path& folder) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator next(folder, error); !error && next != fs::end(next);
       next.increment(error))
    names.push_back(next->path().filename());
  if (error) {
    throw FileFailure(error.value(),
                      fmt::format("cannot list {}: {}", folder.native(), error.message()));
  }
  return names;
}

/// Runs `work`, and says what its failure means. Only in a folder that is there can an object be
/// missing.
std::optional<ArchiveError> error_of(const Callback& work, const fs::path& folder) {
  using Kind = ArchiveError::Kind;
  try {
    work();
    return std::nullopt;
  } catch (const FileFailure& failure) {
    const int code = failure.code();
    if (code == ENOSPC || code == EDQUOT) return ArchiveError{Kind::full, failure.what()};
    if (code != ENOENT) return ArchiveError{Kind::unusable, failure.what()};
    if (::access(folder.c_str(), F_OK) == 0) return ArchiveError{Kind::missing, failure.what()};
    return ArchiveError{Kind::unusable, fmt::format("it sees no folder {}", folder.native())};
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

  /// `work` moves about so many `bytes`, on another thread.
  void run(const fs::path& folder, std::uint64_t bytes, Callback work, Archive::Done done) {
    const std::uint64_t number = ++begun_;
    const auto hung = std::ranges::count_if(running_, [&](const auto& other) {
      return !other.second.done && other.second.folder == folder;
    });
    running_[number] = {folder, std::move(done)};
    if (hung >= most_hung) return end_soon(number, silence_of(folder));
    const Duration patience = patience_ / (hung > 0 ? impatience : 1) +
                              std::chrono::seconds(bytes / slowest_bytes_per_second);
    time_out(number, patience / time_out_steps, time_out_steps);
    const auto ended = lifetime_.bind(std::bind_front(&Operations::end, this, number));
    try {
      std::thread([way_back = way_back_, work = std::move(work), folder, ended] {
        way_back->post(std::bind_front(ended, error_of(work, folder)));
      }).detach();
    } catch (const std::system_error& error) {
      end_soon(number, {.reason = fmt::format("cannot start a thread: {}", error.what())});
    }
  }

 private:
  struct Running {
    fs::path folder;
    Archive::Done done;  ///< Empty once it has timed out.
  };
  /// So a pause of the whole process counts for one step, and not for the archive's silence.
  static constexpr int time_out_steps = 4;

  static ArchiveError silence_of(const fs::path& folder) {
    return {.reason = fmt::format("{} does not answer", folder.native())};
  }

  void time_out(std::uint64_t number, Duration step, int steps_left) {
    host_.after(step, lifetime_.bind([=, this] {
      const auto running = running_.find(number);
      if (running == running_.end()) return;
      if (steps_left > 1) return time_out(number, step, steps_left - 1);
      std::exchange(running->second.done, {})(silence_of(running->second.folder));
    }));
  }

  void end(std::uint64_t number, const std::optional<ArchiveError>& error) {
    const Archive::Done done = std::move(running_.extract(number).mapped().done);
    if (done) done(error);
  }

  void end_soon(std::uint64_t number, const ArchiveError& error) {
    host_.after({}, lifetime_.bind([=, this] { end(number, error); }));
  }

  RealHost& host_;
  Duration patience_;
  std::shared_ptr<WayBack> way_back_;
  std::uint64_t begun_ = 0;
  std::map<std::uint64_t, Running> running_;
  Lifetime lifetime_;
};

class FolderArchive final : public Archive {
 public:
  FolderArchive(std::shared_ptr<Operations> operations, fs::path folder)
      : operations_(std::move(operations)), folder_(std::move(folder)) {}

  void put(const std::string& name, std::vector<Bytes> parts, Done done) override {
    std::uint64_t size = 0;
    for (const Bytes& part : parts) size += part.size();
    const auto work = [file = folder_ / name, parts = std::move(parts)] {
      write_shared_file(file, parts);
    };
    operations_->run(folder_, size, work, lifetime_.bind(std::move(done)));
  }

  void get(const std::string& name, Range range, Got done) override {
    const auto found = std::make_shared<Bytes>();
    operations_->run(
        folder_, range.size == Range().size ? 0 : range.size,
        [=, file = folder_ / name] { *found = read_file(file, range.first, range.size); },
        lifetime_.bind([found, done = std::move(done)](const std::optional<ArchiveError>& error) {
          done(error ? Bytes() : *found, error);
        }));
  }

  void list(Listed done) override {
    const auto found = std::make_shared<std::vector<std::string>>();
    operations_->run(
        folder_, 0, [found, folder = folder_] { *found = names_in(folder); },
        lifetime_.bind([found, done = std::move(done)](const std::optional<ArchiveError>& error) {
          done(error ? std::vector<std::string>() : std::move(*found), error);
        }));
  }

  void remove(std::vector<std::string> names, Done done) override {
    constexpr std::uint64_t like_bytes_for_each_name = slowest_bytes_per_second / 20;
    const std::uint64_t like_bytes = names.size() * like_bytes_for_each_name;
    const auto work = [folder = folder_, names = std::move(names)] {
      for (const std::string& name : names) {
        const fs::path file = folder / name;
        if (::unlink(file.c_str()) != 0 && errno != ENOENT)
          fail_with_errno("remove", file.native());
      }
    };
    operations_->run(folder_, like_bytes, work, lifetime_.bind(std::move(done)));
  }

 private:
  std::shared_ptr<Operations> operations_;
  fs::path folder_;
  Lifetime lifetime_;
};

}  // namespace

OpenArchive archive_folders(RealHost& host, Duration patience) {
  return [operations = std::make_shared<Operations>(host, patience)](const std::string& location,
                                                                     const std::string& key) {
    return std::make_unique<FolderArchive>(operations, fs::path(location) / key);
  };
}

template <class Work>
auto ArchiveReader::wait_for(Work work, bool may_be_absent, std::uint64_t bytes) const {
  using Found = decltype(work());
  std::packaged_task<Found()> task(std::move(work));
  std::future<Found> found = task.get_future();
  std::thread(std::move(task)).detach();
  constexpr auto glance = std::chrono::milliseconds(50);
  Duration left = archive_patience + std::chrono::seconds(bytes / slowest_bytes_per_second);
  while (found.wait_for(glance) != std::future_status::ready) {
    if (interrupted_()) throw Interrupted();
    left -= glance;
    if (left <= Duration()) bad_input("the archive {} does not answer", location_.native());
  }
  try {
    return found.get();
  } catch (const Failure& failure) {
    const auto* of_file = dynamic_cast<const FileFailure*>(&failure);
    const int code = of_file == nullptr ? 0 : of_file->code();
    if (may_be_absent && (code == ENOENT || code == ENOTDIR || code == EACCES)) return Found();
    bad_input("the archive {} can't be used: {}", location_.native(), failure.what());
  }
}

std::vector<std::string> ArchiveReader::prepare(const std::string& key) const {
  const auto make_and_list = [folder = location_ / key] {
    make_shared_folders(folder);
    return names_in(folder);
  };
  return wait_for(make_and_list, false);
}

std::vector<std::string> ArchiveReader::list(const std::string& key) const {
  return wait_for([folder = location_ / key] { return names_in(folder); }, true);
}

Bytes ArchiveReader::get(const std::string& key, const std::string& name,
                         Archive::Range range) const {
  return wait_for(
      [range, file = location_ / key / name] { return read_file(file, range.first, range.size); },
      true, range.size == Archive::Range().size ? 0 : range.size);
}

}  // namespace adhex::os
