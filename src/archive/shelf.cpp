#include "archive/shelf.hpp"

#include "base/codec.hpp"
#include "protocol/work_meter.hpp"

namespace adhex::archive {
namespace {

struct Reading {
  std::shared_ptr<void> errands;
  Lifetime lifetime;
};

/// Each node gets a run of blocks, which mostly lie side by side in one pack.
std::map<NodeName, Bytes> unpacking_work(const Entry& entry, const Job& job,
                                         const std::vector<NodeName>& nodes, bool only_checks) {
  std::map<NodeName, Unpack> shares;
  for (const PackedItem& item : entry.items) {
    std::vector<PieceId> pieces = pieces_of(entry.state, item.id, job);
    for (std::size_t block = 0; block < std::min(pieces.size(), item.pieces.size()); ++block) {
      shares[nodes[block * nodes.size() / pieces.size()]].pieces.push_back(
          {std::move(pieces[block]), item.stamp, item.pieces[block]});
    }
  }
  std::map<NodeName, Bytes> works;
  for (auto& [node, share] : shares) {
    share.only_checks = only_checks;
    works[node] = encode(Work(std::move(share)));
  }
  return works;
}

}  // namespace

void Shelf::list(Listed listed, Failed failed) {
  archive->list([this, listed = std::move(listed), failed = std::move(failed)](
                    const std::vector<std::string>& names, const auto& error) {
    count_work(names.size() * std::chrono::microseconds(2));
    error ? failed(*error) : listed(Catalogue(names, unsound));
  });
}

std::shared_ptr<void> Shelf::read_packs(std::shared_ptr<const Entry> entry, bool only_checks,
                                        Archive::Done done) {
  const auto reading = std::make_shared<Reading>();
  const std::vector<NodeName> nodes = couriers.nodes();
  if (nodes.empty()) {
    const ArchiveError error{ArchiveError::Kind::cluster, "no node is up"};
    host.after({}, reading->lifetime.bind(std::bind_front(std::move(done), error)));
    return reading;
  }
  const auto send_out = [this, &errands = reading->errands,
                         done = std::move(done)](std::map<NodeName, Bytes> works) {
    errands =
        couriers.send_all(place(), std::move(works),
                          [done](const auto& /*results*/, const auto& error) { done(error); });
  };
  const std::size_t items = entry->items.size();
  for_pieces(
      items,
      [entry = std::move(entry), nodes, only_checks, of = job] {
        return unpacking_work(*entry, *of, nodes, only_checks);
      },
      reading->lifetime.bind(send_out));
  return reading;
}

std::shared_ptr<void> Shelf::read_entry(const Stamp& stamp, bool only_checks,
                                        const Archive::Done& done) {
  const auto reading = std::make_shared<Reading>();
  const auto go_on = reading->lifetime.bind(
      [=, this, &errands = reading->errands](std::variant<Entry, ArchiveError> read) {
        if (const auto* error = std::get_if<ArchiveError>(&read)) return done(*error);
        errands = read_packs(std::make_shared<const Entry>(std::get<Entry>(std::move(read))),
                             only_checks, done);
      });
  const auto got = [=, this](const Bytes& object, const std::optional<ArchiveError>& error) {
    if (error) return done(error);
    store::process(
        host, object.size(), [object, stamp, of = key] { return from_object(object, of, stamp); },
        go_on);
  };
  archive->get(stamp.entry_name(), {}, reading->lifetime.bind(got));
  return reading;
}

}  // namespace adhex::archive
