// The stated limits. Input past one of them is refused at once, with the limit in the message.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace adhex::limits {

inline constexpr std::size_t mebibyte = std::size_t{1} << 20;

// A job.
inline constexpr int cells_per_axis = 1 << 16;
inline constexpr std::uint64_t cells = std::uint64_t{1} << 36;
inline constexpr std::size_t blocks = 1 << 15;  ///< Empty ones included.
/// A vector field of the largest block, with its ghosts, still fits a few pieces.
inline constexpr std::uint64_t cells_per_block = std::uint64_t{1} << 25;
/// A block's cells times its model's states. MessagePack counts a checkpoint's bytes in 32 bits.
inline constexpr std::uint64_t state_values_per_block = std::uint64_t{1} << 28;
inline constexpr int steps = 10'000'000;
inline constexpr int round_steps = 16;
inline constexpr std::size_t beats = 64;
inline constexpr std::size_t stimuli_per_beat = 4096;
inline constexpr std::size_t sources = 128;  ///< Of a job.
inline constexpr std::size_t receivers_per_beat = 1 << 15;
/// Receivers times steps. One block's samples of a beat still fit a piece.
inline constexpr std::uint64_t trace_values = std::uint64_t{1} << 25;
inline constexpr std::size_t leads = 4096;  ///< And electrodes of signals.
inline constexpr std::size_t lead_fields = 256;
/// Leads or electrodes, times samples, times beats. Their exact sums still fit a message.
inline constexpr std::uint64_t signal_values = std::uint64_t{1} << 23;
inline constexpr std::size_t frames_per_beat = 1000;
/// Of a job. A save's record names every frame, and has a checksum of each block's piece of it.
inline constexpr std::size_t frames = 8000;
inline constexpr std::size_t frame_pieces = 1 << 19;
inline constexpr std::size_t inputs = 512;
inline constexpr int iterations = 5000;
inline constexpr int regions = 4096;
inline constexpr std::size_t name_length = 200;  ///< Of a label, a queue, a token or an input.

// Sizes. One transaction holds at most a job, a save or an outcome, and a few small records.
inline constexpr std::size_t job_bytes = 4 * mebibyte;  ///< Encoded, without its arrays.
inline constexpr std::size_t request_bytes = job_bytes + mebibyte;  ///< Of Service::jobs.
inline constexpr std::size_t piece_bytes = 1024 * mebibyte;
/// A node pulls no further piece for its disk while it has this many bytes of them in memory.
inline constexpr std::uint64_t arriving_bytes = 64 * mebibyte;

// A cluster.
inline constexpr std::size_t nodes = 2048;
inline constexpr std::size_t unfinished_jobs_per_user = 1000;
inline constexpr std::size_t kept_jobs = 200'000;
/// Of all kept jobs' records. This leaves room under etcd's quota for its history.
inline constexpr std::uint64_t kept_bytes = 1024 * mebibyte;
inline constexpr std::size_t waiting_calls_per_user = 1024;
inline constexpr std::size_t results_per_reply = 1000;
inline constexpr std::chrono::seconds longest_wait{10};  ///< Of one long poll.

}  // namespace adhex::limits
