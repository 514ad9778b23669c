// Service::pieces: how clients move arrays to and from the nodes. A request is an encoded
// PieceRequest, and its reply an encoded Request::Reply. Every request is safe to repeat.
//
// Any node can serve any request, with the help of the others. It is quickest at the first of
// Ring::holders() (protocol/ring.hpp); if that one fails, try the next.
#pragma once

#include <cstdint>
#include <string>
#include <variant>
#include <vector>

#include "protocol/piece.hpp"

namespace adhex {

inline constexpr std::size_t largest_input_piece = std::size_t{256} << 20;
inline constexpr std::size_t most_inputs_to_find = 4096;
inline constexpr std::size_t most_inputs_to_put = 32;

/// An input that no job names is kept this long after it was last put or found.
inline constexpr Duration input_grace = std::chrono::minutes(5);

/// Which of the caller's own inputs lack sound copies on two machines (on one, if there is only
/// one)?
struct FindInputs {
  std::vector<Hash> contents;
  ADHEX_FIELDS(contents)
  struct Reply {
    std::vector<Hash> missing;
    ADHEX_FIELDS(missing)
  };
};

/// Answered once the input is synced on two machines.
struct PutInput {
  Hash content;
  Bytes bytes;
  ADHEX_FIELDS(content, bytes)
  struct Reply {
    enum class Status : std::uint8_t {
      stored,
      delayed,   ///< Too few machines answer, or have room. It may work later.
      mismatch,  ///< `content` is not the content_hash() of `bytes`.
    };
    Status status = Status::delayed;
    std::string reason;  ///< For the user.
    ADHEX_FIELDS(status, reason)
  };
};

/// Small inputs share a call, so that the disks can sync them together. It is answered once all
/// have ended. Unless all are stored, the reply is that of one that is not, a mismatch first.
struct PutInputs {
  std::vector<PutInput> inputs;
  ADHEX_FIELDS(inputs)
  using Reply = PutInput::Reply;
};

/// A block's part of an item or of an input, for those who may read the job.
struct GetPiece {
  PieceId id;
  JobId job = 0;  ///< For an input: a job that names it, and has a result or a preview.
  ADHEX_FIELDS(id, job)
  struct Reply {
    enum class Status : std::uint8_t {
      found,
      unreachable,  ///< No node that answers has it, but a silent one may.
      lost,
      forbidden,
    };
    Status status = Status::unreachable;
    Bytes bytes;
    ADHEX_FIELDS(status, bytes)
  };
};

using PieceRequest = std::variant<FindInputs, PutInput, GetPiece, PutInputs>;

}  // namespace adhex
