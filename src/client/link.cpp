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
  Duration held_back{};      ///< What the request allows the node on top of that.
  bool met_silence = false;  ///< Then a kept connection no longer shows that its node answers.
  /// If no node greets, a crowd may be in line at each. A caller that soon calls again loses its
  /// place, and lengthens the lines.
  Duration in_line{};

  Duration greeting() const { return std::max(silence / 4, in_line); }
  void note_crowd(std::optional<Duration> timeout) {
    const auto left = std::chrono::ceil<Duration>(timeout ? *timeout - retry.elapsed() : 1h);
    in_line = std::min<Duration>({10 * greeting(), 10s, left});
  }
  void note_silence() {
    met_silence = true;
    silence = std::min(2 * silence, longest_silence);
  }
};

Link::Link(const os::ClusterConfig& cluster, Patience patience)
    : patience_(std::move(patience)),
      caller_(cluster, patience_.interrupted),
      routes_(cluster),
      temporary_(cluster.temporary) {}

bool Link::attempt(Errand& errand, const std::vector<std::string>& addresses) {
  patience_.check();
  const auto [address, missed, name] =
      caller_.reach(addresses, errand.greeting(), errand.met_silence);
  for (const os::Miss& miss : missed) routes_.failed(miss.address);
  const Trouble trouble = address ? ask(errand, *address) : explain(errand, missed);
  if (!trouble) return true;
  if (address) {
    routes_.failed(*address);
    if (ask_the_outrun(errand, missed)) return true;
  }
  const bool is_unheard = std::ranges::count(missed, os::Miss::Kind::silent, &os::Miss::kind) > 0;
  if (!address && is_unheard && errand.service == Service::jobs)
    errand.note_crowd(patience_.timeout);
  // A full node has no room for a fresh connection.
  if (!address && missed.front().kind != os::Miss::Kind::full) errand.note_silence();
  routes_.look_further();
  check_contact(errand.retry, *trouble);
  errand.retry.after(*trouble);
  return false;
}

/// A near node that can't help wins every race against far ones that could. So once an outage has
/// outlasted an election, those that it outran get a race of their own.
bool Link::ask_the_outrun(Errand& errand, const std::vector<os::Miss>& missed) {
  constexpr Duration election = 3s;
  constexpr Duration far_greeting = 2s;
  std::vector<std::string> outrun;
  for (const os::Miss& miss : missed) {
    if (miss.kind == os::Miss::Kind::silent) outrun.push_back(miss.address);
  }
  if (outrun.empty() || errand.retry.elapsed() < election) return false;
  const std::optional<std::string> address = caller_.reach(outrun, far_greeting, true).address;
  if (!address) return false;
  if (!ask(errand, *address)) return true;
  routes_.failed(*address);
  return false;
}

Link::Trouble Link::ask(Errand& errand, const std::string& address) {
  Bytes reply;
  try {
    const Duration timeout = errand.held_back + errand.silence;
    reply = caller_.call(address, errand.service, errand.request, timeout, errand.greeting());
  } catch (const os::Unreachable& error) {
    errand.note_silence();
    return error.what();
  }
  routes_.answered(address);
  return errand.accept(reply);
}

std::string Link::explain(const Errand& errand, const std::vector<os::Miss>& missed) const {
  using Kind = os::Miss::Kind;
  if (temporary_ && errand.service == Service::jobs && missed.front().kind == Kind::absent) {
    fail("the temporary cluster has ended, with the program that started it or with close()");
  }
  const auto refusal = std::ranges::find(missed, Kind::unwilling, &os::Miss::kind);
  if (refusal == missed.end()) return missed.front().text();
  const std::size_t refusals = std::ranges::count(missed, Kind::unwilling, &os::Miss::kind);
  // A silent one may only be far away.
  const bool all_heard = std::ranges::count(missed, Kind::silent, &os::Miss::kind) == 0 ||
                         errand.retry.elapsed() >= patience_.first_contact;
  if (2 * refusals > missed.size() && all_heard) fail("{}", refusal->text());
  return refusal->text();
}

void Link::check_contact(const Retry& retry, const std::string& trouble) const {
  if (!caller_.has_made_contact() && retry.elapsed() >= patience_.first_contact &&
      routes_.all_have_failed()) {
    const std::string search = routes_.discovery().trouble();
    fail("no node of the cluster answers. Is it running? The last try: {}{}", trouble,
         search.empty() ? "" : ". And " + search);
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

View Link::refresh_view() {
  View view = call(jobs::GetView{});
  routes_.learn(view);
  return view;
}

std::string Link::first_holder(const Hash& content) const {
  return routes_.for_piece(input_piece(caller_.user().owner(), content)).front();
}

void Link::put_inputs(const PutInputs& request) {
  using Status = PutInput::Reply::Status;
  call_pieces(input_piece(caller_.user().owner(), request.inputs.front().content), request,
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

Bytes Link::get_piece(const GetPiece& request, const std::string& what,
                      const Callback& check_wanted) {
  using Status = GetPiece::Reply::Status;
  GetPiece::Reply reply;
  call_pieces(request.id, request, [&](const Bytes& encoded) {
    reply = decode<GetPiece::Reply>(encoded);
    if (reply.status == Status::lost) throw PieceLost(fmt::format("no machine has {}", what));
    if (reply.status != Status::found) check_wanted();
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
