#include "client/upload.hpp"

#include <asio/post.hpp>
#include <asio/thread_pool.hpp>

#include <condition_variable>
#include <exception>
#include <map>
#include <mutex>

#include "protocol/limits.hpp"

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

}  // namespace

/// Any thread may call it, but for finish().
class Sender {
 public:
  explicit Sender(Link& link) : link_(link), transfers_(link.streams()) {}

  /// No job names the inputs yet, so a long upload must keep them from being collected.
  void keep(std::span<const Hash> contents) {
    const std::scoped_lock lock(mutex_);
    kept_.insert(kept_.end(), contents.begin(), contents.end());
  }

  void send(const Hash& content, const Bytes& bytes) {
    if (const auto batch = batches_.add(link_.first_holder(content), {content, bytes}))
      send(*batch);
  }

  /// Returns the bytes sent, once all are on two machines.
  std::uint64_t finish() {
    for (const auto& [holder, batch] : batches_.rest()) send(batch);
    transfers_.finish();
    return sent_;
  }

 private:
  void send(const Batch& batch) {
    transfers_.start(batch.bytes, [this, batch] {
      link_.put_inputs(batch.request);
      sent_ += batch.bytes;
      renew_if_due();
    });
  }

  void renew_if_due() {
    std::unique_lock lock(mutex_);
    if (Clock::now() - renewed_ < input_grace / 4) return;
    renewed_ = Clock::now();
    const std::vector<Hash> kept = kept_;
    lock.unlock();
    link_.find_missing(kept);
  }

  Link& link_;
  std::mutex mutex_;  ///< Guards the next two.
  std::vector<Hash> kept_;
  Clock::time_point renewed_ = Clock::now();
  std::atomic<std::uint64_t> sent_ = 0;
  Batches batches_;
  Transfers transfers_;  // Last, so that they end before the rest does.
};

std::uint64_t upload(Link& link, const Submission& submission, const std::vector<Hash>& missing) {
  link.refresh_view();
  Sender sender(link);
  sender.keep(inputs_of(submission.job()));
  submission.supply({missing.begin(), missing.end()},
                    [&](const Hash& content, const Bytes& bytes) { sender.send(content, bytes); });
  return sender.finish();
}

void upload_again(Link& link, const Submission& submission) {
  link.refresh_view();
  upload(link, submission, link.find_missing(inputs_of(submission.job())));
}

EarlyUpload::EarlyUpload(Link& link, std::set<Hash> present)
    : link_(link), settled_(std::move(present)) {}

EarlyUpload::~EarlyUpload() = default;

void EarlyUpload::offer(const setup::InputPiece& piece) {
  constexpr std::uint64_t large_job_bytes = std::uint64_t{64} << 20;
  std::unique_lock lock(mutex_);
  if (!settled_.insert(piece.content).second || is_refused_) return;
  held_.push_back(piece);
  offered_bytes_ += piece.bytes.size();
  if (offered_bytes_ < large_job_bytes) return;
  if (!sender_) {
    link_.refresh_view();
    sender_ = std::make_unique<Sender>(link_);
  }
  const std::vector<setup::InputPiece> pieces = std::exchange(held_, {});
  lock.unlock();
  for (const setup::InputPiece& next : pieces) {
    if (!seems_missing(next) || !borrow_room(next.bytes.size())) continue;
    sender_->keep({&next.content, 1});
    sender_->send(next.content, next.bytes);
  }
}

/// A question goes to many nodes, and an input is mostly all new or all known. So each answer
/// serves for some more of its pieces: twice as many as the last, if that was the same.
bool EarlyUpload::seems_missing(const setup::InputPiece& piece) {
  std::unique_lock lock(mutex_);
  Guess& guess = guesses_[piece.name];
  if (guess.uses_left > 0) {
    --guess.uses_left;
    return guess.is_missing;
  }
  lock.unlock();
  const bool is_missing = !link_.find_missing({piece.content}).empty();
  lock.lock();
  guess.uses = is_missing == guess.is_missing ? std::min(2 * guess.uses + 1, limits::blocks) : 0;
  guess.uses_left = guess.uses;
  return guess.is_missing = is_missing;
}

bool EarlyUpload::borrow_room(std::uint64_t bytes) {
  constexpr std::uint64_t most_at_once = std::uint64_t{1} << 30;
  const std::scoped_lock lock(mutex_);
  if (room_ < bytes && !is_refused_) {
    const auto more = static_cast<std::uint32_t>(std::min(offered_bytes_, most_at_once));
    is_refused_ = !link_.call(jobs::BorrowRoom{more}).is_lent;
    room_ += more;
  }
  if (!is_refused_) room_ -= bytes;
  return !is_refused_;
}

std::uint64_t EarlyUpload::finish() { return sender_ ? sender_->finish() : 0; }

}  // namespace adhex::client
