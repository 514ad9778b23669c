// Sends inputs to many nodes at once, with a bound on the bytes that wait in memory.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <vector>

#include "client/link.hpp"
#include "client/submission.hpp"

namespace adhex::client {

/// Returns the bytes sent, once all of `missing` are on two machines.
std::uint64_t upload(Link& link, const Submission& submission, const std::vector<Hash>& missing);

/// Sends those of a submitted job's inputs that are no longer on two machines.
void upload_again(Link& link, const Submission& submission);

class Sender;

/// Sends a large job's pieces while the rest of it is still being read and checked. It only guesses
/// which the cluster lacks: the submission later asks for all that are missing. Those of a job that
/// is never submitted are collected.
class EarlyUpload {
 public:
  /// It takes the cluster to have the `present` contents.
  EarlyUpload(Link& link, std::set<Hash> present);
  ~EarlyUpload();

  /// Any thread may call it. It waits while too many bytes are on their way.
  void offer(const setup::InputPiece& piece);
  /// Returns the bytes sent, once all are on two machines.
  std::uint64_t finish();

 private:
  struct Guess {
    bool is_missing = true;
    std::size_t uses = 0;
    std::size_t uses_left = 0;
  };
  bool seems_missing(const setup::InputPiece& piece);
  bool borrow_room(std::uint64_t bytes);

  Link& link_;
  std::mutex mutex_;
  std::set<Hash> settled_;               ///< Those that are present, or have been offered.
  std::vector<setup::InputPiece> held_;  ///< Until the job has turned out to be large.
  std::uint64_t offered_bytes_ = 0;
  std::map<std::string, Guess> guesses_;  ///< By input.
  std::uint64_t room_ = 0;                ///< That the leader has lent, and is not yet used.
  bool is_refused_ = false;
  std::unique_ptr<Sender> sender_;
};

}  // namespace adhex::client
