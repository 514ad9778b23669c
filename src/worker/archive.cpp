#include "worker/archive.hpp"

#include <algorithm>

#include "base/planted.hpp"

namespace adhex::worker {
namespace {

constexpr Duration retry_delay = std::chrono::milliseconds(500);
using Kind = sweep::Save::Kind;
using Status = store::Fetched::Status;

}  // namespace

Archive::Archive(Host& host, store::Pieces& pieces, JobId job, Epoch epoch, const Setup& setup,
                 std::size_t blocks, Callback changed)
    : host_(host),
      pieces_(pieces),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      blocks_(blocks),
      changed_(std::move(changed)) {}

void Archive::fetch(std::size_t block, sweep::Fetch& request, Callback done) {
  const std::vector<std::string> names = request.names;
  request.pieces.resize(names.size());
  if (names.empty()) return done();
  const model::Problem& problem = setup_.job.problem;
  const std::size_t original = sweep::original_of(problem, block);
  const std::size_t saver = request.team * problem.blocks.size() + original;
  const auto left = std::make_shared<std::size_t>(names.size());
  for (std::size_t i = 0; i < names.size(); ++i) {
    const ItemId* item = request.inputs ? nullptr : setup_.saved.find(names[i]);
    ADHEX_CHECK(request.inputs || item != nullptr);
    const PieceId id = request.inputs
                           ? input_piece(setup_.job.owner, setup_.job.inputs.at(names[i])[original])
                           : setup_.saved.piece(*item, saver);
    get(id, names[i], [&request, i, left, done](Bytes bytes) {
      request.pieces[i] = std::move(bytes);
      if (--*left == 0) done();
    });
  }
}

void Archive::get(const PieceId& id, const std::string& name, std::function<void(Bytes)> found) {
  pieces_.get(id, lifetime_.bind([=, this](store::Fetched fetched) {
    if (fetched.status == Status::found) {
      missing_.erase(id);
      return found(std::move(fetched.bytes));
    }
    const bool lost = fetched.status == Status::lost;
    missing_[id] = {lost ? Fault::Kind::lost : Fault::Kind::unreachable,
                    fmt::format(fmt::runtime(lost ? "no copy is left of a piece of {}"
                                                  : "no node that answers has a piece of {}"),
                                name),
                    id.item.name};
    host_.after(retry_delay, lifetime_.bind([=, this] { get(id, name, found); }));
    changed_();
  }));
}

void Archive::save(std::size_t block, sweep::Save save) {
  Saving& saving = saving_[save.number];
  if (saving.blocks++ == 0) saving.since = host_.now();
  saving.pending += save.pieces.size();
  if (save.kind == Kind::checkpoint) flushing_[block].pending += save.pieces.size();
  for (auto& [name, bytes] : save.pieces) {
    saved_bytes_ += bytes.size();
    put(setup_.placement.piece({job_, epoch_, save.number, name},
                               static_cast<std::uint32_t>(block)),
        bytes, save.kind);
  }
  settle(save.number);
}

void Archive::put(const PieceId& id, const Bytes& bytes, Kind kind) {
  const auto worth = kind == Kind::precious ? store::Worth::precious : store::Worth::recomputable;
  pieces_.put(id, bytes, worth, lifetime_.bind([=, this](const std::optional<std::string>& error) {
    note_ = error.value_or("");
    if (error && kind != Kind::checkpoint) {
      return host_.after(retry_delay, lifetime_.bind([=, this] { put(id, bytes, kind); }));
    }
    Saving& saving = saving_.at(id.item.save);
    --saving.pending;
    saving.failed = saving.failed || error.has_value();
    if (kind == Kind::checkpoint) {
      save_seconds_ = seconds(host_.now() - saving.since);
      Flushing& flushing = flushing_[id.block];
      if (--flushing.pending == 0 && flushing.done) std::exchange(flushing.done, {})();
    }
    settle(id.item.save);
  }));
}

void Archive::settle(std::uint32_t save) {
  const Saving saving = saving_.at(save);
  if (saving.blocks < blocks_) return;
  const bool written = saving.pending == 0;
  if (written) saving_.erase(save);
  if (saving.failed || !(written || planted("save-reported-early"))) return;
  complete_.insert(save);
  changed_();
}

void Archive::flush(std::size_t block, Callback done) {
  Flushing& flushing = flushing_[block];
  if (flushing.pending == 0) return done();
  flushing.done = std::move(done);
}

void Archive::forget_up_to(std::uint32_t save) {
  complete_.erase(complete_.begin(), complete_.upper_bound(save));
  std::erase_if(
      saving_, [&](const auto& entry) { return entry.first <= save && entry.second.pending == 0; });
}

void Archive::add_to(Report& report) const {
  report.saves.assign(complete_.begin(), complete_.end());
  report.save_seconds = save_seconds_;
  report.effort.saved_bytes += saved_bytes_;
  report.note = note_;
  report.writing =
      std::ranges::any_of(flushing_, [](const auto& of) { return of.second.pending > 0; });
  for (const auto& [id, fault] : missing_) {
    if (!report.fault || report.fault->kind < fault.kind) report.fault = fault;
  }
}

}  // namespace adhex::worker
