#include "store/downloads.hpp"

#include <algorithm>

#include "base/pages.hpp"

namespace adhex::store {
namespace {

constexpr int most_chunks_in_flight = 8;

Bytes join(const std::vector<Bytes>& chunks) {
  if (chunks.size() == 1) return chunks.front();
  const auto pages = std::make_shared<Pages>(chunks.size() * chunk_size / sizeof(double));
  auto* const first = reinterpret_cast<char*>(pages->data());
  char* end = first;
  for (const Bytes& chunk : chunks) end = std::ranges::copy(chunk.view(), end).out;
  return {pages, first, static_cast<std::size_t>(end - first)};
}

}  // namespace

void Downloads::pull(const NodeName& from, const PieceId& id, Loaded done) {
  sources_[from].queue.push_back({std::make_shared<Download>(Download{id, std::move(done)}), 0});
  request_chunks(from);
}

void Downloads::request_chunks(const NodeName& from) {
  Source& source = sources_[from];
  while (!source.queue.empty() && source.in_flight < most_chunks_in_flight) {
    const Wanted wanted = std::move(source.queue.front());
    source.queue.pop_front();
    if (!wanted.download->done) continue;
    ++source.in_flight;
    peers_.call(from, Read{wanted.download->id, wanted.chunk * chunk_size},
                [this, from, wanted](const auto& reply) { receive(from, wanted, reply); });
  }
}

void Downloads::receive(const NodeName& from, const Wanted& wanted,
                        const std::optional<Read::Reply>& reply) {
  Source& source = sources_[from];
  --source.in_flight;
  if (!reply) {
    for (const Wanted& queued : std::exchange(source.queue, {})) give_up(*queued.download);
  }
  if (!reply || !reply->chunk || reply->chunk->bytes.size() > chunk_size) {
    give_up(*wanted.download);
  } else if (wanted.download->done) {
    keep(source, wanted, *reply->chunk, reply->size);
  }
  request_chunks(from);
}

void Downloads::keep(Source& source, const Wanted& wanted, const Copy& chunk, std::uint64_t size) {
  Download& download = *wanted.download;
  if (wanted.chunk == 0) {
    download.chunks.resize(std::max<std::size_t>(1, (size + chunk_size - 1) / chunk_size));
    const auto begun = [](const Wanted& queued) { return queued.chunk != 0; };
    std::vector<Wanted> rest;
    for (std::size_t i = 1; i < download.chunks.size(); ++i) rest.push_back({wanted.download, i});
    source.queue.insert(std::ranges::find_if_not(source.queue, begun), rest.begin(), rest.end());
  }
  download.chunks[wanted.chunk] = chunk.bytes;
  if (++download.received < download.chunks.size()) return;
  const auto assemble = [chunk, chunks = std::move(download.chunks)] {
    const Copy copy{chunk.worth, chunk.sum, join(chunks)};
    return copy.sound() ? std::optional(copy) : std::nullopt;
  };
  process(host_, size, assemble, lifetime_.bind(std::exchange(download.done, nullptr)));
}

void Downloads::give_up(Download& download) {
  if (download.done) std::exchange(download.done, nullptr)(std::nullopt);
}

}  // namespace adhex::store
