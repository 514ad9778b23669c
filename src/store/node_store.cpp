#include "store/node_store.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "store/backups.hpp"
#include "store/bulk_lookup.hpp"
#include "store/chunk_server.hpp"
#include "store/client_service.hpp"
#include "store/collector.hpp"
#include "store/finder.hpp"
#include "store/holder.hpp"
#include "store/mender.hpp"
#include "store/repair.hpp"
#include "store/scrub.hpp"

namespace adhex::store {
namespace {

std::optional<PutError> error_of(const Replicator::Result& result) {
  using Kind = PutError::Kind;
  if (!result.error) return std::nullopt;
  if (result.is_cut_off) return PutError{Kind::cut_off, *result.error};
  if (result.name_is_barred) return PutError{Kind::name_is_barred, *result.error};
  if (!result.lacks_room) return PutError{Kind::other, *result.error};
  return PutError{result.may_make_room ? Kind::lacks_room : Kind::lacks_room_for_good,
                  fmt::format("{}. So {}too few disks have room", *result.error,
                              result.may_make_room ? "" : "even with no pieces, ")};
}

}  // namespace

struct NodeStore::Parts {
  Parts(Host& node, NodeStore& store, const LeaderCalls& leader)
      : host(node),
        finder(host, local, peers, downloads, ring, leader.fetch_view),
        repair(host, local, peers, replicator, ring, leader.shortfall_changed),
        mender(host, local, std::bind_front(&Parts::obtain, this), leader.shortfall_changed),
        backups(host, peers, ring, leader.records),
        clients(host, store, leader) {
    local.watch_removals([this](const PieceId& id) {
      repair.forget(id);
      replicator.forget(id);
      mender.forget(id);
    });
  }

  void receive(const NodeName& from, const Request& request, const Peers::Respond& respond);
  void serve(const NodeName& from, const Ask& ask, const Peers::Respond& respond);
  void serve(const NodeName& from, const Offer& offer, const Peers::Respond& respond);
  void serve(const NodeName& from, const Read& read, const Peers::Respond& respond);
  void serve(const NodeName& from, const HoldBackup& part, const Peers::Respond& respond) {
    backups.serve(from, part, respond);
  }
  void replicate(const PieceId& id, const Copy& copy, const PutDone& done);
  void top_up(const PieceId& id, const NodeName& holder);
  void replace_damaged(const PieceId& id);
  void obtain(const PieceId& id, const std::function<void(bool settled)>& done);

  /// Runs `callback` outside the present call, and once the store knows what it holds. A store
  /// whose disk does not tell still uses the others.
  void later(Callback callback) {
    host.after({}, lifetime.bind([this, callback = std::move(callback)] {
      local.when_listed_or_late(callback);
    }));
  }

  Host& host;
  Ring ring{std::make_shared<View>()};
  LocalCopies local{host, [this](const PieceId& id) { replace_damaged(id); }};
  Peers peers{host, ring, std::bind_front(&Parts::receive, this)};
  ChunkServer chunk_server{host, local};
  Downloads downloads{host, peers};
  Holder holder{host, local, downloads};
  Replicator replicator{host, peers, ring};
  Finder finder;
  InputFinder input_finder{host, peers, ring};
  Repair repair;
  Mender mender;
  Scrub scrub{host, local};
  Collector collector{host, local};
  Backups backups;
  ClientService clients;
  std::uint64_t damaged = 0;
  Lifetime lifetime;
};

void NodeStore::Parts::receive(const NodeName& from, const Request& request,
                               const Peers::Respond& respond) {
  // A node may be asked before it has its first view.
  const auto learn = [this](const auto& call) {
    if (local.life().id == 0) local.enter(call.life);
  };
  std::visit(Overloaded{learn, [](const Read& /*read*/) {}, [](const HoldBackup& /*part*/) {}},
             request);
  local.when_listed_or_late(
      [=, this] { std::visit([&](const auto& call) { serve(from, call, respond); }, request); });
}

void NodeStore::Parts::serve(const NodeName& /*from*/, const Ask& ask,
                             const Peers::Respond& respond) {
  holder.answer(ask, [this, respond, lapses = repair.lapses()](Ask::Reply reply) {
    reply.lapses = lapses;
    reply.view = {ring.view().term, ring.view().version};
    respond(std::move(reply));
  });
  if (ask.life.id != local.life().id || !local.listed()) return;
  for (const PieceId& id : ask.ids) {
    if (ask.obtain && local.find(id) == nullptr) obtain(id, [](bool /*settled*/) {});
    if (ask.top_up) repair.top_up(id);
    if (ask.hurry) repair.hurry(id);
    if (ask.have_third) repair.hear_of_third(id, *ask.have_third);
  }
  if (ask.room_wanted > 0) repair.make_room(ask.room_wanted);
}

void NodeStore::Parts::serve(const NodeName& from, const Offer& offer,
                             const Peers::Respond& respond) {
  if (repair.draining() || repair.has_notice()) return respond(Offer::Reply{"it is draining"});
  if (offer.in_all > 0) return repair.stand_in(offer, respond);
  // This node's search for single copies may be over.
  if (offer.alone && ring.view().term != 0 && !ring.view().single_machine)
    return respond(Offer::Reply{"a second machine has joined"});
  const bool had = local.find(offer.id) != nullptr;
  if (offer.spare && !had && repair.keeps_room_from(offer.size)) {
    return respond(Offer::Reply{"its disk is nearly full", false, true,
                                offer.size >= local.room_without_pieces(offer.worth)});
  }
  const bool repairs = !offer.sum;
  holder.take(from, offer, [=, this, size = offer.size, worth = offer.worth](const auto& error) {
    // Repair would wait in vain for this one file. A job can write its piece under another name.
    if (error && repairs && LocalCopies::is_lasting(*error))
      return respond(Offer::Reply{error, had, true, true});
    // A disk that has bytes left may be out of inodes, or over a quota.
    const bool full = error && (error->ends_with(Disk::is_full) || local.refusal(size, worth));
    if (full && worth == Worth::recomputable && repair.makes_room_for_save(size)) {
      return host.after(std::chrono::milliseconds(50),
                        lifetime.bind([=, this] { serve(from, offer, respond); }));
    }
    respond(Offer::Reply{error, had, full, full && size >= local.room_without_pieces(worth),
                         repair.lapses()});
  });
}

void NodeStore::Parts::serve(const NodeName& /*from*/, const Read& read,
                             const Peers::Respond& respond) {
  chunk_server.serve(read, respond);
}

void NodeStore::Parts::replicate(const PieceId& id, const Copy& copy, const PutDone& done) {
  const auto pinned = copy.size() > chunk_size ? chunk_server.pin(id, copy) : nullptr;
  const Offer offer{
      .id = id, .worth = copy.worth, .size = copy.size(), .enclosed = copy, .sum = copy.sum};
  const std::size_t needed = copies_needed(ring.view());
  const std::size_t copies = planted("one-copy-counts") ? 1 : needed;
  replicator.replicate(offer, copies, [=, this, kept = pinned](const Replicator::Result& result) {
    const std::optional<std::string>& error = result.error;
    if (!error && needed < copies_needed(ring.view())) return replicate(id, copy, done);
    if (!error && copy.worth == Worth::precious) top_up(id, result.holders.front().name);
    done({error_of(result), result.vouchers});
  });
}

void NodeStore::Parts::top_up(const PieceId& id, const NodeName& holder) {
  if (local.find(id) != nullptr) return repair.top_up(id);
  peers.call(holder, Ask{.ids = {id}, .life = local.life(), .top_up = true},
             [](const auto& /*reply*/) {});
}

void NodeStore::Parts::replace_damaged(const PieceId& id) {
  ++damaged;
  repair.note_damage();
  mender.mend(id);
}

/// If this disk can't take the piece, two others will do.
void NodeStore::Parts::obtain(const PieceId& id, const std::function<void(bool)>& done) {
  const auto taken = [this, id, done](const std::optional<std::string>& error) {
    if (!error) return done(true);
    count_fewest_copies(peers, ring, {id}, true,
                        [done](const Counted& copies) { done(copies.fewest >= 2); });
  };
  finder.find(id, [=, this](Fetched::Status status, const Copy& copy) {
    if (status != Fetched::Status::found) return done(status == Fetched::Status::lost);
    holder.take(host.name(), {.id = id, .enclosed = copy, .life = local.life()}, taken);
  });
}

NodeStore::NodeStore(Host& host, const LeaderCalls& leader)
    : parts_(std::make_unique<Parts>(host, *this, leader)) {}

NodeStore::~NodeStore() = default;

void NodeStore::put(const PieceId& id, Bytes bytes, const Hash& sum, Worth worth, PutDone done) {
  ADHEX_CHECK(id.admits(sum));
  parts_->replicate(id, Copy::of(bytes, sum, worth), done);
}

void NodeStore::put(const PieceId& id, const Bytes& bytes, Worth worth,
                    std::function<void(std::optional<PutError>)> done) {
  take_checksum(parts_->host, bytes, parts_->lifetime.bind([=, this](const Hash& sum) {
    put(id, bytes, sum, worth, [done](const Put& put) { done(put.error); });
  }));
}

void NodeStore::get(const PieceId& id, std::function<void(Fetched)> done) {
  const auto found = [this, done = std::move(done)](Fetched::Status status, const Copy& copy) {
    if (status != Fetched::Status::found) return done({status});
    process(
        parts_->host, copy.size(),
        [=] {
          return Fetched{status, copy.joined()};
        },
        parts_->lifetime.bind(done));
  };
  parts_->later([=, this] { parts_->finder.find(id, found); });
}

void NodeStore::find_inputs(const std::string& owner, const std::vector<Hash>& contents,
                            std::function<void(std::vector<Hash>)> done) {
  parts_->later([this, owner, contents, done = std::move(done)] {
    parts_->input_finder.find_missing(owner, contents, done);
  });
}

void NodeStore::find_lost(std::vector<PieceId> pieces, std::function<void(Fetched::Status)> done) {
  parts_->later([this, pieces = std::move(pieces), done = std::move(done)] {
    find_lost_pieces(parts_->peers, parts_->ring, parts_->finder, pieces, done);
  });
}

void NodeStore::count_copies(std::vector<PieceId> pieces, bool thorough,
                             std::function<void(const Counted&)> done) {
  parts_->later([this, pieces = std::move(pieces), thorough, done = std::move(done)] {
    count_fewest_copies(parts_->peers, parts_->ring, pieces, thorough, done);
  });
}

void NodeStore::limit_to(std::uint64_t bytes) { parts_->local.limit_to(bytes); }

void NodeStore::set_made_with_one_machine() { parts_->repair.set_made_with_one_machine(); }

void NodeStore::set_view(std::shared_ptr<const View> view) {
  parts_->local.enter(view->life);
  parts_->ring = Ring(std::move(view));
  parts_->repair.follow_ring();
  parts_->backups.follow_ring(parts_->repair.draining());
}

Holdings NodeStore::review() {
  Holdings holdings = parts_->collector.review();
  parts_->mender.add_to(holdings);
  return holdings;
}

void NodeStore::collect(const Holdings& garbage) {
  parts_->collector.collect(garbage);
  parts_->mender.forget(garbage);
}

void NodeStore::keep_only(JobId job, Epoch epoch, std::uint32_t save,
                          const std::vector<ItemId>& keep, Epoch spared) {
  parts_->collector.keep_only(job, epoch, save, keep, spared);
}

bool NodeStore::drained() const {
  const auto is_done = [this](const auto& listed) {
    return listed.second.gone() || parts_->repair.is_handed_on(listed.first);
  };
  return parts_->repair.draining() && parts_->local.listed() &&
         std::ranges::all_of(parts_->local.entries(), is_done) && parts_->holder.idle() &&
         parts_->backups.are_handed_on();
}

void NodeStore::take_notice() { parts_->repair.take_notice(); }

bool NodeStore::has_handed_over() {
  return parts_->holder.idle() && parts_->repair.has_handed_over() &&
         parts_->backups.are_handed_on();
}

Shortfall NodeStore::shortfall() const {
  Shortfall shortfall = parts_->repair.shortfall();
  shortfall.pieces += parts_->mender.pieces();
  shortfall.damaged = damaged();
  shortfall.stuck_file = parts_->host.disk().stuck_file();
  return shortfall;
}

bool NodeStore::lacks_second_copies() const { return !parts_->repair.has_seen_second_copies(); }

std::uint64_t NodeStore::room() const { return parts_->local.room(Worth::recomputable); }

std::uint64_t NodeStore::room_for_results() const { return parts_->local.room(Worth::precious); }

std::map<JobId, std::uint64_t> NodeStore::checkpoints() const {
  return parts_->local.checkpoints();
}

std::uint64_t NodeStore::yieldable() const { return parts_->local.yieldable(); }

std::uint64_t NodeStore::yieldable_to_saves() const {
  const std::uint64_t then = parts_->local.room_for_saves_after(yieldable());
  return then - std::min(then, room());
}

std::uint64_t NodeStore::removable() const {
  const std::uint64_t without = parts_->local.room_without_pieces(Worth::precious);
  return without - std::min(without, room_for_results());
}

std::uint64_t NodeStore::most_room() const { return parts_->local.most_room(); }

std::uint64_t NodeStore::damaged() const { return parts_->damaged; }

}  // namespace adhex::store
