// The names of a job's objects in an archive. docs/archive.md describes them.
//
// An entry is one state of the job, and says where its pieces are. A pack is some of those pieces,
// one after the other. Each name begins with a stamp, which says how far the job had come and who
// wrote it. So a listing alone tells which entry is the furthest.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/fields.hpp"

namespace adhex::archive {

/// How far a job has come. All runs of one job pass the same ranks, in the same order.
struct Rank {
  enum class Stage : std::uint8_t { inputs, progress, result };
  Stage stage = Stage::inputs;
  std::uint32_t evaluations = 0;  ///< Finished ones.
  std::uint32_t coarse_runs = 0;  ///< A fit's finished runs on its coarse grid, and its probes.
  // Within the next evaluation:
  std::uint32_t beat = 0;
  std::uint32_t dense_reruns = 0;
  std::uint32_t steps = 0;  ///< Those of the forward pass, plus those of the reverse pass.
  ADHEX_FIELDS(stage, evaluations, coarse_runs, beat, dense_reruns, steps)
  auto operator<=>(const Rank&) const = default;

  Rank evaluation_start() const { return {stage, evaluations, coarse_runs}; }
  /// Whether it lies within an evaluation.
  bool is_step() const { return *this != evaluation_start(); }
};

/// One leader's work on one job. Only it writes names that have this id.
struct WriterId {
  std::uint32_t generation = 0;  ///< Above that of every name which the writer found at its start.
  std::uint32_t nonce = 0;       ///< Random, since two writers may start at once.
  ADHEX_FIELDS(generation, nonce)
  auto operator<=>(const WriterId&) const = default;
};

/// One attempt to write an entry. It is never used twice.
struct Stamp {
  Rank rank;
  WriterId writer;
  std::uint32_t serial = 0;  ///< Counts the writer's attempts.
  ADHEX_FIELDS(rank, writer, serial)
  auto operator<=>(const Stamp&) const = default;

  std::string text() const;
  std::string entry_name() const;
  /// `packer` counts the nodes that wrote for this stamp, and `part` each one's packs.
  std::string pack_name(std::uint32_t packer, std::uint32_t part) const;
  std::string distrust_name() const;
  std::string probe_name() const;
};

struct ObjectName {
  enum class Kind : std::uint8_t {
    entry,
    distrust,  ///< An empty mark: see Catalogue::trusted_rank().
    other,     ///< A pack, a probe, or what an unfinished put has left.
  };
  std::string text;
  Stamp stamp;
  Kind kind = Kind::other;

  /// Nothing for a name that adhex did not make.
  static std::optional<ObjectName> parse(std::string_view text);
};

}  // namespace adhex::archive
