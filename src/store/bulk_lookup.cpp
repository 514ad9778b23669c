#include "store/bulk_lookup.hpp"

#include "base/codec.hpp"
#include "protocol/crowd.hpp"
#include "store/replicator.hpp"

namespace adhex::store {
namespace {

/// Each may have to be read, and a member that answers nothing for long is taken for silent.
constexpr std::size_t most_ids_asked = 64;
constexpr int most_open_calls = 4;
constexpr std::size_t most_misses_remembered = 4096;

/// The distinct machines that have a piece.
struct Holding {
  std::vector<std::string> machines;
  std::vector<Voucher> vouchers;  ///< For each of those.

  bool has(const std::string& machine) const { return std::ranges::count(machines, machine) > 0; }
};

struct Lookup {
  Peers& peers;
  const Ring& ring;
  std::size_t needed = 1;
  bool for_job = false;
  /// The leader's own work must not wait behind a thousand answers, so it asks a few members at a
  /// time. Another node asks all at once, since its paths to them may be cold.
  bool by_leader = true;
  /// The pieces that still lack copies, with the machines that have one.
  std::map<PieceId, Holding> lacking;
  std::map<PieceId, VoucherPair> found;  ///< Those with two copies, if two are needed.

  void count(const PieceId& id, const std::string& machine, const Voucher& voucher) {
    const auto piece = lacking.find(id);
    if (piece == lacking.end() || piece->second.has(machine)) return;
    auto& [machines, vouchers] = piece->second;
    machines.push_back(machine);
    vouchers.push_back(voucher);
    if (ring.zones().count_copies(machines) < needed) return;
    if (needed > 1) found[id] = {vouchers.front(), vouchers[ring.zones().second_of(machines)]};
    lacking.erase(piece);
  }
};

/// Asks members, each about its own list. It ends once no answer can change anything.
class Round : public std::enable_shared_from_this<Round> {
 public:
  using Ids = std::shared_ptr<const std::vector<PieceId>>;
  Round(std::shared_ptr<Lookup> lookup, Callback done)
      : lookup_(std::move(lookup)), done_(std::move(done)) {}

  void begin(const std::map<const Member*, Ids>& questions) {
    for (const auto& [member, ids] : questions)
      unbegun_.push_back(
          std::make_shared<List>(List{member->name, member->machine, member->incarnation, ids}));
    go_on();
  }

 private:
  struct List {
    NodeName node;
    std::string machine;
    std::uint64_t incarnation;
    Ids ids;
    std::size_t asked = 0;
  };

  void ask(const std::shared_ptr<List>& list) {
    std::vector<PieceId> ids;
    while (list->asked < list->ids->size() && ids.size() < most_ids_asked) {
      const PieceId& id = (*list->ids)[list->asked++];
      const auto piece = lookup_->lacking.find(id);
      if (piece != lookup_->lacking.end() && !piece->second.has(list->machine)) ids.push_back(id);
    }
    if (ids.empty()) return;
    ++unanswered_;
    lookup_->peers.call(
        list->node,
        Ask{.ids = std::move(ids), .for_job = lookup_->for_job, .life = lookup_->ring.view().life},
        [self = shared_from_this(), list](const std::optional<Ask::Reply>& reply) {
          self->take(list, reply);
        });
  }

  void take(const std::shared_ptr<List>& list, const std::optional<Ask::Reply>& reply) {
    --unanswered_;
    if (reply && reply->counts) {
      for (const PieceId& id : reply->held)
        lookup_->count(id, list->machine, {list->incarnation, reply->lapses});
      ask(list);
    } else {
      list->asked = list->ids->size();
    }
    go_on();
  }

  void go_on() {
    for (; !unbegun_.empty() && (!lookup_->by_leader || unanswered_ < crowd::few);
         unbegun_.pop_front()) {
      for (int call = 0; call < most_open_calls; ++call) ask(unbegun_.front());
    }
    if (done_ && (unanswered_ == 0 || lookup_->lacking.empty())) std::exchange(done_, {})();
  }

  std::shared_ptr<Lookup> lookup_;
  Callback done_;
  std::deque<std::shared_ptr<List>> unbegun_;
  std::size_t unanswered_ = 0;
};

/// Asks about each lacking piece those members that `whom` names for it.
template <class Whom>
void ask_holders(const std::shared_ptr<Lookup>& lookup, Whom whom, Callback done) {
  std::map<const Member*, std::vector<PieceId>> lists;
  for (const auto& [id, holding] : lookup->lacking) {
    for (const Member* member : whom(id)) lists[member].push_back(id);
  }
  std::map<const Member*, Round::Ids> questions;
  for (auto& [member, ids] : lists)
    questions[member] = std::make_shared<std::vector<PieceId>>(std::move(ids));
  std::make_shared<Round>(lookup, std::move(done))->begin(questions);
}

void ask_everyone(const std::shared_ptr<Lookup>& lookup, Callback done) {
  const auto ids = std::make_shared<std::vector<PieceId>>();
  for (const auto& [id, holding] : lookup->lacking) ids->push_back(id);
  std::map<const Member*, Round::Ids> questions;
  for (const Member& member : lookup->ring.view().members) {
    const bool counts = member.holds_copies() || member.state == Member::State::draining;
    if (counts && !lookup->peers.is_silent(member.name)) questions[&member] = ids;
  }
  std::make_shared<Round>(lookup, std::move(done))->begin(questions);
}

/// The first members to which a write would offer the piece, but for the `asked` first holders.
std::vector<const Member*> further_holders(const Ring& ring, const PieceId& id, std::size_t asked) {
  std::vector<const Member*> members;
  const std::vector<const Member*> near = ring.holders(id, asked);
  const Ring::Order order(ring, id);
  for (std::size_t step = 0; step < ring.size() && members.size() < most_refusals; ++step) {
    const Member& member = order[step];
    if (member.holds_copies() && !member.is_slow_for({}) && std::ranges::count(near, &member) == 0)
      members.push_back(&member);
  }
  return members;
}

/// It stops at the first that is not found, since a silent member would delay each of the rest.
void search_in_turn(Finder& finder, const std::shared_ptr<Lookup>& call,
                    const std::function<void(Fetched::Status)>& done) {
  if (call->lacking.empty()) return done(Fetched::Status::found);
  const PieceId id = call->lacking.extract(call->lacking.begin()).key();
  finder.find(id, [&finder, call, done](Fetched::Status status, const Copy& /*copy*/) {
    if (status == Fetched::Status::found) return search_in_turn(finder, call, done);
    done(status);
  });
}

/// Tells the machines that have the only copies.
void hurry_second_copies(const Lookup& lookup) {
  std::map<std::string, std::vector<PieceId>> lists;
  for (const auto& [id, holding] : lookup.lacking) {
    for (const std::string& machine : holding.machines) lists[machine].push_back(id);
  }
  const View& view = lookup.ring.view();
  for (const Member& member : view.members) {
    const auto list = lists.find(member.machine);
    if (list == lists.end() || !lookup.ring.answers(member.name)) continue;
    lookup.peers.call(member.name, Ask{.ids = list->second, .life = view.life, .hurry = true},
                      [](const auto& /*reply*/) {});
  }
}

std::size_t fewest_copies(const Lookup& lookup) {
  std::size_t fewest = lookup.needed;
  for (const auto& [id, holding] : lookup.lacking)
    fewest = std::min(fewest, lookup.ring.zones().count_copies(holding.machines));
  return fewest;
}

/// Asks every member about a few pieces at a time, and stops at the first that lack copies.
void count_everywhere(const std::shared_ptr<Lookup>& all,
                      const std::function<void(std::size_t)>& done) {
  if (all->lacking.empty()) return done(all->needed);
  const auto few = std::make_shared<Lookup>(Lookup{all->peers, all->ring, all->needed});
  while (!all->lacking.empty() && few->lacking.size() < most_ids_asked)
    few->lacking.insert(all->lacking.extract(all->lacking.begin()));
  ask_everyone(few, [=] {
    all->found.merge(few->found);
    if (few->lacking.empty()) return count_everywhere(all, done);
    const std::size_t fewest = fewest_copies(*few);
    all->lacking.merge(few->lacking);
    hurry_second_copies(*all);
    done(fewest);
  });
}

}  // namespace

void InputFinder::find_missing(const std::string& owner, const std::vector<Hash>& contents,
                               Found done) {
  const Hash key = checksum(encode(std::pair(owner, contents)).view());
  open_[key].push_back(std::move(done));
  if (open_[key].size() > 1) return;
  const auto lookup = std::make_shared<Lookup>(Lookup{peers_, ring_, copies_needed(ring_.view()),
                                                      true, ring_.view().leader == host_.name()});
  for (const Hash& content : contents) lookup->lacking[input_piece(owner, content)];
  const Callback conclude = [=, this] {
    std::set<Hash> missing;
    for (const Hash& content : contents) {
      if (lookup->lacking.contains(input_piece(owner, content))) missing.insert(content);
    }
    missed_at_.erase(key);
    if (!missing.empty()) remember_miss(key);
    const auto waiting = open_.extract(key);
    for (const Found& found : waiting.mapped()) found({missing.begin(), missing.end()});
  };
  // A write seldom passes over more than one holder.
  constexpr std::size_t near = likely_holders + 1;
  ask_holders(
      lookup, [&](const PieceId& id) { return ring_.holders(id, near); },
      [=, this] {
        if (missed_at_.contains(key)) return ask_everyone(lookup, conclude);
        ask_holders(
            lookup, [&](const PieceId& id) { return further_holders(ring_, id, near); }, conclude);
      });
}

void InputFinder::remember_miss(const Hash& key) {
  if (missed_at_.size() == most_misses_remembered) {
    const auto time = [](const auto& miss) { return miss.second; };
    missed_at_.erase(std::ranges::min_element(missed_at_, {}, time));
  }
  missed_at_[key] = host_.now();
}

void find_lost_pieces(Peers& peers, const Ring& ring, Finder& finder,
                      const std::vector<PieceId>& pieces,
                      std::function<void(Fetched::Status)> done) {
  const auto lookup = std::make_shared<Lookup>(Lookup{peers, ring});
  for (const PieceId& id : pieces) lookup->lacking[id];
  ask_holders(
      lookup, [&](const PieceId& id) { return ring.holders(id, likely_holders); },
      [&finder, lookup, done = std::move(done)] { search_in_turn(finder, lookup, done); });
}

void count_fewest_copies(Peers& peers, const Ring& ring, const std::vector<PieceId>& pieces,
                         bool thorough, std::function<void(const Counted&)> done) {
  const auto lookup = std::make_shared<Lookup>(Lookup{peers, ring, 2});
  for (const PieceId& id : pieces) lookup->lacking[id];
  const auto near = [&](const PieceId& id) {
    std::vector<const Member*> members = ring.holders(id, likely_holders + 1);
    std::erase_if(members, [&](const Member* member) { return peers.is_silent(member->name); });
    return members;
  };
  const auto conclude = [lookup, pieces, done = std::move(done)](std::size_t fewest) {
    Counted counted{fewest};
    for (const PieceId& id : pieces) counted.vouchers.push_back(lookup->found[id]);
    done(counted);
  };
  ask_holders(lookup, near, [=] {
    thorough ? count_everywhere(lookup, conclude) : conclude(fewest_copies(*lookup));
  });
}

}  // namespace adhex::store
