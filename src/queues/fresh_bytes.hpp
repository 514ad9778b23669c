// The inputs and results that are on their way, or have come so lately that the nodes' offers may
// still count their room as free.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "protocol/host.hpp"
#include "protocol/job.hpp"

namespace adhex::queues {

class FreshBytes {
 public:
  explicit FreshBytes(const Host& host) : host_(host) {}

  void add(std::uint64_t bytes);
  /// A submission has been asked for so many bytes of inputs. They count until its job is made, or
  /// until its caller, who repeats the submission while it uploads, has probably gone.
  void begin_upload(const Job& job, std::uint64_t bytes);
  /// Returns the bytes that it was asked for, which no longer count.
  std::uint64_t end_upload(const Job& job);

  std::uint64_t sum();
  /// Of the jobs whose inputs are being uploaded, if there are any.
  std::optional<std::uint64_t> largest_result_to_come();

 private:
  struct Upload {
    Duration until;
    std::uint64_t bytes;
    std::uint64_t result;
  };
  void forget_old();

  const Host& host_;
  std::deque<std::pair<Duration, std::uint64_t>> added_;
  std::uint64_t sum_ = 0;  ///< Of `added_`.
  /// By the checksum of a job's inputs, so that a command that is run again counts once.
  std::map<Hash, Upload> uploads_;
};

}  // namespace adhex::queues
