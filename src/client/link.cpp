#include "client/link.hpp"

#include <algorithm>

#include "base/codec.hpp"

namespace adhex::client {

using namespace std::chrono_literals;

/// One request, over all its tries.
///
/// A paused node accepts connections and says nothing, so the first try is given up soon. A busy
/// node or a slow link looks the same, so each try that gets no answer doubles the next one's time.
/// A node that does not even greet gets a quarter of that: every command begins with the same node.
struct Link::Errand {
  Service service;
  Bytes request;
  const Accept& accept;
  Retry retry;
  Duration silence;
  Duration longest_silence;
  Duration held_back{};  ///< What the request allows the node on top of that.
};

Link::Link(const os::ClusterConfig& cluster, Patience patience)
    : patience_(std::move(patience)), caller_(cluster, patience_.interrupted), routes_(cluster) {}

bool Link::attempt(Errand& errand, const std::string& address) {
  patience_.check();
  Trouble trouble;
  try {
    const Duration timeout = errand.held_back + errand.silence;
    const Bytes reply =
        caller_.call(address, errand.service, errand.request, timeout, errand.silence / 4);
    made_contact_ = true;
    routes_.answered(address);
    trouble = errand.accept(reply);
  } catch (const os::Unreachable& error) {
    trouble = error.what();
    errand.silence = std::min(2 * errand.silence, errand.longest_silence);
  }
  if (!trouble) return true;
  routes_.failed(address);
  check_contact(errand.retry, *trouble);
  errand.retry.after(*trouble);
  return false;
}

void Link::check_contact(const Retry& retry, const std::string& trouble) const {
  constexpr std::size_t enough_nodes = 5;
  const bool tried_enough =
      std::cmp_greater_equal(retry.failures() + 1, std::min(routes_.members(), enough_nodes));
  if (!made_contact_ && tried_enough && retry.elapsed() >= patience_.first_contact) {
    fail("no node of the cluster answers. Is it running? The last try: {}", trouble);
  }
}

void Link::call_jobs(const jobs::Request& request, const Accept& accept) {
  // The leader has a submission's inputs looked for on the nodes' disks before it answers.
  const bool laborious = std::holds_alternative<jobs::Submit>(request);
  Errand errand{.service = Service::jobs,
                .request = jobs::encode_request(request),
                .accept = accept,
                .retry = Retry(patience_),
                .silence = laborious ? 8s : 1s,
                .longest_silence = laborious ? 64s : 16s,
                .held_back = jobs::patience_of(request)};
  while (!attempt(errand, routes_.for_jobs())) {
  }
}

void Link::call_pieces(const PieceId& near, const PieceRequest& request, const Accept& accept) {
  constexpr int tries_for_each_view = 4;
  Errand errand{.service = Service::pieces,
                .request = encode(request),
                .accept = accept,
                .retry = Retry(patience_),
                .silence = 4s,
                .longest_silence = 64s};
  while (!attempt(errand, routes_.for_piece(near))) {
    if (errand.retry.failures() % tries_for_each_view == 0) refresh_view();
  }
}

void Link::refresh_view() { routes_.learn(call(jobs::GetView{})); }

void Link::put_input(const Hash& content, const Bytes& bytes) {
  using Status = PutInput::Reply::Status;
  call_pieces(input_piece(caller_.user().owner(), content), PutInput{content, bytes},
              [](const Bytes& encoded) {
                const auto reply = decode<PutInput::Reply>(encoded);
                if (reply.status == Status::mismatch)
                  fail("an input was damaged before it was sent");
                return reply.status == Status::stored ? Trouble()
                                                      : "storing inputs: " + reply.reason;
              });
}

std::vector<Hash> Link::find_missing(const std::vector<Hash>& contents) {
  std::vector<Hash> missing;
  for (auto first = contents.begin(); first != contents.end();) {
    const auto last = std::ranges::next(first, most_inputs_to_find, contents.end());
    call_pieces({.content = *first}, FindInputs{{first, last}}, [&](const Bytes& reply) {
      std::ranges::copy(decode<FindInputs::Reply>(reply).missing, std::back_inserter(missing));
      return Trouble();
    });
    first = last;
  }
  return missing;
}

Bytes Link::get_piece(const GetPiece& request, const std::string& what) {
  using Status = GetPiece::Reply::Status;
  GetPiece::Reply reply;
  call_pieces(request.id, request, [&](const Bytes& encoded) {
    reply = decode<GetPiece::Reply>(encoded);
    if (reply.status == Status::lost) throw PieceLost(fmt::format("no machine has {}", what));
    if (reply.status == Status::forbidden) fail("these credentials may not read {}", what);
    return reply.status == Status::found
               ? Trouble()
               : "the machines that hold the result are silent, or can't read it";
  });
  return reply.bytes;
}

int Link::streams() const {
  return static_cast<int>(std::clamp<std::size_t>(2 * routes_.members(), 8, 32));
}

}  // namespace adhex::client
