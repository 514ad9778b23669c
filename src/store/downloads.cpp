#include "store/downloads.hpp"

#include <algorithm>

namespace adhex::store {
namespace {

constexpr int most_chunks_in_flight = 8;
/// A gentle pull has two chunks under way, and one more for each such time of a round trip.
constexpr Duration trip_for_a_chunk = std::chrono::milliseconds(25);

}  // namespace

int Downloads::Source::most_in_flight() const {
  const auto is_gentle = [](const Wanted& wanted) { return wanted.download->is_gentle; };
  if (!std::ranges::all_of(queue, is_gentle)) return most_chunks_in_flight;
  return static_cast<int>(
      std::min<std::int64_t>(2 + quickest / trip_for_a_chunk, most_chunks_in_flight));
}

void Downloads::pull(const NodeName& from, const PieceId& id, Loaded done, bool gently) {
  sources_[from].queue.push_back(
      {std::make_shared<Download>(Download{id, std::move(done), gently}), 0});
  request_chunks(from);
}

void Downloads::request_chunks(const NodeName& from) {
  Source& source = sources_[from];
  while (!source.queue.empty() && source.in_flight < source.most_in_flight()) {
    const Wanted wanted = std::move(source.queue.front());
    source.queue.pop_front();
    if (!wanted.download->done) continue;
    ++source.in_flight;
    peers_.call(from, Read{wanted.download->id, wanted.chunk},
                [this, from, wanted, &source, asked = host_.now()](const auto& reply) {
                  if (reply) source.quickest = std::min(source.quickest, host_.now() - asked);
                  receive(from, wanted, reply);
                });
  }
}

void Downloads::receive(const NodeName& from, const Wanted& wanted,
                        const std::optional<Read::Reply>& reply) {
  Source& source = sources_[from];
  --source.in_flight;
  if (!reply) {
    for (const Wanted& queued : std::exchange(source.queue, {})) give_up(*queued.download);
  }
  if (!reply || reply->chunks == 0) {
    give_up(*wanted.download);
  } else if (wanted.download->done) {
    keep(source, wanted, *reply);
  }
  request_chunks(from);
}

void Downloads::keep(Source& source, const Wanted& wanted, const Read::Reply& reply) {
  Download& download = *wanted.download;
  if (wanted.chunk == 0) {
    download.chunks.resize(reply.chunks);
    const auto begun = [](const Wanted& queued) { return queued.chunk != 0; };
    std::vector<Wanted> rest;
    for (std::size_t i = 1; i < download.chunks.size(); ++i) rest.push_back({wanted.download, i});
    source.queue.insert(std::ranges::find_if_not(source.queue, begun), rest.begin(), rest.end());
  }
  download.chunks[wanted.chunk] = reply.bytes;
  if (++download.received < download.chunks.size()) return;
  const Copy copy{reply.worth, reply.sum, std::move(download.chunks), reply.lifeless};
  const auto check = [copy, id = download.id] {
    return copy.is_sound_copy_of(id) ? std::optional(copy) : std::nullopt;
  };
  process(host_, copy.size(), check, lifetime_.bind(std::exchange(download.done, nullptr)));
}

void Downloads::give_up(Download& download) {
  if (download.done) std::exchange(download.done, nullptr)(std::nullopt);
}

}  // namespace adhex::store
