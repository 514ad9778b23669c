#include "store/node_store.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "store/bulk_lookup.hpp"
#include "store/chunk_server.hpp"
#include "store/client_service.hpp"
#include "store/collector.hpp"
#include "store/finder.hpp"
#include "store/holder.hpp"
#include "store/repair.hpp"
#include "store/scrub.hpp"

namespace adhex::store {

struct NodeStore::Parts {
  Parts(Host& node, NodeStore& store, const LeaderCalls& leader)
      : host(node),
        finder(host, local, peers, downloads, ring, leader.fetch_view),
        clients(host, store, leader) {}

  void serve(const NodeName& from, const Request& request, const Peers::Respond& respond);
  void replicate(const PieceId& id, const Copy& copy, const Stored& done);
  void replace_damaged(const PieceId& id);
  void obtain(const PieceId& id);

  /// Runs `callback` outside the present call, and once the store knows what it holds.
  void later(Callback callback) {
    host.after(
        {}, lifetime.bind([this, callback = std::move(callback)] { local.when_listed(callback); }));
  }

  Host& host;
  Ring ring{std::make_shared<View>()};
  LocalCopies local{host, [this](const PieceId& id) { replace_damaged(id); }};
  Peers peers{host, [this](const NodeName& from, const Request& request, const auto& respond) {
                local.when_listed([=, this] { serve(from, request, respond); });
              }};
  ChunkServer chunk_server{host, local};
  Downloads downloads{host, peers};
  Holder holder{host, local, downloads};
  Replicator replicator{host, peers, ring};
  Finder finder;
  Repair repair{host, local, peers, replicator, ring};
  Scrub scrub{host, local};
  Collector collector{host, local};
  ClientService clients;
  std::uint64_t damaged = 0;
  Lifetime lifetime;
};

void NodeStore::Parts::serve(const NodeName& from, const Request& request,
                             const Peers::Respond& respond) {
  const auto answered = [this, respond](Ask::Reply reply) {
    reply.view = {ring.view().term, ring.view().version};
    respond(std::move(reply));
  };
  // A node may be asked before it has its first view.
  const auto learn = [this](const ClusterLife& life) {
    if (local.life().id == 0) local.enter(life);
  };
  const auto taken = [respond](const auto& error) { respond(Offer::Reply{error}); };
  if (std::holds_alternative<Offer>(request) && repair.draining()) return taken("it is draining");
  std::visit(
      Overloaded{[&](const Ask& ask) {
                   learn(ask.life);
                   holder.answer(ask, answered);
                   for (const PieceId& id : ask.ids) {
                     if (ask.obtain && ask.life.id == local.life().id && local.find(id) == nullptr)
                       obtain(id);
                   }
                 },
                 [&](const Offer& offer) {
                   learn(offer.life);
                   holder.take(from, offer, taken);
                 },
                 [&](const Read& read) { chunk_server.serve(read, respond); }},
      request);
}

void NodeStore::Parts::replicate(const PieceId& id, const Copy& copy, const Stored& done) {
  const auto pinned = copy.size() > chunk_size ? chunk_server.pin(id, copy) : nullptr;
  const Offer offer{
      .id = id, .worth = copy.worth, .size = copy.size(), .enclosed = copy, .sum = copy.sum};
  const std::size_t needed = copies_needed(ring.view());
  const std::size_t copies = planted("one-copy-counts") ? 1 : needed;
  replicator.replicate(offer, copies, [=, this, kept = pinned](const auto& error) {
    if (!error && needed < copies_needed(ring.view())) return replicate(id, copy, done);
    if (!error && copy.worth == Worth::precious) repair.top_up(id);
    done(error);
  });
}

void NodeStore::Parts::replace_damaged(const PieceId& id) {
  ++damaged;
  obtain(id);
}

void NodeStore::Parts::obtain(const PieceId& id) {
  finder.find(id, [this, id](Fetched::Status status, const Copy& copy) {
    if (status != Fetched::Status::found) return;
    holder.take(host.name(), {.id = id, .enclosed = copy, .life = local.life()},
                [](const auto& /*error*/) {});
  });
}

NodeStore::NodeStore(Host& host, const LeaderCalls& leader)
    : parts_(std::make_unique<Parts>(host, *this, leader)) {}

NodeStore::~NodeStore() = default;

void NodeStore::put(const PieceId& id, Bytes bytes, const Hash& sum, Worth worth, Stored done) {
  ADHEX_CHECK(id.admits(sum));
  parts_->replicate(id, Copy::of(bytes, sum, worth), done);
}

void NodeStore::put(const PieceId& id, const Bytes& bytes, Worth worth, Stored done) {
  take_checksum(parts_->host, bytes, parts_->lifetime.bind([=, this](const Hash& sum) {
    put(id, bytes, sum, worth, done);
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
    find_missing_inputs(parts_->peers, parts_->ring, owner, contents, done);
  });
}

void NodeStore::find_lost(std::vector<PieceId> pieces, std::function<void(bool)> done) {
  parts_->later([this, pieces = std::move(pieces), done = std::move(done)] {
    find_lost_pieces(parts_->peers, parts_->ring, parts_->finder, pieces, done);
  });
}

void NodeStore::limit_to(std::uint64_t bytes) { parts_->local.limit_to(bytes); }

void NodeStore::set_view(std::shared_ptr<const View> view) {
  parts_->local.enter(view->life);
  if (copies_needed(*view) > copies_needed(parts_->ring.view()))
    parts_->repair.make_second_copies();
  parts_->ring = Ring(std::move(view));
  parts_->repair.survey_soon();
}

Holdings NodeStore::review() { return parts_->collector.review(); }

void NodeStore::collect(const Holdings& garbage) { parts_->collector.collect(garbage); }

void NodeStore::keep_only(JobId job, Epoch epoch, std::uint32_t save,
                          const std::vector<ItemId>& keep, Epoch spared) {
  parts_->collector.keep_only(job, epoch, save, keep, spared);
}

bool NodeStore::drained() const {
  const auto gone = [](const auto& listed) { return listed.second.gone(); };
  return parts_->repair.draining() && parts_->local.listed() &&
         std::ranges::all_of(parts_->local.entries(), gone) && parts_->holder.idle();
}

bool NodeStore::lacks_second_copies() const { return parts_->repair.lacks_second_copies(); }

std::uint64_t NodeStore::room() const { return parts_->local.room(Worth::recomputable); }

std::uint64_t NodeStore::damaged() const { return parts_->damaged; }

}  // namespace adhex::store
