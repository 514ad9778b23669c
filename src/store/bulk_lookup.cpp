#include "store/bulk_lookup.hpp"

#include "store/replicator.hpp"

namespace adhex::store {
namespace {

struct Lookup {
  /// The pieces that still lack copies, with the machines that have one.
  std::map<PieceId, std::set<std::string>> lacking;
  std::size_t needed = 1;
  bool for_job = false;

  void count(const PieceId& id, const std::string& machine) {
    const auto piece = lacking.find(id);
    if (piece == lacking.end()) return;
    piece->second.insert(machine);
    if (piece->second.size() >= needed) lacking.erase(piece);
  }
};

/// Asks each lacking piece's holders from place `first` to before `end`. `done` runs once all have
/// answered or no piece is lacking.
void ask_holders(Peers& peers, const Ring& ring, const std::shared_ptr<Lookup>& call,
                 std::size_t first, std::size_t end, Callback done) {
  std::map<const Member*, std::vector<PieceId>> questions;
  for (const auto& [id, machines] : call->lacking) {
    const std::vector<const Member*> holders = ring.holders(id, end);
    for (std::size_t i = first; i < holders.size(); ++i) questions[holders[i]].push_back(id);
  }
  if (questions.empty()) return done();
  const auto unanswered = std::make_shared<std::size_t>(questions.size());
  const auto finish = std::make_shared<Callback>(std::move(done));
  for (auto& [member, ids] : questions) {
    const auto count = [=, machine = member->machine](std::optional<Ask::Reply> reply) {
      if (!reply) reply.emplace();
      for (const PieceId& id : reply->held) call->count(id, machine);
      if ((--*unanswered == 0 || call->lacking.empty()) && *finish) std::exchange(*finish, {})();
    };
    peers.call(member->name, Ask{std::move(ids), call->for_job, ring.view().life}, count);
  }
}

/// It stops at the first that is not found, since a silent member would delay each of the rest.
void search_in_turn(Finder& finder, const std::shared_ptr<Lookup>& call,
                    const std::function<void(bool)>& done) {
  if (call->lacking.empty()) return done(false);
  const PieceId id = call->lacking.extract(call->lacking.begin()).key();
  finder.find(id, [&finder, call, done](Fetched::Status status, const Copy& /*copy*/) {
    if (status == Fetched::Status::found) return search_in_turn(finder, call, done);
    done(status == Fetched::Status::lost);
  });
}

}  // namespace

void find_missing_inputs(Peers& peers, const Ring& ring, const std::string& owner,
                         const std::vector<Hash>& contents,
                         std::function<void(std::vector<Hash>)> done) {
  const auto call =
      std::make_shared<Lookup>(Lookup{.needed = copies_needed(ring.view()), .for_job = true});
  for (const Hash& content : contents) call->lacking[input_piece(owner, content)];
  const auto conclude = [=, done = std::move(done)] {
    std::set<Hash> missing;
    for (const Hash& content : contents) {
      if (call->lacking.contains(input_piece(owner, content))) missing.insert(content);
    }
    done({missing.begin(), missing.end()});
  };
  // A write passes over holders that are silent or full: seldom more than one, but up to a limit.
  constexpr std::size_t near = likely_holders + 1;
  ask_holders(peers, ring, call, 0, near, [&peers, &ring, call, conclude] {
    ask_holders(peers, ring, call, near, near + most_refusals, conclude);
  });
}

void find_lost_pieces(Peers& peers, const Ring& ring, Finder& finder,
                      const std::vector<PieceId>& pieces, std::function<void(bool)> done) {
  const auto call = std::make_shared<Lookup>();
  for (const PieceId& id : pieces) call->lacking[id];
  ask_holders(peers, ring, call, 0, likely_holders,
              [&finder, call, done = std::move(done)] { search_in_turn(finder, call, done); });
}

}  // namespace adhex::store
