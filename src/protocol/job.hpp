// A job as it is submitted: small, with its arrays named by content.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/hash.hpp"
#include "base/numerics.hpp"
#include "fit/optimiser.hpp"
#include "fit/samples.hpp"
#include "model/problem.hpp"
#include "protocol/doubt.hpp"
#include "protocol/speed_curve.hpp"

namespace adhex {

/// A job's cluster-wide sequence number, from 1.
using JobId = std::uint64_t;
/// Raised whenever a job is given to nodes. Work of a lower epoch can record nothing.
using Epoch = std::uint32_t;

enum class JobKind : std::uint8_t { forward, gradient, fit, verify };

/// These never change a bit of the result.
struct Resources {
  std::optional<std::uint64_t> memory_per_node;
  std::optional<int> save_every;  ///< Steps. 0 saves nothing before the result.
  ADHEX_FIELDS(memory_per_node, save_every)
};

/// A recorded time that a fit leaves out, since a stimulus decides the simulated one there.
struct PacedTime {
  int beat = 0;
  Point place{};
  double time = 0;
  double weight = 1;
  ADHEX_FIELDS(beat, place, time, weight)
};

/// How a job came to be. Its result carries it, and no node reads it.
struct Provenance {
  std::string release;    ///< Of the client.
  std::int64_t date = 0;  ///< By the client's clock, in seconds since 1970; 0 if it is not known.
  /// JSON: a job file that makes this job again. See formats/job/record.hpp.
  std::string keys;
  Appraisal appraisal;
  SpeedCurves speed_curves;            ///< What a fit that 0.2.0 stored has in place of tables.
  SpeedTables speed_tables;            ///< Of a fit, for each velocity that its result gives.
  std::vector<PacedTime> paced_times;  ///< Some that are not held out, for the predicted maps.
  ADHEX_FIELDS(release, date, keys, appraisal, speed_curves, speed_tables, paced_times)
};

/// A block's lists, which its cells say nothing of.
struct ListSizes {
  std::uint64_t all = 0;      ///< The bytes of its electrodes and pixels' centres.
  std::uint64_t longest = 0;  ///< Of one beat.
  std::uint64_t runs = 0;     ///< Of consecutive cells, in all the stimuli's regions.
  ADHEX_FIELDS(all, longest, runs)
};

struct Job {
  JobKind kind = JobKind::gradient;
  model::Problem problem;
  fit::Settings fit;
  Resources resources;
  /// For each input's name, the content_hash() of each block's piece.
  std::map<std::string, std::vector<Hash>> inputs;
  /// If set, the nodes make the inputs of the Larchmont run from this seed.
  std::optional<std::uint64_t> larchmont_seed;
  std::string label;  ///< The user's name for it.
  std::uint32_t numerics = numerics_version;
  /// What the client found worth saying of the inputs, kept for whoever fetches the result.
  std::vector<std::string> notes;
  Accepted accepted;  ///< The doubts that its user has weighed.
  Provenance provenance;
  /// Whose pieces its inputs are (see input_piece()). The leader sets it; empty for the operator.
  std::string owner;
  /// For each block, to plan its memory. Empty if it has no lists, or is from an earlier release.
  std::vector<ListSizes> lists;
  fit::Samples samples;  ///< Those of the fit that a forward job continues.
  ADHEX_FIELDS(kind, problem, fit, resources, inputs, larchmont_seed, label, numerics, notes,
               accepted, provenance, owner, lists, samples)
  /// A job that accepts nothing keeps the checksum by which a stored key knows it.
  std::uint32_t unwritten_fields() const {
    if (!samples.list.empty()) return 0;
    if (!lists.empty()) return 1;
    if (!owner.empty()) return 2;
    if (!provenance.release.empty()) return 3;
    return accepted.empty() ? 5 : 4;
  }
};

}  // namespace adhex
