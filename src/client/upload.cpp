#include "client/upload.hpp"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include <condition_variable>
#include <exception>
#include <map>
#include <mutex>

namespace adhex::client {
namespace {

/// Transfers on a pool of threads. The first failure ends them all.
class Transfers {
 public:
  explicit Transfers(int streams) : pool_(streams) {}

  /// Waits until there is room for `size` more bytes.
  void start(std::size_t size, std::function<void()> transfer) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return failure_ || bytes_ == 0 || bytes_ + size <= most_bytes; });
    if (failure_) std::rethrow_exception(failure_);
    bytes_ += size;
    asio::post(pool_, [this, size, transfer = std::move(transfer)] { run(size, transfer); });
  }

  void finish() {
    pool_.join();
    if (failure_) std::rethrow_exception(failure_);
  }

 private:
  static constexpr std::size_t most_bytes = std::size_t{256} << 20;

  void run(std::size_t size, const std::function<void()>& transfer) {
    try {
      transfer();
    } catch (const std::exception&) {
      const std::scoped_lock lock(mutex_);
      if (!failure_) failure_ = std::current_exception();
      pool_.stop();
    }
    const std::scoped_lock lock(mutex_);
    bytes_ -= size;
    changed_.notify_all();
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::size_t bytes_ = 0;
  std::exception_ptr failure_;
  asio::thread_pool pool_;  // Last, so that its threads end before the rest does.
};

struct Batch {
  PutInputs request;
  std::size_t bytes = 0;
};

/// Gathers small inputs by the node that they go to. Any thread may call it.
class Batches {
 public:
  /// Returns a batch if one is to be sent now.
  std::optional<Batch> add(const std::string& holder, PutInput input) {
    const std::scoped_lock lock(mutex_);
    Batch& batch = open_[holder];
    batch.bytes += input.bytes.size();
    bytes_ += input.bytes.size();
    batch.request.inputs.push_back(std::move(input));
    if (batch.request.inputs.size() < most_inputs_to_put && batch.bytes < enough_bytes &&
        bytes_ < most_bytes) {
      return std::nullopt;
    }
    bytes_ -= batch.bytes;
    return std::move(open_.extract(holder).mapped());
  }

  /// Once all have been added.
  const std::map<std::string, Batch>& rest() const { return open_; }

 private:
  static constexpr std::size_t enough_bytes = std::size_t{1} << 20;
  static constexpr std::size_t most_bytes = std::size_t{128} << 20;

  std::mutex mutex_;
  std::map<std::string, Batch> open_;
  std::size_t bytes_ = 0;
};

std::vector<Hash> inputs_of(const Job& job) {
  std::vector<Hash> contents;
  for (const auto& [name, pieces] : job.inputs) {
    contents.insert(contents.end(), pieces.begin(), pieces.end());
  }
  return contents;
}

/// No job names the inputs yet, so a long upload must keep its early pieces from being collected.
class Lease {
 public:
  Lease(Link& link, const Job& job) : link_(link), contents_(inputs_of(job)) {}

  void renew_if_due() {
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock || Clock::now() - renewed_ < input_grace / 4) return;
    renewed_ = Clock::now();
    link_.find_missing(contents_);
  }

 private:
  Link& link_;
  std::vector<Hash> contents_;
  std::mutex mutex_;
  Clock::time_point renewed_ = Clock::now();
};

}  // namespace

std::uint64_t upload(Link& link, const Submission& submission, const std::vector<Hash>& missing) {
  link.refresh_view();
  std::atomic<std::uint64_t> sent = 0;
  Lease lease(link, submission.job());
  Transfers transfers(link.streams());
  const auto send = [&](const Batch& batch) {
    transfers.start(batch.bytes, [&link, &sent, &lease, batch] {
      link.put_inputs(batch.request);
      sent += batch.bytes;
      lease.renew_if_due();
    });
  };
  Batches batches;
  submission.supply({missing.begin(), missing.end()}, [&](const Hash& content, const Bytes& bytes) {
    if (const auto batch = batches.add(link.first_holder(content), {content, bytes})) send(*batch);
  });
  for (const auto& [holder, batch] : batches.rest()) send(batch);
  transfers.finish();
  return sent;
}

void upload_again(Link& link, const Submission& submission) {
  link.refresh_view();
  upload(link, submission, link.find_missing(inputs_of(submission.job())));
}

}  // namespace adhex::client
