// Calls that ride out faults. Every request is safe to repeat, so a call that gets no answer is
// made again, on another node, until it has one or its Patience ends.
#pragma once

#include <atomic>
#include <string>
#include <vector>

#include "client/routes.hpp"
#include "os/caller.hpp"
#include "protocol/job_calls.hpp"
#include "protocol/piece_calls.hpp"

namespace adhex::client {

/// Every member says that it has no sound copy of a piece.
class PieceLost : public Failure {
 public:
  explicit PieceLost(const std::string& message) : Failure(FailureKind::refused, message) {}
};

/// Any number of threads may call at once.
class Link {
 public:
  Link(const os::ClusterConfig& cluster, Patience patience);

  /// Throws the leader's rejection as a Failure.
  template <class Call>
  typename Call::Reply call(const Call& request) {
    const Bytes encoded = jobs::encode_request(request);
    const Duration held_back = jobs::patience_of(request);
    for (Retry retry(patience_);;) {
      Attempt attempt = ask(routes_.for_jobs(), Service::jobs, encoded, held_back);
      if (attempt.reply) {
        auto reply = jobs::read_reply<Call>(*attempt.reply, &attempt.trouble);
        if (reply) return std::move(*reply);
      }
      try_elsewhere(attempt, retry);
    }
  }

  /// Learns where pieces belong now.
  void refresh_view();

  /// Returns once the input is on two machines.
  void put_input(const Hash& content, const Bytes& bytes);
  /// Tells the nodes that these inputs are still wanted.
  void keep_inputs(const std::vector<Hash>& contents);
  /// `what` names the piece in messages.
  Bytes get_piece(const PieceId& id, const std::string& what);

  /// How many pieces to move at once.
  int streams() const;
  const Patience& patience() const { return patience_; }

 private:
  struct Attempt {
    std::string address;
    std::optional<Bytes> reply;
    std::string trouble;
  };
  Attempt ask(const std::string& address, Service service, const Bytes& request,
              Duration held_back = {});
  void try_elsewhere(const Attempt& attempt, Retry& retry);

  /// `trouble` gives the reason why a reply won't do, or nothing if it will.
  template <class Call, class FindTrouble>
  typename Call::Reply call_pieces(const PieceId& near, const Call& request, FindTrouble trouble);

  Patience patience_;
  os::Caller caller_;
  Routes routes_;
  std::atomic<bool> made_contact_ = false;
};

}  // namespace adhex::client
