#include "archive/cluster/heads.hpp"

namespace adhex::archive {
namespace {

/// No listing takes this long.
constexpr Duration heads_remembered_for = 10min;

}  // namespace

Heads::Heads(const FolderContext& context, HeadName& last, const std::optional<HeadName>& landmark,
             Callback looked)
    : context_(context),
      job_table_(context.job_table),
      archive_(context.open(cluster_key)),
      last_(last),
      looked_(std::move(looked)) {
  set_landmark(landmark);
}

void Heads::set_landmark(const std::optional<HeadName>& latest) {
  if (is_bucket(context_.location)) return;
  if (!latest_until_.contains(latest)) forget();  // Somebody else has written it.
  landmark_ = latest;
  context_.couriers.set_landmark(latest ? std::optional(latest->text()) : std::nullopt);
  const Duration now = context_.host.now();
  latest_until_[latest] = Duration::max();
  for (auto& [head, until] : latest_until_) {
    if (head < latest) until = std::min(until, now);
  }
  std::erase_if(latest_until_,
                [now](const auto& head) { return head.second < now - heads_remembered_for; });
}

bool Heads::may_have_been_latest(const std::optional<HeadName>& head, Duration since) const {
  const auto found = latest_until_.find(head);
  return found != latest_until_.end() && found->second > since;
}

void Heads::look(Archive::Done done) {
  const auto end = [this, done = std::move(done)](const std::optional<ArchiveError>& error) {
    if (!error) was_anothers_ = owner() != Owner::this_leader;
    looked_();
    done(error);
  };
  archive_->list([this, end](std::vector<std::string> names, const auto& error) {
    owner_ = Owner::unknown;
    is_gone_ = error && error->kind == ArchiveError::Kind::elsewhere;
    if (is_gone_) {
      forget();
      // A mount may have changed under a put, whose head is then in another folder.
      latest_until_.erase(latest_until_.upper_bound(landmark_), latest_until_.end());
    }
    if (error) return end(error);
    listed_ = std::move(names);
    take_listing(end);
  });
}

void Heads::forget() {
  established_.reset();
  has_read_ = false;
}

void Heads::take_listing(const Archive::Done& done) {
  const std::vector<HeadName> heads = heads_among(listed_);
  was_empty_ |= heads.empty();
  if (!heads.empty()) set_landmark(heads.front());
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
  is_of_a_later_restore_ = latest.forgotten.is_in_range(job_table_.last_id() + 1);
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
    if (old.empty()) return done({});
    // The records must name a head that stays.
    context_.recorder.then(lifetime_.bind([this, old, done] { archive_->remove(old, done); }));
  };
  ++last_.serial;
  if (!is_bucket(context_.location)) latest_until_[last_] = Duration::max();
  archive_->put(last_.text(), to_object(head),
                [this, remove_old, done = std::move(done)](const auto& error) {
                  error ? done(error) : look(remove_old);
                });
}

}  // namespace adhex::archive
