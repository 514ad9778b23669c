#include "store/holder.hpp"

#include <algorithm>

#include "protocol/limits.hpp"

namespace adhex::store {
namespace {

constexpr const char* disk_fails = "its disk fails or hangs";

/// Jobs in quick succession share their inputs, and reading large ones again would delay each.
bool is_trusted(const LocalCopies::Entry& entry, Duration now) {
  return entry.size > chunk_size && entry.sound_at &&
         now - *entry.sound_at < std::chrono::minutes(1);
}

}  // namespace

void Holder::answer(const Ask& ask, std::function<void(Ask::Reply)> done) {
  if (ask.life.id != local_.life().id) return done({.unsure = true});
  if (!local_.listed()) return done({.unsure = true, .counts = false});
  const auto reply = std::make_shared<Ask::Reply>();
  const auto unfinished = std::make_shared<std::size_t>(1);
  const auto finish_one = [=, this] {
    reply->counts = local_.counts();
    if (--*unfinished == 0) done(std::move(*reply));
  };
  for (const PieceId& id : ask.ids) {
    LocalCopies::Entry* entry = local_.find(id);
    if (entry == nullptr) continue;
    if (ask.for_job) entry->wanted_at = host_.now();
    if (entry->sound() && (!ask.for_job || is_trusted(*entry, host_.now()))) {
      reply->held.push_back(id);
      continue;
    }
    ++*unfinished;
    local_.read(id, [=, this](const std::optional<Copy>& copy) {
      const LocalCopies::Entry* listed = local_.find(id);
      if (copy) reply->held.push_back(id);
      if (!copy && listed != nullptr && !listed->gone()) reply->unsure = true;
      finish_one();
    });
  }
  finish_one();
}

void Holder::take(const NodeName& from, const Offer& offer, Stored done) {
  if (offer.life.id != local_.life().id) return done("it is in another life of the cluster");
  if (!local_.listed()) return done("its pieces can't be listed");
  if (!local_.counts()) return done(disk_fails);
  std::vector<Arrival>& waiting = arriving_[offer.id];
  waiting.push_back({from, offer, std::move(done)});
  if (waiting.size() > 1) return;
  const Stored finish = std::bind_front(&Holder::end_arrival, this, offer.id);
  const LocalCopies::Entry* entry = local_.find(offer.id);
  if (!offer.check && entry != nullptr && entry->sound()) return finish(std::nullopt);
  local_.read_afresh(offer.id, [=, this](const std::optional<Copy>& held) {
    if (held && held->sum == offer.sum.value_or(held->sum)) return finish(std::nullopt);
    const LocalCopies::Entry* listed = local_.find(offer.id);
    if (listed == nullptr || listed->sound()) return obtain(from, offer, finish);
    // A disk that writes but can't read would take the piece again and again, in another's place.
    obtain(from, offer, [=, this](const std::optional<std::string>& error) {
      if (error) return finish(error);
      local_.read_afresh(offer.id, [finish](const std::optional<Copy>& copy) {
        finish(copy ? std::nullopt : std::optional<std::string>("its disk can't read it back"));
      });
    });
  });
}

/// If the first sender could not give the piece, the next may.
void Holder::end_arrival(const PieceId& id, const std::optional<std::string>& error) {
  const std::vector<Arrival> arrived = std::move(arriving_.extract(id).mapped());
  for (const Arrival& arrival : arrived) {
    if (!error) {
      arrival.done(confirm(arrival.from, arrival.offer));
    } else if (arrival.from == arrived.front().from) {
      arrival.done(error);
    } else {
      take(arrival.from, arrival.offer, arrival.done);
    }
  }
}

void Holder::obtain(const NodeName& from, const Offer& offer, const Stored& done) {
  const Stored written = [this, id = offer.id, idle = offer.idle, done](const auto& error) {
    // Only a write that succeeded has made the entry new.
    if (LocalCopies::Entry* entry = error ? nullptr : local_.find(id)) entry->wanted_at -= idle;
    done(error);
  };
  if (offer.enclosed) return local_.write(offer.id, *offer.enclosed, written);
  if (auto reason = local_.refusal(offer.size, offer.worth)) return done(std::move(reason));
  to_pull_.push_back({from, offer, written});
  pull_more();
}

void Holder::pull_more() {
  while (!to_pull_.empty() && pulled_bytes_ < limits::arriving_bytes) {
    const Arrival next = std::move(to_pull_.front());
    to_pull_.pop_front();
    pulled_bytes_ += next.offer.size;
    const Stored ended = [this, next](const std::optional<std::string>& error) {
      pulled_bytes_ -= next.offer.size;
      next.done(error);
      pull_more();
    };
    const auto write = [=, this, from = next.from, id = next.offer.id](const auto& copy) {
      if (!copy) return ended(fmt::format("it could not read the piece from {}", from));
      local_.write(id, *copy, ended);
    };
    downloads_.pull(next.from, next.offer.id, write, next.offer.worth == Worth::recomputable);
  }
}

std::optional<std::string> Holder::confirm(const NodeName& from, const Offer& offer) {
  LocalCopies::Entry* entry = local_.find(offer.id);
  if (entry == nullptr) return "it has dropped the piece";
  if (!local_.counts()) return disk_fails;
  if (from == host_.name()) entry->leaving = false;  // The copy is needed here after all.
  if (entry->leaving) return "it is handing the piece on";
  entry->wanted_at = std::max(entry->wanted_at, host_.now() - offer.idle);
  return std::nullopt;
}

}  // namespace adhex::store
