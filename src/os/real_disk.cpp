#include "os/real_disk.hpp"

#include <spdlog/spdlog.h>
#include <asio/post.hpp>

#include <algorithm>

#include "os/own_folder.hpp"

namespace adhex::os {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t writing_threads = 6;
constexpr std::size_t reading_threads = 4;
constexpr auto remove_again_after = std::chrono::seconds(5);

bool is_unfinished(const fs::path& file) { return file.native().ends_with(unfinished_suffix); }

bool is_absence(const std::error_code& error) {
  return error == std::errc::no_such_file_or_directory;
}

/// Files may come and go meanwhile. Returns false if an error may have hidden one.
template <class Visit>
bool for_each_file(const fs::path& folder, Visit visit) {
  bool whole = true;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; entry != end; entry.increment(error)) {
    std::error_code unknown;
    if (entry->is_directory(unknown)) {
      whole = for_each_file(entry->path(), visit) && whole;
    } else {
      visit(entry->path());
    }
  }
  return whole && (!error || is_absence(error));
}

}  // namespace

RealDisk::RealDisk(asio::io_context& io, const fs::path& folder)
    : io_(io),
      folder_(fs::absolute(folder)),
      lock_(lock_folder(folder)),
      writers_(writing_threads),
      readers_(reading_threads) {
  for_each_file(folder_, [](const fs::path& file) {
    std::error_code ignored;
    if (is_unfinished(file)) fs::remove(file, ignored);
  });
}

fs::path RealDisk::path_of(const std::string& name) const {
  const fs::path relative(name);
  const auto is_hidden = [](const fs::path& part) { return part.native().starts_with('.'); };
  if (relative.is_absolute() || name.find('\0') != std::string::npos || is_unfinished(relative) ||
      std::any_of(relative.begin(), relative.end(), is_hidden)) {
    fail("'{}' is no name of a file in the data folder", name);
  }
  return folder_ / relative;
}

bool RealDisk::is_mounted() const {
  std::error_code error;
  return fs::exists(folder_ / lock_name, error);
}

template <class Result, class Work>
void RealDisk::enqueue(asio::thread_pool& threads, const std::string& name, Work work,
                       std::function<void(Result)> done) {
  auto result = std::make_shared<Result>();
  const auto attempt = [result, work = std::move(work)](const Callback& ended) {
    try {
      *result = work();
    } catch (const std::exception& failure) {
      spdlog::warn("{}", failure.what());
    }
    ended();
  };
  enqueue(name, {&threads, attempt, [result, done = std::move(done)] {
                   if (done) done(std::move(*result));
                 }});
}

void RealDisk::enqueue(const std::string& name, Operation operation) {
  std::deque<Operation>& queue = queues_[name];
  queue.push_back(std::move(operation));
  if (queue.size() == 1) run_first(name);
}

void RealDisk::run_first(const std::string& name) {
  Operation& first = queues_[name].front();
  first.number = ++operations_begun_;
  const Callback ended = [this, name, number = first.number] {
    asio::post(io_, [this, name, number] {
      if (const auto late = abandoned_.extract(number)) return late.mapped()();
      std::deque<Operation>& queue = queues_[name];
      const Callback done = std::move(queue.front().done);
      queue.pop_front();
      queue.empty() ? void(queues_.erase(name)) : run_first(name);
      done();
    });
  };
  // The thread owns the work, which may still be returning when the operation has ended.
  asio::post(*first.threads, [work = std::move(first.work), ended] { work(ended); });
}

void RealDisk::write_checked(const std::string& name, std::vector<Bytes> parts, IsIntact is_intact,
                             Written done) {
  const auto result = std::make_shared<std::optional<std::string>>();
  const auto work = [this, name, parts = std::move(parts), is_intact = std::move(is_intact),
                     result](const Callback& ended) {
    const auto written = [result, ended](std::optional<std::string> error) {
      *result = std::move(error);
      ended();
    };
    try {
      if (!path_of(name).has_filename()) fail("'{}' names a folder", name);
      small_writes_.write(path_of(name), parts, written, is_intact);
    } catch (const std::exception& failure) {
      written(failure.what());
    }
  };
  removals_.erase(name);
  unremoved_.erase(name);
  enqueue(name, {&writers_, work, [result, done = std::move(done)] {
                   if (done) done(std::move(*result));
                 }});
}

void RealDisk::read(const std::string& name, std::function<void(Contents)> done) {
  const auto work = [this, name]() -> Contents {
    std::error_code error;
    if (fs::is_regular_file(path_of(name), error)) return {read_file(path_of(name))};
    return {.missing = is_absence(error) && is_mounted()};
  };
  enqueue(readers_, name, work, std::move(done));
}

void RealDisk::abandon_reads(const std::string& name) {
  auto waiting = queues_.extract(name);
  if (!waiting) return;
  for (Operation& operation : waiting.mapped()) {
    if (operation.threads != &readers_) {
      queues_[name].push_back(std::move(operation));
    } else if (operation.number != 0) {
      abandoned_[operation.number] = std::move(operation.done);
    } else {
      asio::post(io_, std::move(operation.done));
    }
  }
  if (queues_.contains(name) && queues_[name].front().number == 0) run_first(name);
}

void RealDisk::evict(const std::string& name) {
  const auto work = [this, name] {
    evict_file(path_of(name));
    return true;
  };
  enqueue<bool>(readers_, name, work, {});
}

void RealDisk::remove(const std::string& name) {
  const auto work = [this, name] {
    exit_if_folder_is_lost();
    std::error_code error;
    fs::remove(path_of(name), error);
    return static_cast<bool>(error);
  };
  const std::uint64_t number = removals_[name] = ++removals_begun_;
  enqueue<bool>(writers_, name, work, [this, name, number](bool failed) {
    const auto last = removals_.find(name);
    if (last == removals_.end() || last->second != number) return;
    removals_.erase(last);
    if (failed) remove_later(name);
  });
}

void RealDisk::remove_later(const std::string& name) {
  unremoved_.insert(name);
  if (unremoved_.size() > 1) return;
  retry_.expires_after(remove_again_after);
  retry_.async_wait([this](std::error_code cancelled) {
    if (cancelled) return;
    for (const std::string& left : std::exchange(unremoved_, {})) remove(left);
  });
}

void RealDisk::sync(const std::string& folder,
                    std::function<void(std::optional<std::string>)> done) {
  const auto work = [this, folder]() -> std::optional<std::string> {
    try {
      std::error_code error;
      if (!fs::exists(path_of(folder), error) && !error) return std::nullopt;
      sync_folder(path_of(folder));
      sync_folder(folder_);  // The folder's own name may be as new.
      return std::nullopt;
    } catch (const std::exception& failure) {
      return failure.what();
    }
  };
  // Under a name of its own, so that a listing need not wait for it.
  enqueue(writers_, folder + "/.", work, std::move(done));
}

void RealDisk::list(const std::string& folder, std::function<void(Listing)> done) {
  const auto work = [this, folder] {
    std::vector<Entry> entries;
    const bool whole = for_each_file(path_of(folder), [&](const fs::path& file) {
      if (is_unfinished(file) || file.filename().native().starts_with('.')) return;
      std::error_code unknown;
      const std::uintmax_t size = fs::file_size(file, unknown);
      if (!is_absence(unknown))
        entries.push_back({file.lexically_relative(folder_), unknown ? 0 : size});
    });
    return whole && is_mounted() ? Listing(std::move(entries)) : Listing();
  };
  enqueue(readers_, folder, work, std::move(done));
}

std::uint64_t RealDisk::free_bytes() const {
  std::error_code error;
  const fs::space_info space = fs::space(folder_, error);
  return error ? 0 : space.available - std::min(space.available, left_free_());
}

std::uint64_t RealDisk::size() const {
  std::error_code error;
  const fs::space_info space = fs::space(folder_, error);
  if (error || space.capacity == 0) return 0;
  return space.capacity - std::min(space.capacity - 1, for_records_());
}

void RealDisk::stop() {
  retry_.cancel();
  readers_.stop();
  writers_.end();
  readers_.end();
  queues_.clear();
  abandoned_.clear();
}

}  // namespace adhex::os
