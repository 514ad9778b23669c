#include "worker/save_io.hpp"

#include <algorithm>

#include "base/planted.hpp"
#include "store/copy.hpp"

namespace adhex::worker {
namespace {

constexpr Duration retry_delay = std::chrono::milliseconds(500);
/// A node is stuck once it has failed for so many limits of silence.
constexpr int limits_until_stuck = 5;
using Status = store::Fetched::Status;
using Kind = store::PutError::Kind;

bool is_for_room(const store::PutError& error) {
  return error.kind == Kind::lacks_room || error.kind == Kind::lacks_room_for_good;
}

schedule::Budget budget_of(const Setup& setup, const NodeName& node) {
  const auto place = std::ranges::find(setup.placement.nodes, node) - setup.placement.nodes.begin();
  return place < std::ssize(setup.budgets) ? setup.budgets[place] : schedule::Budget{};
}

}  // namespace

SaveIo::SaveIo(Host& host, ReadAhead& pieces, JobId job, Epoch epoch, const Setup& setup,
               std::size_t blocks, Callback changed)
    : host_(host),
      pieces_(pieces),
      job_(job),
      epoch_(epoch),
      setup_(setup),
      blocks_(blocks),
      changed_(std::move(changed)),
      room_(budget_of(setup, host.name())) {}

PieceId SaveIo::saved_piece(std::size_t block, std::optional<int> beat,
                            const std::string& name) const {
  const model::Problem& problem = setup_.job.problem;
  const Manifest* saved = beat ? nullptr : &setup_.saved;
  for (const SavedBeats& beats : setup_.saved_beats) {
    if (beat && beats.has(*beat)) saved = &beats.manifest;
  }
  const ItemId* item = saved != nullptr ? saved->find(name) : nullptr;
  ADHEX_CHECK(item != nullptr);
  const int team = beat ? *beat - saved->first_beats.at(item->epoch) : 0;
  return saved->piece(*item, team * problem.blocks.size() + sweep::original_of(problem, block));
}

void SaveIo::fetch(std::size_t block, sweep::Fetch& request, Callback done) {
  const sweep::Fetch asked = request;  // The block may go on before this returns.
  request.pieces.resize(asked.names.size());
  if (asked.names.empty()) return done();
  const std::size_t original = sweep::original_of(setup_.job.problem, block);
  const auto left = std::make_shared<std::size_t>(asked.names.size());
  for (std::size_t i = 0; i < asked.names.size(); ++i) {
    const std::string& name = asked.names[i];
    const auto content = [&] {
      return asked.contents.empty() ? setup_.job.inputs.at(name)[original] : asked.contents[i];
    };
    const PieceId id = asked.inputs ? input_piece(setup_.job.owner, content())
                                    : saved_piece(block, asked.beat, name);
    get(id, name, [&request, i, left, done](Bytes bytes) {
      request.pieces[i] = std::move(bytes);
      if (--*left == 0) done();
    });
  }
  for (const std::string& name : asked.later) pieces_.request(saved_piece(block, asked.beat, name));
}

void SaveIo::get(const PieceId& id, const std::string& name, std::function<void(Bytes)> found) {
  pieces_.get(id, lifetime_.bind([=, this](store::Fetched fetched) {
    if (fetched.status == Status::found) {
      if (missing_.erase(id) > 0) failing_since_.reset();
      return found(std::move(fetched.bytes));
    }
    const bool lost = fetched.status == Status::lost;
    if (!failing_since_) failing_since_ = host_.now();
    missing_[id] = {lost ? Fault::Kind::lost : Fault::Kind::unreachable,
                    fmt::format(fmt::runtime(lost ? "no copy is left of a piece of {}"
                                                  : "no node that answers has a piece of {}"),
                                name),
                    id.item.name};
    host_.after(retry_delay, lifetime_.bind([=, this] { get(id, name, found); }));
    changed_();
  }));
}

void SaveIo::save(std::size_t block, sweep::Save save) {
  Saving& saving = saving_[save.number];
  ++saving.blocks;
  if (save.precious) {
    saving.pending += save.pieces.size();
    const auto written = [this, number = save.number] {
      --saving_.at(number).pending;
      settle(number);
    };
    for (const auto& piece : save.pieces) put_precious(block, save.number, piece, written);
  } else {
    ++saving.pending;
    ADHEX_CHECK(writers_[block].left.empty() && !save.pieces.empty());
    writers_[block] = {save.number, {save.pieces.begin(), save.pieces.end()}, host_.now()};
    room_.hold(block, save.pieces);
    write_next(block);
  }
  settle(save.number);
}

void SaveIo::deliver(std::size_t block, sweep::Deliver& request, Callback done) {
  Delivery& delivery = deliveries_[block];
  const auto go_on = [&delivery] {
    if (delivery.pending == 0 && delivery.next) std::exchange(delivery.next, {})();
  };
  delivery.next = [this, block, go_on, &delivery, &request, done = std::move(done)] {
    delivery.pending = request.pieces.size();
    for (const sweep::Save::Piece& piece : request.pieces) {
      put_precious(block, piece.number, piece, [&delivery, go_on] {
        --delivery.pending;
        go_on();
      });
    }
    done();
  };
  go_on();
}

void SaveIo::put(std::size_t block, const sweep::Save::Piece& piece, store::Worth worth,
                 bool is_new, std::function<void(const std::optional<store::PutError>&)> done) {
  writing_.change(host_.now(), 1);
  store::take_checksum(host_, piece.bytes, lifetime_.bind([=, this](const Hash& sum) {
    const PieceId id = piece.number == 0
                           ? saved_piece(block, std::nullopt, piece.name)
                           : setup_.placement.piece({job_, epoch_, piece.number, piece.name},
                                                    static_cast<std::uint32_t>(block),
                                                    short_sum(sum, setup_.sum_length));
    if (piece.sum.value_or(sum) != sum || !id.admits(sum)) {
      damaged_ = {.message = fmt::format("block {}: its {} changed in memory before it was saved",
                                         block, piece.name),
                  .failed_on = host_.name(),
                  .corrupted = true,
                  .spares_saves = piece.sum.value_or(sum) != sum};
      return changed_();
    }
    const auto stored = [=, this, size = piece.bytes.size()](const store::Put& put) {
      const std::optional<store::PutError>& error = put.error;
      writing_.change(host_.now(), -1);
      note_ = error ? error->reason : "";
      if (error && error->kind == Kind::cut_off) cut_off_at_ = host_.now();
      if (!error && is_new) note_written(id, size, put.vouchers);
      done(error);
    };
    pieces_.put(id, piece.bytes, sum, worth, lifetime_.bind(stored));
  }));
}

void SaveIo::note_written(const PieceId& id, std::size_t size, const VoucherPair& vouchers) {
  Written& written = written_[{id.item.save, id.item.name}];
  written.blocks.push_back(id.block);
  written.sums.push_back(id.sum);
  written.vouchers.push_back(vouchers);
  saved_bytes_ += size;
}

void SaveIo::put_precious(std::size_t block, std::uint32_t save, const sweep::Save::Piece& piece,
                          const Callback& written) {
  put(block, piece, store::Worth::precious, piece.number == save, [=, this](const auto& error) {
    const std::tuple key(block, save, piece.name);
    without_room_.erase(key);
    if (error) {
      if (error->kind == Kind::name_is_barred)
        unwritable_ = {Fault::Kind::unwritable, error->reason};
      // Another node would find no more room.
      if (is_for_room(*error)) without_room_[key] = error->kind == Kind::lacks_room;
      if (!without_room_.contains(key)) {
        if (!failing_since_) failing_since_ = host_.now();
      } else if (missing_.empty()) {
        failing_since_.reset();
      }
      return host_.after(retry_delay,
                         lifetime_.bind([=, this] { put_precious(block, save, piece, written); }));
    }
    failing_since_.reset();
    written();
  });
}

void SaveIo::write_next(std::size_t block) {
  put(block, writers_.at(block).left.front(), store::Worth::recomputable, true,
      [=, this](const auto& error) {
        const bool written = !error;
        if (error) note_failed_step(*error);
        Writer& writer = writers_.at(block);
        if (error && error->kind == Kind::lacks_room)
          crowded_out_ = std::max(crowded_out_, writer.save);
        writer.written += written ? 1 : 0;
        written ? writer.left.pop_front() : writer.left.clear();
        room_.hold(block, writer.left);
        if (!writer.left.empty()) return write_next(block);
        Saving& saving = saving_.at(writer.save);
        --saving.pending;
        saving.failed = saving.failed || !written;
        saving.longest = std::max(saving.longest, host_.now() - writer.since);
        save_seconds_ = seconds(saving.longest);
        settle(writer.save);
        if (writer.flushed) std::exchange(writer.flushed, {})();
      });
}

void SaveIo::note_failed_step(const store::PutError& error) {
  if (is_for_room(error)) return failed_steps_.reset();
  failed_steps_ = {failed_steps_ ? failed_steps_->first : host_.now(), host_.now()};
}

void SaveIo::settle(std::uint32_t save) {
  const Saving saving = saving_.at(save);
  if (saving.blocks < blocks_) return;
  const bool written = saving.pending == 0;
  if (written) saving_.erase(save);
  if (saving.failed || !(written || planted("save-reported-early"))) return;
  failed_steps_.reset();
  complete_.insert(save);
  changed_();
}

void SaveIo::flush(std::size_t block, sweep::Flush& request, Callback done) {
  Writer& writer = writers_[block];
  writer.flushed = [this, block, &writer, &request, done = std::move(done)] {
    request.written = writer.written;
    request.to_save ? room_.ask(block, done) : done();
  };
  if (writer.left.empty()) std::exchange(writer.flushed, {})();
}

void SaveIo::forget_up_to(std::uint32_t save) {
  complete_.erase(complete_.begin(), complete_.upper_bound(save));
  written_.erase(written_.begin(), written_.lower_bound({save + 1, ""}));
  std::erase_if(
      saving_, [&](const auto& entry) { return entry.first <= save && entry.second.pending == 0; });
}

void SaveIo::add_to(timeline::Reading& reading) const {
  reading.effort.saved_bytes += saved_bytes_;
  reading.writing = writing_.above_zero(host_.now());
}

/// A node that is cut off says so at once, since its job runs on unsaved. It says so only briefly:
/// if the job has nowhere to go now, the links may have healed by the time that it has.
bool SaveIo::is_stuck() const {
  const Duration now = host_.now();
  const Duration failing =
      std::max(now - failing_since_.value_or(now),
               failed_steps_ ? failed_steps_->second - failed_steps_->first : Duration());
  return failing > limits_until_stuck * setup_.silence ||
         (cut_off_at_ && now - *cut_off_at_ < 2 * setup_.silence);
}

void SaveIo::add_to(Report& report) const {
  report.saves.assign(complete_.begin(), complete_.end());
  report.written = written_;
  report.drop_unsaved_items();
  report.save_seconds = save_seconds_;
  report.effort.saved_bytes += saved_bytes_;
  report.note = note_;
  report.crowded_out = crowded_out_;
  report.lacks_room =
      std::ranges::any_of(without_room_, [](const auto& write) { return write.second; });
  if (is_stuck()) report.stuck = host_.name();
  report.writing =
      std::ranges::any_of(writers_, [](const auto& of) { return !of.second.left.empty(); });
  if (!report.fault) report.fault = damaged_ ? damaged_ : unwritable_;
  for (const auto& [id, fault] : missing_) {
    if (!report.fault || report.fault->kind < fault.kind) report.fault = fault;
  }
}

}  // namespace adhex::worker
