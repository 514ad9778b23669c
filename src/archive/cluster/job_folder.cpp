#include "archive/cluster/job_folder.hpp"

#include <spdlog/spdlog.h>

#include "base/codec.hpp"

namespace adhex::archive {
namespace {

/// Each node gets a run of blocks, which mostly lie side by side in one pack.
std::map<NodeName, Bytes> unpacking_errands(const Entry& entry, const Job& job,
                                            const std::string& location,
                                            const std::vector<NodeName>& nodes, bool only_checks) {
  std::map<NodeName, Unpack> shares;
  for (const PackedItem& item : entry.items) {
    std::vector<PieceId> pieces = pieces_of(entry.state, item.id, job);
    for (std::size_t block = 0; block < std::min(pieces.size(), item.pieces.size()); ++block) {
      shares[nodes[block * nodes.size() / pieces.size()]].pieces.push_back(
          {std::move(pieces[block]), item.stamp, item.pieces[block]});
    }
  }
  std::map<NodeName, Bytes> errands;
  for (auto& [node, share] : shares) {
    share.only_checks = only_checks;
    errands[node] = encode(Errand{location, entry.key, std::move(share)});
  }
  return errands;
}

}  // namespace

JobFolder::JobFolder(const ClusterContext& context, const control::JobRecord& record,
                     std::shared_ptr<const Job> job)
    : record_(record),
      shelf_{context.host, context.couriers, std::move(job), context.location,
             context.key_of(folder_of(record))} {
  shelf_.archive = context.open(shelf_.location, shelf_.key);
}

template <class F>
auto JobFolder::in_a_later_event(F callback) {
  return [this, callback = std::move(callback)](const auto& result) {
    shelf_.host.after({}, lifetime_.bind(std::bind_front(callback, result)));
  };
}

void JobFolder::look(Archive::Done done) { list(in_a_later_event(std::move(done))); }

/// It lists again after each entry that it reads, since that may turn out to be unsound.
void JobFolder::list(const Archive::Done& done) {
  const auto listed = [this, done](const Catalogue& found) {
    if (const auto& inputs = found.inputs(); inputs && !inputs_) return read(*inputs, found, done);
    const std::optional<Stamp> end = found.furthest(Rank::Stage::result);
    if (end && !end_ && has_ended(record_.summary.state)) return read(*end, found, done);
    iteration_ = found.furthest(Rank::Stage::progress);
    writer_.emplace(shelf_, found, end ? end : iteration_);
    done({});
  };
  shelf_.list(listed, done);
}

void JobFolder::read(const Stamp& stamp, const Catalogue& listed, const Archive::Done& done) {
  const auto judge = [=, this](std::variant<Entry, ArchiveError> read) {
    const bool is_end = stamp.rank.stage == Rank::Stage::result;
    const auto* error = std::get_if<ArchiveError>(&read);
    if (error != nullptr && !error->is_of_object()) return done(*error);
    if (error != nullptr) spdlog::warn("in the archive's {}, {}", shelf_.key, error->reason);
    if (error != nullptr || (is_end && !is_the_records_end(std::get<Entry>(read)))) {
      shelf_.unsound.insert(stamp);
    } else {
      (is_end ? end_ : inputs_) = std::make_shared<const Entry>(std::get<Entry>(std::move(read)));
    }
    list(done);
  };
  shelf_.archive->get(stamp.entry_name(), {}, [=, this](const Bytes& object, const auto& error) {
    if (error) return judge(*error);
    store::process(
        shelf_.host, object.size(),
        [=, key = shelf_.key] { return whole_entry(object, key, stamp, listed); },
        lifetime_.bind(judge));
  });
}

/// No item's id is used twice, so equal ids mean equal pieces.
bool JobFolder::is_the_records_end(const Entry& entry) const {
  const std::string key = control::keys::of(control::keys::job, record_.summary.id);
  if (!entry.records.contains(key)) return false;
  const auto archived = control::from_record<control::JobRecord>({key, entry.records.at(key)});
  return archived.summary.state == record_.summary.state && archived.outputs == record_.outputs;
}

void JobFolder::write(State state, double job_seconds, StoredRecords records, Done done) {
  writer_.value().write(std::move(state), job_seconds, in_a_later_event(std::move(done)),
                        std::move(records));
}

void JobFolder::unpack(const std::shared_ptr<const Entry>& entry, Archive::Done done) {
  read_packs(entry, false, std::move(done));
}

void JobFolder::read_back(const std::shared_ptr<const Entry>& entry, Archive::Done done) {
  read_packs(entry, true, std::move(done));
}

void JobFolder::read_packs(const std::shared_ptr<const Entry>& entry, bool only_checks,
                           Archive::Done done) {
  const Archive::Done ended = in_a_later_event(std::move(done));
  const std::vector<NodeName> nodes = shelf_.couriers.nodes();
  if (nodes.empty()) return ended(ArchiveError{ArchiveError::Kind::cluster, "no node is up"});
  shelf_.for_pieces(
      entry->items.size(),
      [entry, nodes, only_checks, job = shelf_.job, location = shelf_.location] {
        return unpacking_errands(*entry, *job, location, nodes, only_checks);
      },
      lifetime_.bind([this, ended](std::map<NodeName, Bytes> errands) {
        errands_ = shelf_.couriers.send_all(
            std::move(errands),
            [ended](const auto& /*results*/, const auto& error) { ended(error); });
      }));
}

}  // namespace adhex::archive
