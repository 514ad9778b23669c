#include "model_replica.hpp"

#include "etcd/lines.hpp"

namespace adhex::etcd::test {

using namespace std::chrono_literals;

/// Each step takes a while, so that faults fall between the steps of a change.
void ModelReplica::later(Callback step) {
  busy_until_ = std::max(busy_until_, world_.now()) + 1ms + world_.random.up_to(150ms);
  host_.after(busy_until_ - world_.now(), [this, step = std::move(step)] {
    if (!hangs) step();
  });
}

void ModelReplica::crash() {
  if (generation_ != nullptr) std::exchange(generation_, nullptr)->running.erase(life_);
}

Holding ModelReplica::recall() {
  if (disk_.identity == 0) disk_.identity = world_.random.next() | 1;
  Holding holding{.known = disk_.known, .disk = disk_.identity};
  holding.came_after(disk_.last_generation);
  return holding;
}

void ModelReplica::keep_if_better(const Contents& left) {
  if (disk_.copy && !is_better_copy(left.roster, disk_.copy->roster, disk_.known)) {
    if (is_set_back(disk_.copy->roster, left.roster) || are_rivals(left.roster, disk_.known))
      disk_.aside.push_back(left);
    return;
  }
  disk_.copy = left;
}

void ModelReplica::set_copy_aside_for(const Roster& roster) {
  if (!disk_.copy || !is_set_back(roster, disk_.copy->roster)) return;
  if (disk_.aside.empty() || disk_.aside.back().roster.position != disk_.copy->roster.position)
    disk_.aside.push_back(*disk_.copy);
}

void ModelReplica::close_generation(std::function<void(bool)> done) {
  later([this, done = std::move(done)] {
    const bool worked = commit([](ModelGeneration& all) { all.closed = true; });
    if (worked) keep_if_better(generation_->contents);
    done(worked);
  });
}

void ModelReplica::open(std::function<void(std::optional<Holding>, std::string)> done) {
  later([this, done = std::move(done)] {
    crash();
    const auto left = std::exchange(disk_.member, std::nullopt);
    if (left && !left->roster.seats.empty()) keep_if_better(*left);
    set_copy_aside_for(disk_.known);
    recall();
    Holding holding{.entered = disk_.entered, .known = disk_.known, .disk = disk_.identity};
    if (disk_.copy) holding.copy = disk_.copy->roster;
    holding.came_after(disk_.last_generation);
    holding.has_records = disk_.copy && !disk_.copy->writes.empty();
    holding.content = disk_.copy ? disk_.copy->writes.size() : 0;
    if (has_left_its_copy(holding)) {
      disk_.copy.reset();
      holding.forget_copy();
    }
    done(holding, "");
  });
}

void ModelReplica::start(const Seat& self, const Launch& launch) {
  later([this, self, launch] {
    ADHEX_CHECK(self.life != life_);
    life_ = self.life;
    launch_ = launch;
    if (is_read_only_) return;
    set_copy_aside_for(launch.roster);
    if (disk_.copy && must_make_way(disk_.copy->roster, launch.roster)) disk_.copy.reset();
    disk_.entered = launch.roster;
    if (etcd_fails) return;
    const auto [place, is_new] = etcd_.try_emplace(launch.founder);
    generation_ = &place->second;
    generation_->running[life_] = this;
    if (!is_new) return;
    generation_->contents.roster.position = launch.roster.position;
    generation_->contents.roster.cluster_life = launch.roster.cluster_life;
    generation_->contents.roster.marks = launch.roster.marks;
    generation_->contents.roster.past = launch.roster.past;
    for (const Seat& seat : launch.roster.seats) generation_->members.insert(seat.life);
  });
}

bool ModelReplica::is_linked_to(const ModelReplica& other) const {
  const NodeName& name = other.host_.name();
  const bool linked =
      world_.network.passes(host_.name(), name) && world_.network.passes(name, host_.name());
  return !other.host_.paused() && (linked || &other == this);
}

bool ModelReplica::reaches_leader() const {
  const auto leader = generation_->running.find(generation_->leader);
  return leader == generation_->running.end() || !generation_->members.contains(leader->first) ||
         is_linked_to(*leader->second);
}

void ModelReplica::hand_lead_to(Life life) {
  if (generation_ != nullptr && generation_->leader == life_) generation_->leader = life;
}

std::int64_t ModelReplica::learn() {
  const auto teaches = [&](const auto& other) {
    return is_linked_to(*other.second) && !other.second->quorum().empty();
  };
  if (!reaches_leader() || std::ranges::none_of(generation_->running, teaches)) return 0;
  generation_->caught_up.insert(life_);
  disk_.member = generation_->contents;
  return generation_->contents.roster.position.revision;
}

std::vector<ModelReplica*> ModelReplica::quorum() const {
  std::vector<ModelReplica*> reached;
  if (generation_ == nullptr || !generation_->members.contains(life_) || !reaches_leader())
    return reached;
  for (const auto& [life, other] : generation_->running) {
    if (generation_->members.contains(life) && is_linked_to(*other)) reached.push_back(other);
  }
  if (2 * reached.size() <= generation_->members.size()) reached.clear();
  return reached;
}

bool ModelReplica::commit(const std::function<void(ModelGeneration&)>& edit, bool is_save) {
  std::vector<ModelReplica*> holders = quorum();
  if (holders.empty() || still_ == life_ || generation_->closed ||
      generation_->running.contains(generation_->stuck_leader))
    return false;
  const bool confirmed = !world_.random.chance(0.03) || is_lucky;
  const std::size_t count =
      confirmed ? generation_->members.size() / 2 + 1 : world_.random.below(holders.size());
  edit(*generation_);
  Roster& roster = generation_->contents.roster;
  ++roster.position.revision;
  if (is_save && confirmed) roster.note_receipt(roster.position.revision);
  while (holders.size() > count) {
    holders.erase(holders.begin() + static_cast<int>(world_.random.below(holders.size())));
  }
  for (ModelReplica* holder : holders) holder->disk_.member = generation_->contents;
  return confirmed;
}

std::optional<Contents> ModelReplica::write(std::optional<int> value) {
  const auto append = [&](ModelGeneration& all) {
    if (!value) return;
    all.contents.writes.push_back(*value);
    all.contents.roster.note_change(all.contents.roster.position.revision + 1);
  };
  if (!commit(append, value.has_value())) return {};
  return generation_->contents;
}

void ModelReplica::inspect(std::function<void(Standing)> done) {
  later([this, done = std::move(done)] {
    hangs = hangs_after_a_look;
    if (generation_ == nullptr) return done({.failure = "crashed"});
    if (still_ == life_) return done({.stands_still = true});
    if (generation_->learners.contains(life_)) return done({.learnt = learn()});
    const Contents contents = generation_->contents;
    if (contents.roster.seats.empty() || !commit([](ModelGeneration&) {}))
      return done({.leads_in_vain = generation_->stuck_leader == life_});
    std::set<Life> members = generation_->members;
    members.insert(generation_->learners.begin(), generation_->learners.end());
    done({.roster = contents.roster,
          .roster_version = contents.roster_version,
          .members = {members.begin(), members.end()},
          .damage = is_damaged() ? "its log" : "",
          .leads = generation_->leader == life_});
  });
}

void ModelReplica::seed(Seed seed, std::function<void(bool)> done) {
  later([this, seed, done = std::move(done)] {
    done(commit([&](ModelGeneration& all) {
      all.contents.writes =
          (seed == Seed::backup ? backup : disk_.copy.value_or(Contents{})).writes;
      all.contents.roster.seats = launch_.roster.seats;
      if (seed != Seed::own_copy) all.setback = {seed, all.contents.writes, world_.now()};
    }));
  });
}

void ModelReplica::change(const Change& change, const Standing& basis,
                          std::function<void(std::optional<Roster>)> done) {
  take_steps(change.seat, steps_of(change, *basis.roster), *basis.roster, basis.roster_version,
             std::move(done));
}

void ModelReplica::take_steps(const Seat& seat, std::vector<Step> steps, Roster roster,
                              std::int64_t version,
                              std::function<void(std::optional<Roster>)> done) {
  if (steps.empty()) return done(roster);
  const Step step = steps.front();
  steps.erase(steps.begin());
  const auto edit = [step, seat](ModelGeneration& all) {
    const Life life = seat.life;
    if (step.kind == Step::Kind::add_member && !all.members.contains(life) &&
        !all.learners.contains(life))
      (seat.learner ? all.learners : all.members).insert(life);
    if (step.kind == Step::Kind::promote_member) all.members.insert(all.learners.extract(life));
    if (step.kind == Step::Kind::remove_member && all.learners.erase(life) == 0)
      all.members.erase(life);
    if (step.kind != Step::Kind::set_seats) return;
    all.contents.roster = all.contents.roster.reseated(step.seats);
    ++all.contents.roster_version;
  };
  later([=, this] {
    const bool sets = step.kind == Step::Kind::set_seats;
    const bool promotes = step.kind == Step::Kind::promote_member;
    if (generation_ == nullptr || (sets && generation_->contents.roster_version != version) ||
        (promotes && !generation_->caught_up.contains(seat.life)) || !commit(edit)) {
      return done({});
    }
    take_steps(seat, steps, sets ? generation_->contents.roster : roster, version + sets, done);
  });
}

void ModelReplica::await(const Roster& roster, std::function<void(bool)> done) {
  later([this, roster, done = std::move(done)] {
    if (!notes_fail) disk_.entered = roster;
    done(!notes_fail);
  });
}

void ModelReplica::remember(const Roster& known, std::function<void(bool)> done) {
  later([this, known, done = std::move(done)] {
    if (is_read_only_) return done(false);
    if (known.past.founder != 0) disk_.last_generation = known.past;
    disk_.known = known;
    if (generation_ == nullptr) set_copy_aside_for(known);
    done(true);
  });
}

}  // namespace adhex::etcd::test
