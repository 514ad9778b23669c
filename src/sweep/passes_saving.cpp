// How a beat is written out at a round's boundary, and continued from there. See saves.hpp.
#include "base/codec.hpp"
#include "base/numerics.hpp"
#include "base/planted.hpp"
#include "sweep/passes.hpp"

namespace adhex::sweep {
namespace {

struct SamplesPiece {
  std::uint32_t numerics = numerics_version;
  halo::Ledger ledger;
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
Routine fetch(Desk& desk, int team, std::string item, Piece& piece) {
  Fetch request{.team = team};
  request.names.push_back(std::move(item));
  co_await desk.port.ask(&request);
  if constexpr (std::is_same_v<Piece, Bytes>) {
    piece = request.pieces[0];
  } else {
    piece = decode<Piece>(request.pieces[0]);
    if (piece.numerics != numerics_version) {
      refuse("a checkpoint has numerics version {}, not {}", piece.numerics, numerics_version);
    }
  }
}

}  // namespace

bool Passes::wants_save(int round) const {
  return desk_.save_plan.wants(round, op_.first_save + desk_.tick);
}

/// Also waits for the last checkpoint, so that a block never holds two. A block that carries
/// nothing hands over an empty save, since one is complete only when every team has.
Routine Passes::save_carried() {
  Flush flush;
  co_await desk_.port.ask(&flush);
  if (std::exchange(carried_saved_, true)) co_return;
  Save save{op_.first_save, Save::Kind::prerequisite};
  for (const auto& name : op_.carried) {
    save.pieces.emplace_back(name, Bytes::adopt(registers_.at(name)));
  }
  co_await desk_.port.ask(&save);
}

Bytes Passes::samples_piece() {
  return encode(SamplesPiece{
      .ledger = ghosts_.ledger(), .hashes = snapshots_.hashes(), .samples = borrow(samples_)});
}

Routine Passes::save_forward(int round) {
  co_await save_carried();
  Save save{op_.first_save + round};
  desk_.timed(&Spent::saving, [&] {
    Values state(snapshots_.size());
    snapshots_.read_state(round, state);
    save.pieces.emplace_back(state_item(round), Bytes::adopt(std::move(state)));
    save.pieces.emplace_back(samples_item, samples_piece());
  });
  co_await desk_.port.ask(&save);
}

Routine Passes::save_reverse(int round) {
  co_await save_carried();
  if (!std::exchange(samples_saved_, true)) {
    Save samples{op_.first_save + problem_.rounds(), Save::Kind::prerequisite};
    desk_.timed(&Spent::saving,
                [&] { samples.pieces.emplace_back(samples_item, samples_piece()); });
    co_await desk_.port.ask(&samples);
  }
  Save save{op_.first_save + desk_.tick};
  desk_.timed(&Spent::saving, [&] {
    AdjointPiece piece{.ledger = ghosts_.ledger(),
                       .adjoint = Bytes::adopt(snapshots_.read_adjoint())};
    for (const auto& [name, values] : gradient_) piece.gradient[name] = borrow(values);
    if (round % fold_rounds != 0 && !planted("save-forgets-accumulators")) {
      piece.accumulators = Bytes::adopt(stepper_.accumulators());
    }
    save.pieces.emplace_back(adjoint_item, encode(piece));
  });
  co_await desk_.port.ask(&save);
}

Routine Passes::restore_samples() {
  SamplesPiece piece;
  co_await fetch(desk_, op_.saved_by, samples_item, piece);
  ghosts_.ledger() = piece.ledger;
  snapshots_.hashes() = std::move(piece.hashes);
  const auto samples = piece.samples.to_vector<model::Sample>();
  samples_.assign(samples.begin(), samples.end());
}

Routine Passes::restore_state(int round) {
  Bytes piece;
  co_await fetch(desk_, op_.saved_by, state_item(round), piece);
  snapshots_.write_state(round, piece.to_vector<double>());
}

Routine Passes::restore_adjoint() {
  AdjointPiece piece;
  co_await fetch(desk_, op_.saved_by, adjoint_item, piece);
  if (!planted("restore-forgets-ledger")) ghosts_.ledger() = piece.ledger;
  snapshots_.write_adjoint(piece.adjoint.to_vector<double>());
  for (auto& [name, values] : gradient_) values = piece.gradient.at(name).to_vector<double>();
  if (!piece.accumulators.empty())
    stepper_.set_accumulators(piece.accumulators.to_vector<double>());
}

}  // namespace adhex::sweep
