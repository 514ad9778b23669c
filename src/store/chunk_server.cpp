#include "store/chunk_server.hpp"

namespace adhex::store {
namespace {

constexpr Duration kept_open = std::chrono::seconds(3);

}  // namespace

ChunkServer::ChunkServer(Host& host, LocalCopies& local) : host_(host), local_(local) {
  lifetime_.repeat(host_, kept_open, [this] { close_idle(); });
}

std::shared_ptr<const Copy> ChunkServer::pin(const PieceId& id, const Copy& copy) {
  Open& open = open_[id];
  auto handle = open.copy.lock();
  if (!handle) open.copy = handle = std::make_shared<const Copy>(copy);
  return handle;
}

void ChunkServer::serve(const Read& read, std::function<void(Read::Reply)> respond) {
  Open& open = open_[read.id];
  if (!open.copy.expired()) return respond(next_chunk(open, read));
  open.waiting.emplace_back(read, std::move(respond));
  if (open.waiting.size() > 1) return;
  local_.read(read.id, [this, id = read.id](const auto& copy) { loaded(id, copy); });
}

void ChunkServer::loaded(const PieceId& id, const std::optional<Copy>& copy) {
  const auto handle = copy ? pin(id, *copy) : nullptr;
  Open& open = open_[id];
  open.from_disk = handle;
  for (const auto& [read, respond] : std::exchange(open.waiting, {})) {
    respond(next_chunk(open, read));
  }
}

Read::Reply ChunkServer::next_chunk(Open& open, const Read& read) {
  const auto copy = open.copy.lock();
  if (!copy || read.chunk >= copy->chunks.size()) return {};
  open.used_at = host_.now();
  if (read.chunk + 1 == copy->chunks.size()) open.from_disk.reset();
  return {copy->chunks.size(), copy->worth, copy->sum, copy->chunks[read.chunk], copy->lifeless};
}

void ChunkServer::close_idle() {
  for (auto& [id, open] : open_) {
    if (host_.now() - open.used_at >= kept_open) open.from_disk.reset();
  }
  std::erase_if(open_, [](const auto& entry) {
    return entry.second.copy.expired() && entry.second.waiting.empty();
  });
}

}  // namespace adhex::store
