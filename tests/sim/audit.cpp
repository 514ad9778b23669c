#include "sim/audit.hpp"

#include <spdlog/spdlog.h>

#include "archive/cluster/layout.hpp"
#include "archive/entry.hpp"
#include "saves/before_trust.hpp"
#include "saves/save_tracker.hpp"
#include "store/copy.hpp"
#include "sweep/saves.hpp"

namespace adhex::sim {
namespace {

using control::from_record;
namespace keys = control::keys;

std::vector<PieceId> inputs_of(const Job& job) {
  std::vector<PieceId> pieces;
  for (const auto& [name, contents] : job.inputs) {
    for (const Hash& content : contents) pieces.push_back(input_piece(job.owner, content));
  }
  return pieces;
}

bool is_before(const Position& a, const Position& b) {
  const auto order = [](const Position& at) {
    return std::tuple(at.evaluation, at.beat, at.phase,
                      at.phase == Phase::reverse ? -at.step : at.step);
  };
  return order(a) < order(b);
}

bool is_same(const Position& a, const Position& b) { return !is_before(a, b) && !is_before(b, a); }

/// Of all of a fit's searches. A Position does not count them, though dozens may lie between two
/// evaluations. The end of the first search counts as one more.
int coarse_evaluations(const Job& job, const Progress& save) {
  if (!job.fit.coarse) return 0;
  const saves::FitState state = saves::decode_state(save.state).fit;
  return state.coarse_evaluations + (state.ending ? 1 : 0);
}

bool gives_up(const Job& job, const Progress& save, const Progress& last) {
  if (is_before(last.position, save.position)) return false;
  const auto holds = [&](const Progress& one) {
    // A later step of a fit's trust has the same position, and may need fewer items.
    return std::tuple(coarse_evaluations(job, one),
                      saves::decode_state(one.state).fit.steps_of_trust, one.manifest.items.size());
  };
  return is_before(save.position, last.position) || holds(save) < holds(last);
}

/// Whether `save` is a state that was read from the job's folder, or that state's last iteration.
bool was_archived(const Progress& save, const Job& job, const control::JobRecord& record,
                  const SimArchive& store) {
  const auto is_it = [&](const Progress& one) {
    return is_same(one.position, save.position) && one.state.view() == save.state.view();
  };
  const std::string folder = record.archive ? archive::key_of(job) : archive::folder_of(record);
  for (const auto& [key, entries] : store.entries_read) {
    const bool is_earlier = record.archive && key == record.archive->earlier_key;
    if (!is_earlier && !key.ends_with(folder)) continue;
    for (const auto& [name, bytes] : entries) {
      const auto stamp = archive::ObjectName::parse(name).value().stamp;
      const auto read = archive::from_object(bytes, key, stamp);
      const auto* entry = std::get_if<archive::Entry>(&read);
      const auto* whole = entry != nullptr ? std::get_if<Progress>(&entry->state) : nullptr;
      if (whole == nullptr) continue;
      const Progress iteration = saves::before_evaluation(*whole);
      if (is_earlier ? is_it(saves::before_trust(iteration)) : is_it(*whole) || is_it(iteration))
        return true;
    }
  }
  return false;
}

std::string name_of(const PieceId& id) {
  if (id.is_input()) return "input " + id.content.hex();
  return fmt::format("{} of job {}, epoch {}, save {}, block {}", id.item.name, id.item.job,
                     id.item.epoch, id.item.save, id.block);
}

}  // namespace

std::vector<PieceId> pieces_of(const Manifest& manifest, const Job& job) {
  std::vector<PieceId> pieces;
  for (const ItemId& item : manifest.items) {
    const bool of_pass = sweep::Item::named(item.name).is_of_sweep();
    const std::size_t blocks = of_pass ? manifest.placements.at(item.epoch).node_of_block.size()
                                       : job.problem.blocks.size();
    for (std::uint32_t block = 0; block < blocks; ++block) {
      pieces.push_back(manifest.piece(item, block));
    }
  }
  return pieces;
}

Audit::Save::Save(const Progress& progress, const Job& job) : position(progress.position) {
  const auto add = [&](const Manifest& manifest) {
    std::ranges::copy(manifest.items, std::back_inserter(items));
    std::ranges::move(pieces_of(manifest, job), std::back_inserter(pieces));
  };
  add(progress.manifest);
  for (const SavedBeats& beats : progress.left_over) add(beats.manifest);
}

bool Audit::Save::remains_of(const Save& whole) const {
  const auto was_in_it = [&](const PieceId& id) {
    return std::ranges::count(whole.pieces, id) > 0;
  };
  return is_same(position, {whole.position.evaluation, whole.position.beat}) &&
         std::ranges::all_of(pieces, was_in_it);
}

Audit::Audit(SimCluster& cluster) : cluster_(cluster) {
  cluster_.quorum().committed = [this](const Transaction& transaction) { committed(transaction); };
}

void Audit::excuse(const std::string& file, const std::string& machine) {
  excused_[store::FileName::parse(file).value().id].insert(machine);
}

void Audit::count_zones() {
  const Duration now = cluster_.world().now();
  if (cluster_.shape().zones < 2) {
    had_one_zone_at_ = led_with_one_zone_at_ = now;
    return;
  }
  const auto has_one_zone = [this](const View& view) {
    std::set<std::string> up;
    for (const Member& member : view.members) {
      if (member.holds_copies()) up.insert(member.machine);
    }
    const auto zone_of = std::bind_front(&SimCluster::zone_of, &cluster_);
    // With one machine up, nothing is saved at all.
    return view.term != 0 && (up.size() > 1 || cluster_.single_machine()) &&
           std::ranges::adjacent_find(up, std::not_equal_to(), zone_of) == up.end();
  };
  const auto sees_one_zone = [&](const SimNode& node) {
    return node.node && has_one_zone(node.node->view());
  };
  if (std::ranges::any_of(cluster_.nodes(), sees_one_zone)) had_one_zone_at_ = now;
  if (std::ranges::any_of(cluster_.leaders_views(), has_one_zone)) led_with_one_zone_at_ = now;
}

// Runs are taken last, since one transaction may hold a save and then the end of its epoch.
void Audit::committed(const Transaction& transaction) {
  count_zones();
  const auto for_each = [&](std::string_view prefix, const auto& visit) {
    for (const Record& put : transaction.puts) {
      if (!put.key.starts_with(prefix)) continue;
      // Of a part by itself, nothing is left.
      std::vector<Record> loaded = cluster_.quorum().table.load(keys::body);
      std::ranges::move(cluster_.quorum().table.load(put.key), std::back_inserter(loaded));
      for (const auto& parted : control::group_parts(std::move(loaded))) {
        const Record whole = control::join_parts(parted);
        visit(keys::id_in(put.key), whole);
      }
    }
  };
  for_each(keys::job, [&](JobId, auto& put) { check_job(from_record<control::JobRecord>(put)); });
  for_each(keys::spec, [&](JobId id, const Record& put) {
    jobs_[id].job = from_record<control::SpecRecord>(put).job;
    check_saved(inputs_of(jobs_[id].job), "a submission");
    check_zones(inputs_of(jobs_[id].job), "a submission");
    sharing_.submit(id, jobs_[id].job);
  });
  for_each(keys::reserve, [&](JobId id, const Record& put) {
    const Progress& held = jobs_[id].held.emplace(from_record<Progress>(put));
    jobs_[id].saves.emplace_back(held, jobs_[id].job);
  });
  for_each(keys::shown,
           [&](JobId id, auto& put) { jobs_[id].shown_save = from_record<Progress>(put); });
  for_each(keys::progress,
           [&](JobId id, auto& put) { check_save(id, recorded_[id].load_whole(put)); });
  for_each(keys::save,
           [&](JobId id, auto& put) { check_save(id, recorded_[id].load_difference(put)); });
  for_each(keys::result, [&](JobId id, const Record& put) {
    const Outcome outcome = from_record<control::ResultRecord>(put).outcome;
    jobs_[id].result = outcome.manifest;
    check_saved(pieces_of(jobs_[id].result, jobs_[id].job), "a result");
    if (!outcome.saved || jobs_[id].record.summary.state != JobState::done) return;
    check_saved(inputs_of(jobs_[id].job), "a result", true);
    check_zones(inputs_of(jobs_[id].job), "a result");
    check_zones(pieces_of(jobs_[id].result, jobs_[id].job), "a result");
  });
  for_each(keys::run,
           [&](JobId id, auto& put) { check_run(id, from_record<control::RunRecord>(put)); });
  for (const std::string& key : transaction.erases) {
    if (key.starts_with(keys::job)) jobs_[keys::id_in(key)].removed = true;
    if (key.starts_with(keys::job)) sharing_.remove(keys::id_in(key));
    if (key == keys::of(keys::reserve, keys::id_in(key))) jobs_[keys::id_in(key)].held.reset();
    if (key == keys::of(keys::shown, keys::id_in(key))) jobs_[keys::id_in(key)].shown_save.reset();
  }
  for_each(keys::run, [&](JobId id, auto& /*put*/) { check_shown(id); });
  for (const Record& put : transaction.puts) {
    if (!put.key.starts_with(keys::node)) continue;
    const NodeName name = put.key.substr(std::string_view(keys::node).size());
    recorded_down_.erase(name);
    const auto node = from_record<control::NodeRecord>(put);
    if (node.down) recorded_down_.insert(name);
    sharing_.set_disk(name, node.offer.capacity.disk);
  }
}

void Audit::check_job(const control::JobRecord& record) {
  const JobId id = record.summary.id;
  const JobId first = tokens_.emplace(record.token, id).first->second;
  expect(first == id, "one submission made jobs {} and {}", first, id);
  const control::JobRecord& old = jobs_[id].record;
  expect(old.summary.id == id || id > highest_listed_, "job {} was listed before job {}",
         highest_listed_, id);
  expect(old.token.empty() || old.token == record.token, "two submissions became job {}", id);
  expect(!has_ended(old.summary.state) || old.summary.state == record.summary.state,
         "job {} changed after it had ended", id);
  if (has_ended(record.summary.state) && !has_ended(old.summary.state)) {
    sharing_.end(id);
    last_advance_ = cluster_.world().now();
  }
  const std::optional<Progress>& save = jobs_[id].last_save;
  const bool had_preview = save && !save->preview.empty();
  expect(record.summary.state != JobState::refused || !had_preview || !record.outputs.empty(),
         "job {} was refused, and lost its iterations", id);
  jobs_[id].record = record;
}

void Audit::check_run(JobId id, const control::RunRecord& run) {
  const control::RunRecord last = std::exchange(jobs_[id].run, run);
  expect(run.epoch >= last.epoch, "job {} went back to epoch {}", id, run.epoch);
  const std::optional<Epoch> left = std::exchange(jobs_[id].left_epoch, std::nullopt);
  expect(left != run.epoch || !run.active, "job {} took an old save under a running epoch", id);
  // The causes stay in the record until the beat has been passed.
  const auto& causes = run.failed_checks.causes;
  if (!causes.empty() && causes != last.failed_checks.causes)
    jobs_[id].last_failed_check = run.epoch;
  if (run.epoch == last.epoch) return;
  if (last.epoch == 0 && !has_ended(jobs_[id].record.summary.state)) sharing_.start(id);
  work_.begin_epoch({id, run.epoch, jobs_[id].job, run.placement, run.shares, jobs_[id].last_save});
  const std::size_t blocks = jobs_[id].job.problem.blocks.size();
  if (run.placement.teams(blocks) > 1) ++team_epochs_;
  if (last.epoch > 0 && run.placement.teams(blocks) != last.placement.teams(blocks)) ++regroupings_;
}

void Audit::check_save(JobId id, const Progress& progress) {
  History& history = jobs_[id];
  const Position& at = progress.position;
  spdlog::debug("job {} saved {}.{}: evaluation {}, beat {}, phase {}, step {}", id, progress.epoch,
                progress.save, at.evaluation, at.beat, static_cast<int>(at.phase), at.step);
  const bool returns = is_a_return(id, progress);
  // The cluster's archive gives back only a fit's iteration, and a job's own any save. The running
  // epoch must end.
  const bool may_be_archived =
      history.record.archive || (cluster_.shape().uses_archive &&
                                 history.job.kind == JobKind::fit && is_same(at, {at.evaluation}));
  const bool is_recalled = may_be_archived && progress.epoch > history.run.epoch &&
                           !progress.recoveries.empty() &&
                           progress.recoveries.back().cause.ends_with("its archive");
  if (is_recalled) {
    history.left_epoch = history.run.epoch;
    expect(was_archived(progress, history.job, history.record, *cluster_.shape().archive),
           "job {} took from its archive a save that was not there", id);
  }
  expect(returns || is_recalled || (progress.epoch == history.run.epoch && history.run.active),
         "job {} recorded a save of epoch {}, which had ended", id, progress.epoch);
  check_saved(pieces_of(progress.manifest, history.job), "a save");
  // After a failed check, a save may stay shown without its passes.
  history.saves.emplace_back(saves::before_beat(progress), history.job).cut_from = progress.epoch;
  history.saves.emplace_back(progress, history.job);
  if (returns) return;
  if (!history.furthest_saved || is_before(*history.furthest_saved, at)) {
    history.furthest_saved = at;
    history.furthest_epoch = progress.epoch;
    last_advance_ = cluster_.world().now();
  }
  if (const int done = coarse_evaluations(history.job, progress);
      done > history.most_coarse_evaluations) {
    history.most_coarse_evaluations = done;
    last_advance_ = cluster_.world().now();
  }
  if (const auto last = std::exchange(history.last_save, progress);
      last && gives_up(history.job, progress, *last)) {
    expect(history.held || !progress.holds_last, "job {} went back, and held no save", id);
    ++fallbacks_;
    if (!progress.holds_last) ++saves_freed_;
    work_.fall_back(id, progress.epoch);
  }
  // The bound on work holds only for a save that has all its checkpoints.
  if (saves::decode_state(progress.state).standing.note.starts_with("it saves fewer checkpoints"))
    work_.fall_back(id, progress.epoch);
  ++saves_;
}

/// To the save that is held. If it was held and given back in one transaction, it is the last.
bool Audit::is_a_return(JobId id, const Progress& progress) {
  History& history = jobs_[id];
  const auto is_it = [&](const std::optional<Progress>& save) {
    return save && save->epoch == progress.epoch && save->save == progress.save;
  };
  const bool is_earlier =
      is_it(history.held) || (is_it(history.shown_save) && !is_it(history.last_save));
  if (!is_earlier && !is_it(history.last_save)) return false;
  // A driver that makes room may use the last number again, and tells how the job stands by then.
  if (!is_earlier && history.last_save->state.view() != progress.state.view()) return false;
  if (is_earlier) work_.fall_back(id, history.run.epoch);
  history.last_save = progress;
  history.left_epoch = history.run.epoch;
  return true;
}

/// A step that is shown stays on the disks. A new one must be there without the nodes that were
/// known to be lost.
void Audit::check_shown(JobId id) {
  History& history = jobs_[id];
  const std::optional<Progress>& furthest = history.held ? history.held : history.last_save;
  control::ShownSave named;
  if (furthest) named = {furthest->position, Save(*furthest, history.job).items};
  named = history.run.shown.value_or(named);
  const Save* before = history.shown.empty() ? nullptr : history.shown.back().second;
  const Save* save = nullptr;
  if (named.position) {
    const auto is_it = [&](const Save& one) {
      return is_same(one.position, *named.position) && one.items == named.items &&
             one.cut_from <= history.last_failed_check;
    };
    const auto found = std::find_if(history.saves.rbegin(), history.saves.rend(), is_it);
    if (found == history.saves.rend()) return expect(false, "job {} shows no recorded save", id);
    save = before != nullptr && is_it(*before) ? before : &*found;
    const bool is_taken_back = before != nullptr &&
                               history.last_failed_check == history.run.epoch &&
                               save->remains_of(*before);
    const bool is_new = save != before && !is_taken_back;
    check_saved(save->pieces, "a shown step", is_new);
    check_saved(inputs_of(history.job), "a shown step", is_new);
    if (is_new) {
      check_zones(save->pieces, "a shown step");
      check_zones(inputs_of(history.job), "a shown step");
    }
  }
  if (save != before) history.shown.emplace_back(cluster_.world().now(), save);
}

// On slow cores, the rounds between two multiples of `save_every` may take any time. Those of one
// epoch are bounded by the work audit, so they can't hide a job that never ends.
void Audit::saw_round(JobId id, Epoch epoch) {
  const History& history = jobs_[id];
  if ((history.job.resources.save_every || has_tight_disks_) && epoch == history.furthest_epoch)
    last_advance_ = cluster_.world().now();
}

void Audit::check_saved(const std::vector<PieceId>& pieces, const std::string& what,
                        bool without_the_lost) {
  Copies held = copies(false, without_the_lost);
  for (const PieceId& id : pieces) {
    if (excused_.contains(id)) held[id].insert(excused_[id].begin(), excused_[id].end());
    expect(held[id].size() >= (cluster_.single_machine() ? 1U : 2U),
           "{} was recorded with {} synced on {} machines", what, name_of(id), held[id].size());
    expect(id.is_input() || !id.sum.empty(), "{} names {} by no content", what, name_of(id));
  }
  if (!had_one_zone_at_) check_zones(pieces, what, without_the_lost);
}

/// Of what is newly confirmed or shown, this holds even after a time with only one zone, and
/// whatever view its writers had.
void Audit::check_zones(const std::vector<PieceId>& pieces, const std::string& what,
                        bool without_the_lost) {
  constexpr std::chrono::seconds time_to_record(3);
  if (led_with_one_zone_at_ && cluster_.world().now() < *led_with_one_zone_at_ + time_to_record)
    return;
  Copies held = copies(false, without_the_lost);
  for (const PieceId& id : pieces) {
    if (excused_.contains(id)) held[id].insert(excused_[id].begin(), excused_[id].end());
    std::set<std::string> zones;
    for (const std::string& machine : held[id]) zones.insert(cluster_.zone_of(machine));
    expect(zones.size() >= 2, "{} was recorded with {} in one zone", what, name_of(id));
  }
}

Audit::Copies Audit::copies(bool sound_only, bool without_the_lost) {
  Copies held;
  for (SimNode& node : cluster_.nodes()) {
    if (without_the_lost && !node.node && recorded_down_.contains(node.name())) continue;
    for (const auto& [name, file] : node.host.disk().files) {
      const PieceId id = store::FileName::parse(name).value().id;
      std::set<std::string>& machines = held[id];
      if (!sound_only || store::from_file(id, file)) machines.insert(node.machine);
    }
  }
  return held;
}

void Audit::saw_submitted(const std::string& token, JobId id) {
  expect(jobs_[id].record.token == token, "job {} was confirmed before it was recorded", id);
}

// One transaction may hold a save and a later one, or the job's end, and then only the last shows.
// A save that was given up before the call was made covers nothing.
void Audit::saw_status(const JobStatus& status, Duration asked) {
  const JobId id = status.summary.id;
  if (status.released) check_released(status.summary);
  if (status.place_in_line == 1U && status.waits_for.starts_with("memory") &&
      jobs_[id].run.epoch == 0 && !has_ended(jobs_[id].record.summary.state))
    sharing_.wait_for_memory(id);
  const std::optional<Position>& saved = status.standing.saved;
  const History& history = jobs_[id];
  if (!saved || has_ended(history.record.summary.state)) return;
  bool covered = false;
  for (auto shown = history.shown.rbegin(); !covered && shown != history.shown.rend(); ++shown) {
    covered = shown->second != nullptr && !is_before(shown->second->position, *saved);
    if (shown->first < asked) break;
  }
  expect(covered, "job {} was reported as saved beyond what was recorded", id);
  const Save* present = covered ? history.shown.back().second : nullptr;
  if (present != nullptr && is_same(present->position, *saved))
    check_saved(present->pieces, "a shown step");
}

void Audit::check_released(const JobSummary& job) {
  const JobState recorded = jobs_[job.id].record.summary.state;
  expect(has_ended(job.state) && recorded == job.state, "job {} was released unrecorded", job.id);
  for (const auto& [id, history] : jobs_) {
    const JobSummary& other = history.record.summary;
    expect(id >= job.id || other.queue != job.queue || has_ended(other.state),
           "job {} was released before job {} of its queue", job.id, id);
  }
}

void Audit::saw_released(const std::string& queue, JobId after,
                         const std::vector<JobSummary>& jobs) {
  for (const JobSummary& job : jobs) {
    check_released(job);
    expect(job.id > after, "job {} was listed after job {}", job.id, after);
    // Ids may be skipped. check_job() sees to it that such an id is not used later.
    highest_listed_ = std::max(highest_listed_, job.id);
    for (const auto& [id, other] : jobs_) {
      if (id <= after || id >= job.id) continue;
      expect(other.removed || !(queue.empty() || other.record.summary.queue == queue),
             "job {} was listed before job {}", job.id, id);
    }
    after = job.id;
  }
}

std::set<PieceId> Audit::kept_pieces() const {
  std::set<PieceId> kept;
  for (const auto& [id, history] : jobs_) {
    if (history.removed || history.record.summary.state != JobState::done) continue;
    for (const PieceId& piece : inputs_of(history.job)) kept.insert(piece);
    for (const PieceId& piece : pieces_of(history.result, history.job)) kept.insert(piece);
  }
  return kept;
}

// A new piece gets its third copy unannounced, and a damaged one counts until it has been read and
// the news has come. A sound copy that was removed never counts.
void Audit::saw_calm(Duration known) {
  Copies held = copies(false);
  for (SimNode& node : cluster_.nodes()) {
    for (const auto& [name, file] : node.host.disk().removed_since(known)) {
      const PieceId id = store::FileName::parse(name).value().id;
      if (!store::from_file(id, file)) held[id].insert(node.machine);
    }
  }
  for (const PieceId& id : kept_pieces()) {
    expect(held[id].size() >= 2, "nothing was warned of, with {} on {} machines", name_of(id),
           held[id].size());
  }
}

std::string Audit::untidiness(bool inputs_too) {
  Copies held = copies(true);
  const std::size_t wanted = std::min<std::size_t>(3, cluster_.machines());
  for (const PieceId& id : kept_pieces()) {
    if (held[id].size() < wanted) {
      return fmt::format("{} is sound on only {} machines", name_of(id), held[id].size());
    }
    held.erase(id);
  }
  for (const auto& [id, machines] : held) {
    if (inputs_too || !id.is_input()) {
      return fmt::format("{} is garbage, but still on {}", name_of(id), fmt::join(machines, ", "));
    }
  }
  return "";
}

std::vector<std::vector<NodeName>> Audit::placements() const {
  std::vector<std::vector<NodeName>> placements;
  for (const auto& [id, history] : jobs_) {
    if (history.run.active && !has_ended(history.record.summary.state)) {
      placements.push_back(history.run.placement.nodes);
    }
  }
  return placements;
}

}  // namespace adhex::sim
