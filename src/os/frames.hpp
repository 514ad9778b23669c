// Messages as frames on a stream of bytes. A long message is cut into fragments, and the kinds of
// message take turns, so a short one never waits for a long one to finish. Only ghosts and the
// store's messages stay in order, and ghosts have longer turns.
//
// A frame is the message's type and stream (a byte each), its whole size (four bytes,
// little-endian) and its next `fragment_size` bytes, or all that are left. One long message of each
// kind may be under way at a time, so no frame needs a number.
#pragma once

#include <array>
#include <compare>
#include <cstdint>
#include <deque>
#include <functional>
#include <list>
#include <map>
#include <optional>
#include <span>

#include "base/bytes.hpp"

namespace adhex::os {

inline constexpr std::size_t fragment_size = std::size_t{64} << 10;

struct Kind {
  enum class Type : std::uint8_t {
    hello,
    message,  ///< Its stream is a Channel.
    request,  ///< Its stream is a Service.
    reply,
    failure,  ///< Its stream is a FailureKind.
  };
  Type type = Type::hello;
  std::uint8_t stream = 0;
  auto operator<=>(const Kind&) const = default;
};

struct Message {
  Kind kind;
  Bytes bytes;
};

using FrameHeader = std::array<char, 6>;

class FrameWriter {
 public:
  struct Frame {
    FrameHeader header;
    Bytes body;
  };

  /// Messages of one kind, the long ones apart from the short, may queue up to `most_queued` bytes.
  explicit FrameWriter(std::size_t most_queued) : most_queued_(most_queued) {}

  /// Returns false, and drops the message, if its queue is full.
  bool push(Message message);
  bool empty() const { return lanes_.empty(); }
  Frame pop();

 private:
  struct Lane {
    Kind kind;
    bool is_long;
    std::deque<Bytes> messages;
    std::size_t queued = 0;
    std::size_t sent = 0;  ///< Of the first message.
  };
  std::size_t most_queued_;
  std::list<Lane> lanes_;  ///< None is empty. It is the first one's turn.
  std::size_t sent_this_turn_ = 0;
};

/// Fill space(), or the start of it, and then call filled().
class FrameReader {
 public:
  /// Sees each message's kind and size before any memory is set aside, and throws to refuse it.
  using Check = std::function<void(Kind kind, std::size_t size)>;
  explicit FrameReader(Check check) : check_(std::move(check)) {}
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  /// Never empty.
  std::span<char> space() const { return space_; }
  /// The message that these bytes completed, if any. After a Failure the reader is of no use.
  std::optional<Message> filled(std::size_t count);

 private:
  struct Partial {
    Bytes bytes;
    char* room;              ///< Where they are filled in.
    std::size_t framed = 0;  ///< The bytes of its frames so far, the current one included.
  };
  using Partials = std::map<std::pair<Kind, bool>, Partial>;

  void begin_body();
  std::optional<Message> end_body();

  Check check_;
  FrameHeader header_{};
  std::span<char> space_ = header_;
  Partials partials_;
  Partials::iterator current_ = partials_.end();  ///< The end while a header is being read.
};

}  // namespace adhex::os
