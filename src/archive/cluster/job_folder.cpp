#include "archive/cluster/job_folder.hpp"

#include <spdlog/spdlog.h>

namespace adhex::archive {

JobFolder::JobFolder(const ClusterContext& context, const control::JobRecord& record,
                     std::shared_ptr<const Job> job)
    : record_(record),
      shelf_{context.host, context.couriers, std::move(job), context.location,
             context.key_of(folder_of(record))} {}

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
  errands_ = shelf_.read_packs(entry, false, in_a_later_event(std::move(done)));
}

void JobFolder::read_back(const std::shared_ptr<const Entry>& entry, Archive::Done done) {
  errands_ = shelf_.read_packs(entry, true, in_a_later_event(std::move(done)));
}

}  // namespace adhex::archive
