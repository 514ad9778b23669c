// Calls that ride out faults. Every request is safe to repeat, so a call that gets no answer is
// made again, on another node, until it has one or its Patience ends.
#pragma once

#include <string>
#include <vector>

#include "client/routes.hpp"
#include "formats/result_folder.hpp"
#include "os/caller.hpp"
#include "protocol/job_calls.hpp"
#include "protocol/piece_calls.hpp"

namespace adhex::client {

using formats::PieceLost;

/// Any number of threads may call at once.
class Link {
 public:
  Link(const os::ClusterConfig& cluster, Patience patience);

  /// Throws the leader's rejection as a Failure.
  template <class Call>
  typename Call::Reply call(const Call& request) {
    std::optional<typename Call::Reply> reply;
    call_jobs(request, [&](const Bytes& bytes) {
      std::string reason;
      reply = jobs::read_reply<Call>(bytes, &reason);
      return reply ? Trouble() : reason;
    });
    return std::move(*reply);
  }

  /// Learns where pieces belong now.
  View refresh_view();

  /// The address to which this input is best sent.
  std::string first_holder(const Hash& content) const;
  /// Returns once each is on two machines. They all go by way of the first one's holder.
  void put_inputs(const PutInputs& request);
  /// The inputs that are not on two machines. The others are kept for another `input_grace`.
  std::vector<Hash> find_missing(const std::vector<Hash>& contents);
  /// `what` names the piece in messages. A piece that was freed looks like one whose holders are
  /// silent, so whenever none can be reached, `check_wanted` may throw to end the wait.
  Bytes get_piece(const GetPiece& request, const std::string& what, const Callback& check_wanted);

  /// How many pieces to move at once.
  int streams() const;
  bool is_temporary() const { return temporary_; }
  const Patience& patience() const { return patience_; }
  /// Not during a call.
  void set_timeout(std::optional<Duration> timeout) { patience_.timeout = timeout; }

 private:
  /// Why a try failed; nothing if it did not.
  using Trouble = std::optional<std::string>;
  using Accept = std::function<Trouble(const Bytes& reply)>;
  struct Errand;

  void call_jobs(const jobs::Request& request, const Accept& accept);
  void call_pieces(const PieceId& near, const PieceRequest& request, const Accept& accept);
  /// Returns whether the errand is done. If not, it has paused for the next try.
  bool attempt(Errand& errand, const std::vector<std::string>& addresses);
  bool ask_the_outrun(Errand& errand, const std::vector<os::Miss>& missed);
  Trouble ask(Errand& errand, const std::string& address);
  /// Why no node greeted. It throws if none ever will.
  std::string explain(const Errand& errand, const std::vector<os::Miss>& missed) const;
  void check_contact(const Retry& retry, const std::string& trouble) const;

  Patience patience_;
  os::Caller caller_;
  Routes routes_;
  bool temporary_;
};

}  // namespace adhex::client
