#include "archive/cluster/job_folder.hpp"

#include <spdlog/spdlog.h>

namespace adhex::archive {

JobFolder::JobFolder(const FolderContext& context, const control::JobRecord& record,
                     std::shared_ptr<const Job> job)
    : forgotten_(context.job_table.forgotten()),
      record_(record),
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
    if (const auto next = next_to_read(found)) return read(*next, found, done);
    const std::optional<Stamp> end = found.furthest(Rank::Stage::result);
    writer_.emplace(shelf_, found, end ? end : found.furthest(Rank::Stage::progress));
    done({});
  };
  shelf_.list(listed, done);
}

std::optional<Stamp> JobFolder::next_to_read(const Catalogue& listed) const {
  // The ends come first: an unfinished job's inputs must outrank them.
  for (const auto stage : {Rank::Stage::result, Rank::Stage::inputs, Rank::Stage::progress}) {
    const std::optional<Stamp> furthest = listed.furthest(stage);
    if (furthest && !read_.contains(*furthest)) return furthest;
  }
  return std::nullopt;
}

void JobFolder::read(const Stamp& stamp, const Catalogue& listed, const Archive::Done& done) {
  const auto judge = [=, this](std::variant<Entry, ArchiveError> read) {
    const auto* error = std::get_if<ArchiveError>(&read);
    if (error != nullptr && !error->is_of_object()) return done(*error);
    if (error != nullptr) spdlog::warn("in the archive's {}, {}", shelf_.key, error->reason);
    read_.insert(stamp);
    error != nullptr ? void(shelf_.unsound.insert(stamp)) : take(std::get<Entry>(std::move(read)));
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

/// What must be written again is unsound for the writer, even if its pieces are of use.
void JobFolder::take(Entry read) {
  const auto entry = std::make_shared<const Entry>(std::move(read));
  const Stamp& stamp = entry->stamp;
  const bool is_live = !has_ended(record_.summary.state);
  if (stamp.rank.stage == Rank::Stage::progress) {
    iteration_ = entry;
  } else if (stamp.rank.stage == Rank::Stage::inputs) {
    // After a setback, a paused job may have got other cotangents.
    const bool is_known = is_live || record_.has_result_record();
    const bool has_pieces = !is_known || std::get<Job>(entry->state).inputs == shelf_.job->inputs;
    const bool fits = has_pieces && !(end_ && would_run_on(*entry));
    if (has_pieces && !input_pieces_) input_pieces_ = entry;
    if (fits && !inputs_) inputs_ = entry;
    if (!fits || (is_live && !restores_from_inputs() && standing_result() == nullptr))
      shelf_.unsound.insert(stamp);
  } else {
    last_end_ = std::max(stamp, last_end_.value_or(stamp));
    // No item's id is used twice, so equal ids mean equal pieces.
    const auto archived = record_in(*entry, record_.summary.id);
    const bool fits = archived && archived->summary.state == record_.summary.state &&
                      archived->outputs == record_.outputs;
    if (is_live && stamp == last_end_ && archived && archived->summary.state == JobState::done &&
        !forgotten_.has_taken_back(*archived))
      unknown_result_ = entry;
    if (fits && (!end_ || stamp == last_end_)) end_ = entry;
    if (!fits) shelf_.unsound.insert(stamp);
    if (!fits && !entry->items.empty()) shelf_.spared.insert(stamp);
  }
  if (end_ && !restores_end()) {
    for (const Stamp& one : read_) {
      if (one.rank.stage == Rank::Stage::result) shelf_.unsound.insert(one);
    }
  }
}

bool JobFolder::restores_from_inputs() const {
  const JobId id = record_.summary.id;
  if (!inputs_ || (last_end_ && !outranks(*inputs_, *last_end_, id))) return false;
  const std::optional<control::JobRecord> archived = record_in(*inputs_, id);
  if (!archived || has_ended(record_.summary.state)) return archived.has_value();
  return inputs_->records.contains(control::keys::of(control::keys::spec, id)) &&
         archived->stop == record_.stop;
}

bool JobFolder::would_run_on(const Entry& inputs) const {
  return record_.stop && record_.summary.state == JobState::done &&
         inputs.records.contains(control::keys::of(control::keys::spec, record_.summary.id));
}

const Entry* JobFolder::standing_result() const {
  const bool is_outranked =
      unknown_result_ && inputs_ && outranks(*inputs_, unknown_result_->stamp, record_.summary.id);
  return is_outranked ? nullptr : unknown_result_.get();
}

bool JobFolder::restores_end() const {
  return end_ && end_->stamp == last_end_ &&
         !(inputs_ && outranks(*inputs_, end_->stamp, record_.summary.id));
}

void JobFolder::write(State state, double job_seconds, StoredRecords records, Done done) {
  writer_.value().write(std::move(state), job_seconds, in_a_later_event(std::move(done)),
                        std::move(records));
}

std::set<Stamp> JobFolder::withdrawn() const {
  std::set<Stamp> stamps;
  std::ranges::set_difference(shelf_.unsound, read_, std::inserter(stamps, stamps.end()));
  return stamps;
}

void JobFolder::unpack(const std::shared_ptr<const Entry>& entry, Archive::Done done) {
  errands_ = shelf_.read_packs(entry, false, in_a_later_event(std::move(done)));
}

void JobFolder::read_back(const std::shared_ptr<const Entry>& entry, Archive::Done done) {
  errands_ = shelf_.read_packs(entry, true, in_a_later_event(std::move(done)));
}

}  // namespace adhex::archive
