#include "client/link.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::client {
namespace {

/// A node that works answers sooner, if only to say that it can't help.
constexpr Duration longest_silence = std::chrono::seconds(8);

using Trouble = std::optional<std::string>;

}  // namespace

Link::Link(const os::ClusterConfig& cluster, Patience patience)
    : patience_(std::move(patience)), caller_(cluster, patience_.interrupted), routes_(cluster) {}

Link::Attempt Link::ask(const std::string& address, Service service, const Bytes& request,
                        Duration held_back) {
  patience_.check();
  try {
    Bytes reply = caller_.call(address, service, request, held_back + longest_silence);
    made_contact_ = true;
    routes_.answered(address);
    return {.address = address, .reply = std::move(reply)};
  } catch (const os::Unreachable& error) {
    return {.address = address, .trouble = error.what()};
  }
}

void Link::try_elsewhere(const Attempt& attempt, Retry& retry) {
  constexpr std::size_t enough_nodes = 5;
  routes_.failed(attempt.address);
  const bool tried_enough =
      std::cmp_greater_equal(retry.failures(), std::min(routes_.members(), enough_nodes));
  if (!made_contact_ && tried_enough && retry.elapsed() >= patience_.first_contact) {
    fail("no node of the cluster answers. Is it running? The last try: {}", attempt.trouble);
  }
  retry.after(attempt.trouble);
}

template <class Call, class FindTrouble>
typename Call::Reply Link::call_pieces(const PieceId& near, const Call& request,
                                       FindTrouble trouble) {
  constexpr int tries_for_each_view = 8;
  const Bytes encoded = encode(PieceRequest(request));
  for (Retry retry(patience_);;) {
    Attempt attempt = ask(routes_.for_piece(near), Service::pieces, encoded);
    if (attempt.reply) {
      auto reply = decode<typename Call::Reply>(*attempt.reply);
      const Trouble found = trouble(reply);
      if (!found) return reply;
      attempt.trouble = *found;
    }
    try_elsewhere(attempt, retry);
    if (retry.failures() % tries_for_each_view == 0) refresh_view();
  }
}

void Link::refresh_view() { routes_.learn(call(jobs::GetView{})); }

void Link::put_input(const Hash& content, const Bytes& bytes) {
  using Status = PutInput::Reply::Status;
  call_pieces({.content = content}, PutInput{content, bytes}, [](const PutInput::Reply& reply) {
    if (reply.status == Status::mismatch) fail("an input was damaged before it was sent");
    return reply.status == Status::stored ? Trouble() : "storing inputs: " + reply.reason;
  });
}

void Link::keep_inputs(const std::vector<Hash>& contents) {
  for (auto first = contents.begin(); first != contents.end();) {
    const auto last = std::ranges::next(first, most_inputs_to_find, contents.end());
    call_pieces({.content = *first}, FindInputs{{first, last}},
                [](const FindInputs::Reply&) { return Trouble(); });
    first = last;
  }
}

Bytes Link::get_piece(const PieceId& id, const std::string& what) {
  using Status = GetPiece::Reply::Status;
  const auto trouble = [&](const GetPiece::Reply& reply) {
    if (reply.status == Status::lost) throw PieceLost(fmt::format("no machine has {}", what));
    if (reply.status == Status::forbidden) fail("these credentials may not read {}", what);
    return reply.status == Status::found ? Trouble()
                                         : "the machines that hold the result are silent";
  };
  return call_pieces(id, GetPiece{id}, trouble).bytes;
}

int Link::streams() const {
  return static_cast<int>(std::clamp<std::size_t>(2 * routes_.members(), 8, 32));
}

}  // namespace adhex::client
