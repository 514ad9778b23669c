#include "client/submission.hpp"

#include <cmath>
#include <mutex>

#include "formats/job/record.hpp"
#include "model/equation.hpp"
#include "protocol/footprint.hpp"
#include "setup/cutters/layout.hpp"

namespace adhex::client {

Submission::Submission(formats::JobFile file, const Patience& patience, std::size_t kept_bytes,
                       const setup::Vet& vet, const setup::PieceSink& also)
    : file_(std::move(file)) {
  std::mutex mutex;
  const auto keep = [&](const setup::InputPiece& piece) {
    patience.check();
    if (also) also(piece);
    const std::scoped_lock lock(mutex);
    if (piece.bytes.size() <= kept_bytes && kept_.emplace(piece.content, piece.bytes).second) {
      kept_bytes -= piece.bytes.size();
    }
  };
  prepared_ = setup::prepare(*file_, keep, 0, vet);
  prepared_.job.notes = prepared_.notes;
  formats::record(*file_, prepared_);
  validate(job());
}

Submission::Submission(Job job, Fetch fetch)
    : prepared_{.job = std::move(job)}, fetch_(std::move(fetch)) {
  formats::stamp(prepared_.job);
  validate(prepared_.job);
}

Job Submission::job_cut_as(const jobs::Layout& layout, bool with_any_step) const {
  if (!file_) return job();
  formats::JobFile file = *file_;
  file.grid.blocks = file.grid.blocks.value_or(layout.block_counts);
  file.time.round_steps = file.time.round_steps.value_or(layout.round_steps);
  file.time.cuts_on_tiles = layout.sleeps || layout.kept_awake;
  // Releases choose slightly other steps. One that is far off was more likely stated.
  const bool near = std::abs(layout.dt / job().problem.dt - 1) < 0.1;
  if ((near || with_any_step) && !file.time.dt && !file.time.steps) file.time.dt = layout.dt;
  formats::Prepared prepared = setup::prepare(file, {});
  formats::record(file, prepared);
  return prepared.job;
}

void Submission::replace_job(Job job, Fetch fetch) {
  validate(job);
  if (job.inputs != prepared_.job.inputs) fetch_ = std::move(fetch);
  prepared_.job = std::move(job);
}

void Submission::supply(std::set<Hash> wanted, const Take& take) const {
  for (const auto& [content, bytes] : kept_) {
    if (wanted.erase(content) > 0) take(content, bytes);
  }
  if (wanted.empty()) return;
  if (fetch_) {
    for (const Hash& content : wanted) take(content, fetch_(content));
    return;
  }
  if (!file_) fail("the cluster asks for inputs, but the job has none");
  std::mutex mutex;
  setup::cut_again(*file_, job(), [&](const setup::InputPiece& piece) {
    std::unique_lock lock(mutex);
    if (wanted.erase(piece.content) == 0) return;
    lock.unlock();
    take(piece.content, piece.bytes);
  });
  if (!wanted.empty()) bad_input("an input array changed while the job was being submitted");
}

void Submission::read_field(const std::string& parameter, std::span<double> field) const {
  const auto& inputs = job().inputs;
  const std::vector<Hash>& values =
      inputs.at(inputs.contains(parameter) ? parameter : fit::guess_name(parameter));
  const bool masked = inputs.contains(model::mask_name);
  std::set<Hash> wanted(values.begin(), values.end());
  if (masked) wanted.insert(inputs.at(model::mask_name).begin(), inputs.at(model::mask_name).end());
  std::mutex mutex;
  std::map<Hash, Bytes> pieces;
  supply(std::move(wanted), [&](const Hash& content, const Bytes& bytes) {
    const std::scoped_lock lock(mutex);
    pieces[content] = bytes;
  });
  const model::Problem& problem = job().problem;
  for (std::size_t place = 0; place < values.size(); ++place) {
    const Bytes mask = masked ? pieces.at(inputs.at(model::mask_name)[place]) : Bytes();
    const Cells cells = formats::block_cells(problem, problem.blocks[place].id, mask);
    const Values piece = pieces.at(values[place]).to_vector<double>();
    cells.for_each(cells.owned(), [&](Index cell, std::size_t i) {
      field[problem.grid.box().index(cell)] = piece[i];
    });
  }
}

}  // namespace adhex::client
