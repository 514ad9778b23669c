#include "sweep/saver.hpp"

#include "base/codec.hpp"
#include "base/numerics.hpp"
#include "base/planted.hpp"

namespace adhex::sweep {
namespace {

struct SamplesPiece {
  std::uint32_t numerics = numerics_version;
  halo::Ledger ledger;  ///< Not used in reverse.
  Snapshots::Hashes hashes;
  Bytes samples;
  ADHEX_FIELDS(numerics, ledger, hashes, samples)
};

struct AdjointPiece {
  std::uint32_t numerics = numerics_version;
  halo::Ledger ledger;
  Bytes adjoint;
  std::map<std::string, Bytes> gradient;
  Bytes accumulators;  ///< Empty just after a fold.
  ADHEX_FIELDS(numerics, ledger, adjoint, gradient, accumulators)
};

/// For encoding only: it does not keep `values` alive.
template <class T>
Bytes borrow(const std::vector<T>& values) {
  return {nullptr, values.data(), values.size() * sizeof(T)};
}

template <class Piece>
Piece decode_piece(const Bytes& bytes) {
  auto piece = decode<Piece>(bytes);
  if (piece.numerics != numerics_version) {
    refuse("a checkpoint has numerics version {}, not {}", piece.numerics, numerics_version);
  }
  return piece;
}

}  // namespace

Saver::Saver(model::Stepper& stepper, Snapshots& snapshots, halo::Ledger& ledger, BeatData& beat,
             Context& context, const Fields& registers)
    : stepper_(stepper),
      snapshots_(snapshots),
      ledger_(ledger),
      beat_(beat),
      context_(context),
      registers_(registers) {}

void Saver::begin_beat(const Forward& op) {
  op_ = op;
  written_.clear();
  writing_.clear();
}

bool Saver::is_due(int round) const {
  return context_.save_plan.wants(round, op_.first_save + context_.tick);
}

Routine Saver::flush() {
  Flush flush;
  co_await context_.port.ask(&flush);
  writing_.resize(std::min(writing_.size(), flush.written));
  written_.insert(writing_.begin(), writing_.end());
  writing_.clear();
}

void Saver::add(Save& save, int tick, const std::string& name,
                const std::function<Bytes()>& bytes) {
  Key key{op_.first_save + tick, name};
  if (written_.contains(key)) return;
  context_.timed(&Spent::saving, [&] { save.pieces.push_back({key.first, name, bytes()}); });
  writing_.push_back(std::move(key));
}

/// What later saves can use comes first, since a save is given up at its first failure.
Save Saver::start_save(const Checkpoints& checkpoints) {
  Save save{op_.first_save + context_.tick};
  for (const std::string& name : op_.carried) {
    add(save, 0, name, [&] { return Bytes::adopt(registers_.at(name)); });
  }
  for (const schedule::Checkpoint& checkpoint : checkpoints) {
    if (!checkpoint.tick) continue;
    if (checkpoint.round != context_.tick && planted("save-forgets-checkpoint")) continue;
    add(save, *checkpoint.tick, state_item(checkpoint.round), [&] {
      return checkpoint.slot ? snapshots_.share(*checkpoint.slot)
                             : snapshots_.read_state(checkpoint.round);
    });
  }
  return save;
}

Bytes Saver::samples_piece(const halo::Ledger& ledger) const {
  return encode(SamplesPiece{
      .ledger = ledger, .hashes = snapshots_.hashes(), .samples = borrow(beat_.samples)});
}

Bytes Saver::adjoint_piece(int round) {
  AdjointPiece piece{.ledger = ledger_, .adjoint = Bytes::adopt(snapshots_.read_adjoint())};
  for (const auto& [name, values] : beat_.gradient) piece.gradient[name] = borrow(values);
  if (round % schedule::fold_rounds != 0 && !planted("save-forgets-accumulators")) {
    piece.accumulators = Bytes::adopt(stepper_.accumulators());
  }
  return encode(piece);
}

Routine Saver::save_forward(Checkpoints checkpoints) {
  co_await flush();
  Save save = start_save(checkpoints);
  add(save, context_.tick, samples_item, [&] { return samples_piece(ledger_); });
  co_await context_.port.ask(&save);
}

Routine Saver::save_reverse(int round, Checkpoints checkpoints) {
  co_await flush();
  Save save = start_save(checkpoints);
  const int rounds = op_.shape.segments.rounds;
  if (op_.from.tick < rounds) add(save, rounds, samples_item, [&] { return samples_piece({}); });
  add(save, context_.tick, adjoint_item, [&] { return adjoint_piece(round); });
  co_await context_.port.ask(&save);
}

Routine Saver::fetch(std::string item, Bytes& piece, Names later) {
  Fetch request{.team = op_.saved_by, .later = std::move(later)};
  request.names.push_back(std::move(item));
  co_await context_.port.ask(&request);
  piece = request.pieces[0];
}

Routine Saver::restore_samples() {
  Names later;
  if (op_.from.tick > op_.shape.segments.rounds) later.emplace_back(adjoint_item);
  if (!op_.from.checkpoints.empty()) later.push_back(state_item(op_.from.checkpoints.back()));
  Bytes bytes;
  co_await fetch(samples_item, bytes, std::move(later));
  auto piece = decode_piece<SamplesPiece>(bytes);
  ledger_ = piece.ledger;
  snapshots_.hashes() = std::move(piece.hashes);
  const auto samples = piece.samples.to_vector<model::Sample>();
  beat_.samples.assign(samples.begin(), samples.end());
}

Routine Saver::restore_state(int round, int next) {
  Names later;
  if (next > 0) later.push_back(state_item(next));
  Bytes piece;
  co_await fetch(state_item(round), piece, std::move(later));
  snapshots_.write_state(round, piece.to_vector<double>());
}

Routine Saver::restore_adjoint() {
  Bytes bytes;
  co_await fetch(adjoint_item, bytes);
  const auto piece = decode_piece<AdjointPiece>(bytes);
  if (!planted("restore-forgets-ledger")) ledger_ = piece.ledger;
  snapshots_.write_adjoint(piece.adjoint.to_vector<double>());
  const auto restored = [](const Bytes& saved) {
    Values values = saved.to_vector<double>();
    if (planted("resume-adds-again"))
      std::ranges::transform(values, values, values.begin(), std::plus());
    return values;
  };
  for (auto& [name, values] : beat_.gradient) values = restored(piece.gradient.at(name));
  if (!piece.accumulators.empty()) stepper_.set_accumulators(restored(piece.accumulators));
}

}  // namespace adhex::sweep
