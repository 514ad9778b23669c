#include "os/frames.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

#include "os/socket.hpp"
#include "protocol/host.hpp"

namespace adhex::os {
namespace {

static_assert(std::endian::native == std::endian::little);

/// About what a queued message costs beside its bytes, so that empty ones fill a queue too.
constexpr std::size_t overhead = 128;

constexpr Kind of_ghosts{Kind::Type::message, static_cast<std::uint8_t>(Channel::ghosts)};
constexpr Kind of_store{Kind::Type::message, static_cast<std::uint8_t>(Channel::store)};

/// A word that a halo message was sent must not overtake the halo message, nor a store's poll its
/// request or reply, or those would be sent again.
bool is_kept_in_order(Kind kind) { return kind == of_ghosts || kind == of_store; }

/// Blocks wait for ghosts, and seldom for the pieces that share the connection.
constexpr std::size_t ghosts_turn = 8 * fragment_size;

FrameHeader header_of(Kind kind, std::size_t size) {
  FrameHeader header = {static_cast<char>(kind.type), static_cast<char>(kind.stream)};
  const auto narrow = static_cast<std::uint32_t>(size);
  ADHEX_CHECK(narrow == size);
  std::memcpy(&header[2], &narrow, sizeof narrow);
  return header;
}

}  // namespace

bool FrameWriter::push(Message message) {
  const bool is_long = message.bytes.size() > fragment_size || is_kept_in_order(message.kind);
  auto lane = std::find_if(lanes_.begin(), lanes_.end(), [&](const Lane& other) {
    return other.kind == message.kind && other.is_long == is_long;
  });
  if (lane == lanes_.end()) lane = lanes_.insert(lane, Lane{message.kind, is_long});
  if (lane->queued > most_queued_) return false;
  lane->queued += message.bytes.size() + overhead;
  lane->messages.push_back(std::move(message.bytes));
  return true;
}

FrameWriter::Frame FrameWriter::pop() {
  Lane& lane = lanes_.front();
  const Bytes& message = lane.messages.front();
  const std::size_t count = std::min(fragment_size, message.size() - lane.sent);
  Frame frame{header_of(lane.kind, message.size()), message.slice(lane.sent, count)};
  lane.sent += count;
  sent_this_turn_ += count + sizeof(FrameHeader);
  if (lane.sent == message.size()) {
    lane.queued -= std::exchange(lane.sent, 0) + overhead;
    lane.messages.pop_front();
  }
  if (lane.messages.empty()) {
    lanes_.pop_front();
    sent_this_turn_ = 0;
  } else if (sent_this_turn_ >= (lane.kind == of_ghosts ? ghosts_turn : fragment_size)) {
    lanes_.splice(lanes_.end(), lanes_, lanes_.begin());
    sent_this_turn_ = 0;
  }
  return frame;
}

std::optional<Message> FrameReader::filled(std::size_t count) {
  space_ = space_.subspan(count);
  if (space_.empty() && current_ == partials_.end()) begin_body();
  return space_.empty() ? end_body() : std::nullopt;
}

void FrameReader::begin_body() {
  const Kind kind{static_cast<Kind::Type>(header_[0]), static_cast<std::uint8_t>(header_[1])};
  std::uint32_t size = 0;
  std::memcpy(&size, &header_[2], sizeof size);
  const std::pair lane(kind, size > fragment_size);
  current_ = partials_.find(lane);
  if (current_ == partials_.end()) {
    check_(kind, size);
    try {
      const auto [bytes, room] = Bytes::allocate<char>(size);
      current_ = partials_.emplace(lane, Partial{bytes, room}).first;
    } catch (const std::bad_alloc&) {
      throw Unreachable(fmt::format("there is no memory for a message of {} bytes", size));
    }
  }
  Partial& partial = current_->second;
  if (partial.bytes.size() != size) fail("a message changed its size between two frames");
  space_ = {partial.room + partial.framed, std::min(fragment_size, size - partial.framed)};
  partial.framed += space_.size();
}

std::optional<Message> FrameReader::end_body() {
  const auto ended = std::exchange(current_, partials_.end());
  space_ = header_;
  if (ended->second.framed < ended->second.bytes.size()) return std::nullopt;
  Message message{ended->first.first, ended->second.bytes};
  partials_.erase(ended);
  return message;
}

}  // namespace adhex::os
