#include "etcd/override.hpp"

#include <fmt/ranges.h>

#include "etcd/founding.hpp"

namespace adhex::etcd {
namespace {

bool share_a_disk(const Roster& one, const Roster& other) {
  return std::ranges::any_of(one.seats, [&](const Seat& seat) {
    return std::ranges::count(other.seats, seat.disk, &Seat::disk) > 0;
  });
}

void check_origin(const Override& order, const Origin& origin, const Roster& known) {
  if (!order.cluster.empty() && order.cluster != origin.cluster) {
    bad_input("the backup is of cluster {}, and this is cluster {}", order.cluster, origin.cluster);
  }
  if (!order.backup.belongs_to(known.cluster_life)) {
    bad_input("the backup is of another cluster, or of this one before it was made afresh");
  }
  const bool unnamed = order.backup.cluster_life.id == 0;
  if (unnamed && !order.assume_ours && !known.seats.empty() && !share_a_disk(order.backup, known)) {
    bad_input(
        "the backup is of an older release and names no cluster, and none of its keepers' "
        "disks is in use here; if it is this cluster's, give --assume-ours");
  }
}

void check_loss(const Report& own, bool is_keeper, const Reports& reports) {
  if (anyone_is(Report::State::serving, reports)) {
    fail("the records are being served, so there is no loss to accept");
  }
  const Report* best = best_copy(reports);
  const auto& copy = own.holding.copy;
  if (!is_keeper && best != nullptr && (!copy || copy->position < best->holding.copy->position)) {
    fail("{} has a newer copy of the records: run this there", best->seat.node);
  }
}

}  // namespace

std::optional<Failure> refusal_of(const Override& order, const NodeName& self, bool is_keeper,
                                  const Origin& origin, const Reports& reports) {
  const Report& own = reports.at(self);
  try {
    if (order.seed == Seed::doubtful_copy) {
      check_loss(own, is_keeper, reports);
      return std::nullopt;
    }
    check_origin(order, origin, own.holding.known);
    if (!is_keeper && anyone_is(Report::State::serving, reports)) {
      fail("run this on one of the keepers: {}",
           fmt::join(nodes_of(own.holding.known.seats), ", "));
    }
    return std::nullopt;
  } catch (const Failure& refusal) {
    return refusal;
  }
}

}  // namespace adhex::etcd
