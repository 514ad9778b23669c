#include "archive/restorer.hpp"

#include <algorithm>

#include "archive/pace.hpp"
#include "archive/rehome.hpp"
#include "base/codec.hpp"
#include "control/timing.hpp"
#include "saves/before_trust.hpp"
#include "saves/save_tracker.hpp"

namespace adhex::archive {
namespace {

/// A node that is lost meanwhile is left out of the next try.
constexpr int most_cluster_failures = 30;
/// A read may have gone well for long before it broke off, so its error is a new one. But an
/// archive that answers only listings must not hold the job for ever.
constexpr int most_broken_reads = 3;
constexpr Duration pause_after_failure = 1s;
/// Another run may replace its entries faster than they can be read. This one then starts afresh.
constexpr std::size_t most_rejected = 50;

/// For each node, the pieces of `old` that become its own.
std::map<NodeName, Unpack> deal_out(const Entry& entry, const State& old, const Rehoming& rehoming,
                                    const Job& job) {
  std::map<NodeName, Unpack> shares;
  for (const ItemId& id : items_of(old)) {
    const PackedItem* packed = entry.find(id);
    std::vector<PieceId> pieces = pieces_of(rehoming.state(), rehoming.renamed(id), job);
    if (packed == nullptr || packed->pieces.size() != pieces.size())
      fail("{} does not say where {} is", entry.stamp.entry_name(), id.name);
    for (std::size_t block = 0; block < pieces.size(); ++block) {
      Unpack& share = shares[pieces[block].home];
      share.pieces.push_back({std::move(pieces[block]), packed->stamp, packed->pieces[block]});
    }
  }
  return shares;
}

}  // namespace

Progress Restorer::Restored::save_for(placement::LiveJob& live, Duration now) const {
  auto save = std::get<Progress>(state.value());
  save.epoch = last_epoch;
  // The job's own last save is held if it is further, in case its holders return.
  save.holds_last = live.progress && saves::comes_before(save.position, live.progress->position);
  save.recoveries.push_back({"it went on from its archive", save.position, save.position});
  live.standing.position = save.position;
  live.age(now);
  live.run.seconds = std::max(seconds, live.run.seconds.value_or(0));
  return save;
}

Restorer::Restorer(Shelf& shelf, JobId job, std::function<void(Restored)> done, Epoch used)
    : shelf_(shelf), job_(job), used_(used), done_(std::move(done)) {
  look();
}

void Restorer::look() {
  try_began_ = shelf_.host.now();
  shelf_.list(std::bind_front(&Restorer::choose, this),
              std::bind_front(&Restorer::try_again, this));
}

void Restorer::choose(const Catalogue& listed) {
  // Some servers answer for a missing object as for a forbidden one.
  for (const std::string& pack : std::exchange(packs_, {})) {
    if (!listed.has(pack))
      rejected_[candidate_] = {ArchiveError::Kind::missing, pack + " is missing"};
  }
  std::set<Candidate> candidates;
  restored_.warnings.clear();
  for (const Stamp& stamp : listed.entries()) {
    const bool is_save = stamp.rank.stage == Rank::Stage::progress;
    if (shelf_.takes == Shelf::Takes::all || (shelf_.takes == Shelf::Takes::saves && is_save))
      candidates.insert({listed.trusted_rank(stamp), stamp});
    if (shelf_.job->kind == JobKind::fit && is_save)
      candidates.insert({stamp.rank.evaluation_start(), stamp});
  }
  for (const auto& [candidate, error] : rejected_) {
    // An entry that has gone meanwhile was replaced by another run, and that is no damage.
    if (candidates.erase(candidate) > 0)
      restored_.warnings.push_back("a save in the archive is not used: " + error.reason);
  }
  // Without its evaluation, a step of any other job has nothing.
  if (shelf_.job->kind != JobKind::fit)
    std::erase_if(candidates, [](const Candidate& one) { return one.rank != one.stamp.rank; });
  std::erase_if(candidates, [this](const Candidate& one) { return one.rank <= shelf_.beyond; });
  if (candidates.empty() || rejected_.size() >= most_rejected) return end();
  candidate_ = *candidates.rbegin();
  shelf_.archive->get(candidate_.stamp.entry_name(), {},
                      [this](const Bytes& object, const std::optional<ArchiveError>& error) {
                        error ? handle(*error) : unpack(object);
                      });
}

void Restorer::unpack(const Bytes& object) {
  const std::vector<NodeName> nodes = shelf_.couriers.nodes();
  if (nodes.empty()) return handle({ArchiveError::Kind::cluster, "no node is up"});
  const auto make_plan = [object, nodes, chosen = candidate_, id = job_, job = shelf_.job,
                          key = shelf_.key,
                          is_earlier = shelf_.takes == Shelf::Takes::earlier_iterations,
                          used = used_, nonce = shelf_.host.random() | 1]() -> Plan {
    const auto found = from_object(object, key, chosen.stamp);
    if (const auto* error = std::get_if<ArchiveError>(&found)) return {*error};
    try {
      const auto& entry = std::get<Entry>(found);
      State old = entry.state;
      if (is_earlier || chosen.rank != chosen.stamp.rank)
        old = saves::before_evaluation(std::get<Progress>(old));
      if (is_earlier) old = saves::before_trust(std::get<Progress>(old));
      const Rehoming rehoming(old, id, nodes, nonce, used);
      Plan plan{
          .state = rehoming.state(), .seconds = entry.seconds, .last_epoch = rehoming.last_epoch()};
      for (auto& [node, share] : deal_out(entry, old, rehoming, *job)) {
        for (const Unpack::Piece& piece : share.pieces)
          plan.packs.insert(piece.stamp.pack_name(piece.extent.packer, piece.extent.part));
        plan.errands[node] = encode(Work(std::move(share)));
      }
      return plan;
    } catch (const std::exception& error) {
      return {ArchiveError{ArchiveError::Kind::damaged, error.what()}};
    }
  };
  constexpr std::size_t entry_bytes_for_each_piece = 24;
  shelf_.for_pieces(object.size() / entry_bytes_for_each_piece / shelf_.job->problem.blocks.size(),
                    make_plan, lifetime_.bind(std::bind_front(&Restorer::send_out, this)));
}

void Restorer::send_out(Plan plan) {
  if (plan.error) return handle(*plan.error);
  restored_.last_epoch = std::max(restored_.last_epoch, plan.last_epoch);
  packs_ = std::move(plan.packs);
  errands_ = shelf_.couriers.send_all(shelf_.place(), std::move(plan.errands),
                                      [this, state = std::move(plan.state), seconds = plan.seconds](
                                          const auto& /*results*/, const auto& error) {
                                        if (error) return handle(*error);
                                        restored_.state = state;
                                        restored_.seconds = seconds;
                                        if (shelf_.takes == Shelf::Takes::all)
                                          restored_.origin = candidate_.stamp;
                                        end();
                                      });
}

void Restorer::handle(const ArchiveError& error) {
  if (error.kind <= ArchiveError::Kind::elsewhere && ++broken_reads_ <= most_broken_reads)
    failing_since_ = shelf_.host.now();
  if (!error.is_of_object()) return try_again(error);
  rejected_[candidate_] = error;
  look();
}

void Restorer::try_again(const ArchiveError& error) {
  using Kind = ArchiveError::Kind;
  if (error.kind != Kind::cluster && !failing_since_) failing_since_ = try_began_;
  if (error.kind == Kind::cluster
          ? ++cluster_failures_ == most_cluster_failures
          : shelf_.host.now() - failing_since_.value() >= longest_passing_error)
    return end(error);
  shelf_.host.after(pause_after_failure, lifetime_.bind([this] { look(); }));
}

void Restorer::end(const std::optional<ArchiveError>& error) {
  for (const auto& [candidate, why] : rejected_) shelf_.unsound.insert(candidate.stamp);
  restored_.error = error;
  done_(std::move(restored_));
}

}  // namespace adhex::archive
