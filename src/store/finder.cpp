#include "store/finder.hpp"

#include <algorithm>

namespace adhex::store {
namespace {

constexpr int canvasses_before_lost = 2;

}  // namespace

void Finder::find(const PieceId& id, Found done) {
  if (searches_.contains(id)) return searches_[id]->waiting.push_back(std::move(done));
  const auto search = std::make_shared<Search>(Search{id, {std::move(done)}});
  searches_[id] = search;
  local_.read(id, [this, search](const std::optional<Copy>& copy) {
    if (copy) return finish(search, Fetched::Status::found, *copy);
    std::vector<const Member*> holders = ring_.holders(search->id, likely_holders);
    std::ranges::stable_partition(
        holders, [](const Member* member) { return !member->slow_disk && !member->slow_link; });
    for (const Member* member : holders) {
      if (member->name != host_.name() && !peers_.is_silent(member->name)) {
        search->sources.push_back(member->name);
      }
    }
    advance(search);
  });
}

void Finder::advance(const Shared& search) {
  if (search->waiting.empty() || search->pulling) return;
  if (!search->sources.empty()) return pull_next(search);
  if (search->unanswered > 0) return;
  if (search->in_doubt) return finish(search, Fetched::Status::unreachable);
  if (search->broadcasts == canvasses_before_lost) return finish(search, Fetched::Status::lost);
  if (search->broadcasts == 0) return broadcast(search, ring_.view());
  fetch_view_(lifetime_.bind([this, search](const std::optional<View>& view) {
    view ? broadcast(search, *view) : finish(search, Fetched::Status::unreachable);
  }));
}

void Finder::pull_next(const Shared& search) {
  const NodeName source = std::move(search->sources.front());
  search->sources.pop_front();
  search->pulling = true;
  downloads_.pull(source, search->id, [this, search](const std::optional<Copy>& copy) {
    if (copy) return finish(search, Fetched::Status::found, *copy);
    search->pulling = false;
    if (search->broadcasts == canvasses_before_lost) search->in_doubt = true;
    advance(search);
  });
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
                  if (reply && !reply->held.empty()) search->sources.push_back(name);
                  advance(search);
                });
  }
  if (search->unanswered == 0) advance(search);
}

void Finder::finish(const Shared& search, Fetched::Status status, const Copy& copy) {
  searches_.erase(search->id);
  for (const Found& done : std::exchange(search->waiting, {})) done(status, copy);
}

}  // namespace adhex::store
