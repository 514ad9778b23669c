#include "archive/cluster/heads.hpp"

namespace adhex::archive {

Heads::Heads(const ClusterContext& context, std::uint64_t term)
    : job_table_(context.job_table),
      members_(context.members),
      couriers_(context.couriers),
      location_(context.location),
      archive_(context.open(context.location, cluster_key)),
      last_{term + job_table_.forgotten().recorded().skipped_terms, 0,
            context.publisher.life().id} {
  if (!is_bucket(location_)) couriers_.set_landmark(std::nullopt);
}

/// A term's first head needs a witness of its own, since earlier ones may be in a copy of the
/// folder.
void Heads::look(Archive::Done done) {
  archive_->list([this, done = std::move(done)](std::vector<std::string> names, const auto& error) {
    const auto settle = [this, done](const std::optional<std::string>& landmark,
                                     const std::optional<ArchiveError>& failure) {
      if (!is_bucket(location_)) couriers_.set_landmark(failure ? std::nullopt : landmark);
      owner_ = Owner::unknown;
      failure ? done(failure) : take_listing(done);
    };
    // The archive may have been emptied, or another cluster may have replaced its heads.
    if (error && error->kind == ArchiveError::Kind::elsewhere) {
      couriers_.set_landmark(std::nullopt);
      return look(done);
    }
    if (error) return settle({}, error);
    listed_ = std::move(names);
    if (!couriers_.needs_witness(location_)) return settle("", {});
    const std::vector<HeadName> heads = heads_among(listed_);
    if (heads.empty()) {
      is_stand_in_ = true;
      return settle(std::nullopt, {});
    }
    const auto judged = [this, settle,
                         latest = heads.front()](std::optional<ArchiveError> failure) {
      failure ? forget() : record(latest);
      settle(latest.text(), failure);
    };
    const std::optional<HeadName> known = HeadName::parse(couriers_.landmark().value_or(""));
    const auto answers = [this](const NodeName& node) { return members_.answers(node); };
    const bool can_hear_more = is_stand_in_ && std::ranges::any_of(unheard(), answers);
    if (known && known->term == heads.front().term && !can_hear_more) return judged({});
    witness_search_ = couriers_.seek_witness(
        {{location_, cluster_key},
         {heads.front().text()},
         std::bind_front(&Heads::recorded_head, this),
         recorded_head(listed_)},
        [this, judged](const WitnessSearch::Verdict& verdict) { judged(take(verdict)); });
  });
}

bool Heads::has_recorded_head(const std::vector<std::string>& names) const {
  return job_table_.forgotten().recorded().shared_term != 0 && recorded_head(names).first != 0;
}

/// A later term's head proves nothing, since a leader writes its first to any folder that it finds.
/// Release 0.4.0 recorded none. The last head before this term then counts, beside our jobs.
WitnessSearch::HeadNumber Heads::recorded_head(const std::vector<std::string>& names) const {
  const std::uint64_t term = job_table_.forgotten().recorded().shared_term;
  const std::string jobs = jobs_key(last_.life).substr(cluster_key.size() + 1);
  if (term == 0 && std::ranges::count(names, jobs) == 0) return {};
  for (const HeadName& head : heads_among(names)) {
    if (head.life == last_.life && (term == 0 ? head.term < last_.term : head.term == term))
      return {head.term, head.serial};
  }
  return {};
}

/// If no other machine answers, it is enough that one had seen the folder before.
std::optional<ArchiveError> Heads::take(const WitnessSearch::Verdict& verdict) {
  heard_ = verdict.heard;
  is_stand_in_ = !verdict.error && (is_stand_in_ || recorded_head(listed_).first == 0);
  // An emptied archive may stand in, but an old copy shows that there has been a later folder.
  const HeadName latest = heads_among(listed_).front();
  if (const std::vector<NodeName> silent = unheard();
      is_stand_in_ && !silent.empty() && latest.life == last_.life &&
      latest.term < job_table_.forgotten().recorded().shared_term) {
    is_stand_in_ = false;
    return ArchiveError{.reason =
                            fmt::format("it is an old copy, and {} may see the true one; do all "
                                        "nodes share the folder? Mend that node, or forget it",
                                        silent.front())};
  }
  const bool is_alone = verdict.error && verdict.error->kind == ArchiveError::Kind::cluster;
  return is_alone && has_recorded_head(listed_) ? std::nullopt : verdict.error;
}

std::vector<NodeName> Heads::unheard() const {
  std::vector<NodeName> nodes;
  for (const auto& [name, node] : members_.nodes()) {
    if (!node.record.left && !heard_.contains(node.record.offer.machine)) nodes.push_back(name);
  }
  return nodes;
}

void Heads::record(const HeadName& witnessed) {
  queues::Forgotten& forgotten = job_table_.forgotten();
  is_stand_in_ = is_stand_in_ && forgotten.recorded().shared_term != 0 && !unheard().empty();
  if (!is_stand_in_ && witnessed.life == last_.life) forgotten.note_shared_term(witnessed.term);
}

void Heads::forget() {
  established_.reset();
  has_read_ = false;
}

void Heads::take_listing(const Archive::Done& done) {
  const std::vector<HeadName> heads = heads_among(listed_);
  const bool is_one_life =
      std::ranges::count(heads, last_.life, &HeadName::life) == std::ssize(heads);
  const bool is_passed = !heads.empty() && heads.front().term > last_.term;
  owner_ = !is_one_life ? Owner::other_life : is_passed ? Owner::later_records : Owner::this_leader;
  if (owner_ != Owner::this_leader ||
      (established_ && (heads.empty() || heads.front() < *established_)))
    forget();
  if (owner_ == Owner::other_life) return done({});
  if (!heads.empty() && heads.front().term == last_.term) established_ = heads.front();
  has_read_ ? done({}) : read_first_sound(heads, done);
}

void Heads::read_first_sound(std::vector<HeadName> names, Archive::Done done) {
  if (names.empty()) {
    judge({});
    return done({});
  }
  const HeadName name = names.front();
  names.erase(names.begin());
  archive_->get(
      name.text(), {},
      [this, name, names, done = std::move(done)](const Bytes& object, const auto& failure) {
        auto read = failure ? *failure : from_object(object, name);
        if (const auto* error = std::get_if<ArchiveError>(&read))
          return error->is_of_object() ? read_first_sound(names, done) : done(*error);
        judge(std::get<Head>(std::move(read)));
        done({});
      });
}

/// Terms alone can't tell, since those of old disks pass the archive's after a restart or two, or
/// once they have met a node of a restored cluster.
void Heads::judge(Head latest) {
  const bool is_ahead = owner_ == Owner::later_records || latest.last_id > job_table_.last_id();
  if (is_ahead && has_gone_on_without(latest)) take_over(latest);
  has_later_jobs_ = latest.has_given(job_table_.last_id() + 1);
  if (latest.last_id > job_table_.last_id() && latest.has_given(latest.last_id))
    owner_ = Owner::later_records;
  has_read_ = owner() == Owner::this_leader;
  if (has_read_) {
    found_ = std::move(latest);
  } else {
    established_.reset();
  }
}

/// Whether these records took jobs while they could not read the archive, and its head knows
/// nothing of that. A head with other setbacks may be that of a restored cluster, which keeps the
/// archive.
bool Heads::has_gone_on_without(const Head& latest) const {
  const control::ForgottenRecord& ours = job_table_.forgotten().recorded();
  return latest.last_id > 0 && latest.forgotten.ranges == ours.ranges &&
         !std::ranges::includes(latest.forgotten.gaps, ours.gaps);
}

/// The archive's later jobs then count as forgotten, so they stay, and a restore brings back both
/// those and ours. Our heads have its gaps too, so its writer would not take the archive back.
void Heads::take_over(const Head& latest) {
  const std::uint64_t term = std::max(last_.term, heads_among(listed_).front().term + 1);
  job_table_.forgotten().pass(latest.forgotten, term - last_.term);
  job_table_.skip_ids(latest.last_id);
  last_.term = term;
  owner_ = Owner::this_leader;
}

void Heads::write(const Head& head, Archive::Done done) {
  ADHEX_CHECK(owner_ == Owner::this_leader);
  const auto remove_old = [this, done](const std::optional<ArchiveError>& error) {
    const std::vector<HeadName> heads = heads_among(listed_);
    if (error || owner_ != Owner::this_leader || heads.size() < 2) return done(error);
    std::vector<std::string> old = listed_;
    std::erase_if(old, [&](const std::string& text) {
      return HeadName::parse(text).value_or(heads[1]) >= heads[1];
    });
    old.empty() ? done({}) : archive_->remove(std::move(old), done);
  };
  ++last_.serial;
  archive_->put(last_.text(), to_object(head),
                [this, remove_old, done = std::move(done)](const auto& error) {
                  error ? done(error) : look(remove_old);
                });
}

}  // namespace adhex::archive
