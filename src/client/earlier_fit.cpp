#include "client/earlier_fit.hpp"

#include <algorithm>

#include "archive/catalogue.hpp"
#include "archive/entry.hpp"
#include "control/source.hpp"
#include "os/archives.hpp"
#include "protocol/upgrade.hpp"

namespace adhex::client {
namespace {

struct StoredFit {
  archive::Entry inputs;
  archive::Rank furthest;
  Job job;                               ///< As this release runs it.
  std::optional<std::string> hindrance;  ///< Why it can't be taken, though it may be the same fit.

  bool is_earlier() const { return is_outdated(std::get<Job>(inputs.state)); }
};

using control::Likeness;

/// Whether an earlier release settled it, even if this one has gone on with it.
bool is_from_earlier_release(const Job& stored, const Job& given) {
  return is_outdated(stored) || (stored.problem.upgraded && stored.numerics == given.numerics &&
                                 stored.problem.model_version == given.problem.model_version);
}

Likeness likeness_of(const Job& stored, const Submission& submission) {
  const Job& given = submission.job();
  if (stored.kind != given.kind || stored.problem.model != given.problem.model ||
      stored.problem.grid.shape != given.problem.grid.shape ||
      !is_from_earlier_release(stored, given))
    return Likeness::different;
  try {
    const jobs::Layout layout = layout_of(stored);
    const Job alike = layout == layout_of(given) ? given : submission.job_cut_as(layout);
    if (alike.problem.dt == layout.dt) return control::compare_sources(stored, alike);
    // Either the user has taken the step out of the file, or the releases choose others.
    return std::min(Likeness::unsure,
                    control::compare_sources(stored, submission.job_cut_as(layout, true)));
  } catch (const Failure& failure) {
    if (failure.kind() == FailureKind::other) throw;
    return Likeness::different;  // Its file can't be cut in that way.
  }
}

int thinning_of(const Job& job) { return job.problem.signals ? job.problem.signals->thinning : 1; }

/// All but its `job` and `hindrance`.
std::optional<StoredFit> read_folder(const os::ArchiveReader& reader, const std::string& key) {
  const archive::Catalogue found(reader.list(key), {});
  const std::vector<archive::Stamp> states = found.entries();
  const std::optional<archive::Stamp> stamp = found.inputs();
  if (states.empty() || !stamp) return std::nullopt;
  auto read = archive::from_object(reader.get(key, stamp->entry_name()), key, *stamp);
  auto* inputs = std::get_if<archive::Entry>(&read);
  if (inputs == nullptr || !std::holds_alternative<Job>(inputs->state)) return std::nullopt;
  return StoredFit{std::move(*inputs), states.front().rank};
}

std::optional<StoredFit> stored_fit(const os::ArchiveReader& reader, const std::string& key,
                                    const Submission& submission, std::vector<std::string>& notes) {
  std::optional<StoredFit> fit;
  try {
    fit = read_folder(reader, key);
  } catch (const os::ArchiveReader::Refusal& failure) {
    reader.list({});  // It throws if the fault is not that folder's alone.
    notes.push_back(fmt::format(
        "another job's folder is passed over, though an earlier release may have begun this fit "
        "there. For that folder, {}",
        failure.what()));
  }
  if (!fit) return std::nullopt;
  const bool is_finished = fit->furthest.stage == archive::Rank::Stage::result;
  // Whoever runs a finished fit again wants this release's result.
  if (fit->is_earlier() && is_finished) return std::nullopt;
  fit->job = std::get<Job>(fit->inputs.state);
  fit->job.resources = submission.job().resources;
  fit->job.label = submission.job().label;
  fit->job.accepted = submission.job().accepted;
  const Likeness likeness = likeness_of(fit->job, submission);
  if (likeness == Likeness::different || (likeness == Likeness::unsure && is_finished))
    return std::nullopt;
  if (thinning_of(fit->job) == 1 && thinning_of(submission.job()) > 1) {
    notes.push_back(fmt::format(
        "an earlier release's fit in {} is passed over, since it thins the signals before the "
        "low-pass, which can bend the fields",
        key));
    return std::nullopt;
  }
  try {
    fit->job = upgraded(fit->job);
    if (likeness == Likeness::unsure)
      fit->hindrance = "this release can't tell that it is the same job";
  } catch (const Failure& failure) {
    if (failure.kind() == FailureKind::other) throw;
    fit->hindrance = failure.what();
  }
  return fit;
}

/// For the inputs that this release prepares with other bits.
Submission::Fetch archived_inputs(const os::ArchiveReader& reader, const StoredFit& fit) {
  std::map<Hash, std::pair<std::string, Archive::Range>> places;
  for (const archive::PackedItem& item : fit.inputs.items) {
    for (std::size_t block = 0; block < item.pieces.size(); ++block) {
      const archive::Extent& at = item.pieces[block];
      places[fit.job.inputs.at(item.id.name).at(block)] = {item.stamp.pack_name(at.packer, at.part),
                                                           {at.first, at.size}};
    }
  }
  return [reader, key = fit.inputs.key, places = std::move(places)](const Hash& content) {
    const auto& [pack, range] = places.at(content);
    Bytes piece = reader.get(key, pack, range);
    if (content_hash(piece) != content) {
      bad_input(
          "an earlier release began this fit, and its inputs are damaged in the archive's {}/{}; "
          "finish it with that release, or remove that folder to begin again",
          key, pack);
    }
    return piece;
  };
}

}  // namespace

std::string take_up_earlier_fit(const std::filesystem::path& location, Submission& submission,
                                const Patience& patience, std::vector<std::string>& notes) {
  const auto reader = os::ArchiveReader(location, patience.interrupted).without_others();
  const std::size_t key_length = Hash().hex().size();
  std::vector<StoredFit> fits;
  for (const std::string& key : reader.list({})) {
    if (key.size() != key_length) continue;
    if (auto fit = stored_fit(reader, key, submission, notes)) fits.push_back(std::move(*fit));
  }
  if (fits.empty()) return {};
  // First the one that this release has gone on with already, and then the furthest.
  std::ranges::sort(fits, std::greater(), [](const StoredFit& fit) {
    return std::tuple(!fit.hindrance, !fit.is_earlier(), fit.furthest, fit.inputs.key);
  });
  const StoredFit& chosen = fits.front();
  if (chosen.hindrance) {
    throw UntakenFit(
        FailureKind::bad_input,
        fmt::format(
            "an earlier release began a fit of the same arrays in {}/{}, which can't go on: "
            "{}. Finish it with that release, or move that folder away to begin again",
            location.string(), chosen.inputs.key, *chosen.hindrance));
  }
  // The inputs are read later, on other threads, whose callers heed an interrupt themselves.
  submission.replace_job(chosen.job, archived_inputs(os::ArchiveReader(location), chosen));
  const auto earlier =
      std::ranges::find_if(fits, [key = archive::key_of(chosen.job)](const StoredFit& fit) {
        return !fit.hindrance && fit.is_earlier() && archive::key_of(fit.job) == key;
      });
  return earlier == fits.end() ? "" : earlier->inputs.key;
}

}  // namespace adhex::client
