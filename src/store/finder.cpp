#include "store/finder.hpp"

#include <algorithm>

#include "protocol/crowd.hpp"
#include "sweep/item.hpp"

namespace adhex::store {
namespace {

constexpr int broadcasts_before_lost = 2;
constexpr std::size_t near_members = 8;
constexpr Duration slowness_period = std::chrono::milliseconds(250);

}  // namespace

void Finder::find(const PieceId& id, Found done) {
  if (searches_.contains(id)) return searches_[id]->waiting.push_back(std::move(done));
  const auto search = std::make_shared<Search>(Search{id, {std::move(done)}});
  searches_[id] = search;
  if (local_.find(id) != nullptr) search->sources.push_back(host_.name());
  auto holders = ring_.holders(id, likely_holders);
  // An heir reads a node's whole save. The second copies are on several nodes, and so come sooner.
  if (holders.size() > 1 && holders[0]->name == id.home &&
      sweep::Item::named(id.item.name).is_of_sweep())
    std::swap(holders[0], holders[1]);
  for (const Member* member : holders) {
    if (member->name != host_.name() && !peers_.is_silent(member->name))
      search->sources.push_back(member->name);
  }
  std::stable_partition(search->sources.begin(), search->sources.end(),
                        [this](const NodeName& node) { return !is_slow(node); });
  look_for_slowness(search);
  advance(search);
}

bool Finder::is_slow(const NodeName& node) const {
  const Member* member = ring_.find(node);
  return member != nullptr &&
         (member->state == Member::State::down || member->is_slow_for(host_.name()));
}

void Finder::look_for_slowness(const std::weak_ptr<Search>& search) {
  host_.after(slowness_period, lifetime_.bind([this, search] {
    const Shared open = search.lock();
    if (!open || open->waiting.empty()) return;
    look_for_slowness(open);
    const auto is_late = [this](const NodeName& node) {
      const Duration heard = host_.last_heard(node).value_or(Duration());
      return is_slow(node) || (node != host_.name() && host_.now() - heard >= slowness_period);
    };
    if (!open->pulling.empty() && !open->sources.empty() &&
        std::ranges::all_of(open->pulling, is_late))
      pull_next(open);
  }));
}

void Finder::advance(const Shared& search) {
  if (search->waiting.empty() || !search->pulling.empty()) return;
  if (!search->sources.empty()) return pull_next(search);
  if (search->unanswered > 0) return;
  if (search->in_doubt) return finish(search, Fetched::Status::unreachable);
  if (search->broadcasts == broadcasts_before_lost) return finish(search, Fetched::Status::lost);
  if (crowd::is_large(ring_.size()) && !std::exchange(search->asked_near, true))
    return ask_near(search);
  if (search->broadcasts == 0) return broadcast(search, ring_.view());
  fetch_view_(lifetime_.bind([this, search](const std::optional<View>& view) {
    view ? broadcast(search, *view) : finish(search, Fetched::Status::unreachable);
  }));
}

void Finder::pull_next(const Shared& search) {
  const NodeName source = std::move(search->sources.front());
  search->sources.pop_front();
  search->pulling.insert(source);
  const auto pulled = [this, search, source](const std::optional<Copy>& copy) {
    search->pulling.erase(search->pulling.find(source));
    if (search->waiting.empty()) return;
    if (copy) return finish(search, Fetched::Status::found, *copy);
    if (search->broadcasts == broadcasts_before_lost) search->in_doubt = true;
    advance(search);
  };
  source == host_.name() ? local_.read(search->id, pulled)
                         : downloads_.pull(source, search->id, pulled);
}

/// A copy that is not where it belongs has usually gone just a little further round the ring.
void Finder::ask_near(const Shared& search) {
  for (const Member* member : ring_.holders(search->id, near_members)) {
    ++search->unanswered;
    peers_.call(member->name, Ask{{search->id}, false, ring_.view().life},
                [this, search, name = member->name](const auto& reply) {
                  --search->unanswered;
                  if (reply && !reply->held.empty()) search->sources.push_back(name);
                  advance(search);
                });
  }
  if (search->unanswered == 0) advance(search);
}

void Finder::broadcast(const Shared& search, const View& view) {
  ++search->broadcasts;
  const std::pair version(view.term, view.version);
  for (const Member& member : view.members) {
    if (member.state == Member::State::left) continue;
    ++search->unanswered;
    peers_.call(member.name, Ask{{search->id}, false, view.life},
                [=, this, name = member.name](const auto& reply) {
                  --search->unanswered;
                  // A later view may have members that were not asked.
                  if (!reply || reply->unsure || reply->view > version) search->in_doubt = true;
                  if (!reply) ask_leader_to_obtain(search, name);
                  if (reply && !reply->held.empty()) search->sources.push_back(name);
                  advance(search);
                });
  }
  if (search->unanswered == 0) advance(search);
}

/// The leader reaches every member that is up. A later search then finds its copy.
void Finder::ask_leader_to_obtain(const Shared& search, const NodeName& silent) {
  const NodeName& leader = ring_.view().leader;
  const Member* member = ring_.find(silent);
  if (member == nullptr || member->state == Member::State::down || search->waiting.empty()) return;
  if (leader == host_.name() || leader == silent || ring_.find(leader) == nullptr) return;
  if (std::exchange(search->asked_leader, true)) return;
  peers_.call(leader, Ask{{search->id}, false, ring_.view().life, true},
              [](const auto& /*reply*/) {});
}

void Finder::finish(const Shared& search, Fetched::Status status, const Copy& copy) {
  searches_.erase(search->id);
  for (const Found& done : std::exchange(search->waiting, {})) done(status, copy);
}

}  // namespace adhex::store
