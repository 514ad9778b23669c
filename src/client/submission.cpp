#include "client/submission.hpp"

#include <mutex>

#include "formats/job/record.hpp"
#include "model/equation.hpp"
#include "protocol/footprint.hpp"

namespace adhex::client {

Submission::Submission(formats::JobFile file, const Patience& patience, std::size_t kept_bytes,
                       const formats::Vet& vet)
    : file_(std::move(file)) {
  std::mutex mutex;
  const auto keep = [&](const formats::InputPiece& piece) {
    patience.check();
    const std::scoped_lock lock(mutex);
    if (piece.bytes.size() <= kept_bytes && kept_.emplace(piece.content, piece.bytes).second) {
      kept_bytes -= piece.bytes.size();
    }
  };
  prepared_ = formats::prepare(*file_, keep, 0, vet);
  prepared_.job.notes = prepared_.notes;
  formats::record(*file_, prepared_);
  validate(job());
}

Submission::Submission(Job job, Fetch fetch)
    : prepared_{.job = std::move(job)}, fetch_(std::move(fetch)) {
  formats::stamp(prepared_.job);
  validate(prepared_.job);
}

Job Submission::job_cut_as(const jobs::Layout& layout) const {
  if (!file_) return job();
  formats::JobFile file = *file_;
  file.grid.blocks = file.grid.blocks.value_or(layout.block_counts);
  file.time.round_steps = file.time.round_steps.value_or(layout.round_steps);
  const bool has_band = model::equation_of(job().problem).scalar_cell() != nullptr;
  file.time.dense = file.time.dense || (has_band && !layout.sleeps);
  return formats::prepare(file, {}).job;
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
  formats::cut_again(*file_, job(), [&](const formats::InputPiece& piece) {
    std::unique_lock lock(mutex);
    if (wanted.erase(piece.content) == 0) return;
    lock.unlock();
    take(piece.content, piece.bytes);
  });
  if (!wanted.empty()) bad_input("an input array changed while the job was being submitted");
}

}  // namespace adhex::client
