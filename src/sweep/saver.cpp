#include "sweep/saver.hpp"

#include "base/codec.hpp"
#include "base/memory_ceiling.hpp"
#include "base/numerics.hpp"
#include "base/planted.hpp"
#include "model/observables/names.hpp"
#include "sweep/sample_codec.hpp"

namespace adhex::sweep {
namespace {

struct SomeSamples {
  std::uint64_t first = 0;  ///< Its place among the beat's. It replaces all from there on.
  Bytes coded;
  ADHEX_FIELDS(first, coded)

  void add_to(std::vector<model::Sample>& samples) const {
    if (first > samples.size()) bad_input("some samples before it are missing");
    samples.resize(first);
    decode_samples(coded, samples);
  }
};

struct SamplesPiece {
  std::uint32_t numerics = numerics_version;
  halo::Ledger ledger;                         ///< Not used in reverse.
  std::map<int, std::uint64_t> listed_hashes;  ///< As 0.2.0 saved them.
  Bytes samples;                               ///< Since the last chunk.
  Bytes band;
  StateHashes::Packed hashes;
  std::vector<Bytes> final_states;  ///< Only in reverse.
  Bytes tangent;                    ///< This and the next only in a tangent pass.
  Bytes tangents_of_samples;
  ADHEX_FIELDS(numerics, ledger, listed_hashes, samples, band, hashes, final_states, tangent,
               tangents_of_samples)
  std::uint32_t unwritten_fields() const { return tangents_of_samples.empty() ? 2 : 0; }
};

struct AdjointPiece {
  std::uint32_t numerics = numerics_version;
  halo::Ledger ledger;
  Bytes adjoint;
  GradientParts::Change gradient;   ///< Since the last chunk.
  Bytes accumulators;               ///< Empty if a fold has just left them 0.
  std::uint64_t gradient_hash = 0;  ///< Of all tiles.
  Bytes source_sums;
  model::Leak leak;
  ADHEX_FIELDS(numerics, ledger, adjoint, gradient, accumulators, gradient_hash, source_sums, leak)
};

/// A piece that can't be decoded is no fault of the job's, which can compute it again.
template <class Decode>
auto reading(const std::string& item, const Decode& decode) {
  try {
    return decode();
  } catch (const Failure& failure) {
    throw Unreadable(item, failure.what());
  }
}

template <class Piece>
Piece decode_piece(const std::string& item, const Bytes& bytes) {
  auto piece = reading(item, [&] { return decode<Piece>(bytes); });
  if (piece.numerics != numerics_version) {
    refuse("a checkpoint has numerics version {}, not {}", piece.numerics, numerics_version);
  }
  return piece;
}

}  // namespace

Saver::Saver(const model::Problem& problem, const Cells& cells, model::Stepper& stepper, Band& band,
             Snapshots& snapshots, halo::Ledger& ledger, BeatData& beat, const Guard& guard,
             Context& context, const fit::Registers& registers)
    : problem_(problem),
      gradient_parts_(problem, cells, band),
      stepper_(stepper),
      band_(band),
      snapshots_(snapshots),
      ledger_(ledger),
      beat_(beat),
      guard_(guard),
      context_(context),
      registers_(registers) {}

void Saver::begin_beat(const Forward& op) {
  op_ = op;
  written_.clear();
  writing_.clear();
  samples_in_chunks_ = 0;
  gradient_parts_.begin_beat();
}

bool Saver::is_due(int round) const {
  return !op_.coarse && op_.first_save != 0 &&
         context_.save_plan.wants(round, op_.first_save + context_.tick);
}

Routine Saver::flush(bool to_save) {
  Flush flush{to_save};
  co_await context_.port.ask(&flush);
  // What a chunk held that was given up, the next must hold.
  for (std::size_t i = flush.written; i < writing_.size(); ++i) {
    const Item item = Item::named(writing_[i].second);
    if (item.kind != Item::Kind::chunk) continue;
    if (item.number < problem_.rounds()) samples_in_chunks_ = 0;
    gradient_parts_.restart_chain();
  }
  writing_.resize(std::min(writing_.size(), flush.written));
  written_.insert(writing_.begin(), writing_.end());
  writing_.clear();
}

void Saver::add(Save& save, int tick, const std::string& name,
                const std::function<Bytes()>& bytes) {
  Key key{op_.first_save + tick, name};
  if (written_.contains(key)) return;
  // A piece waits in memory until those before it are on the disks, and no parity guards it there.
  context_.timed(&Spent::saving, [&] {
    const Bytes made = bytes();
    save.pieces.push_back({key.first, name, made, checksum(made.view())});
  });
  writing_.push_back(std::move(key));
}

/// What later saves can use comes first, since a save is given up at its first failure.
Save Saver::start_save(const Checkpoints& checkpoints) {
  stay_under_ceiling(context_.budget.saves.largest);
  Save save{op_.first_save + context_.tick};
  for (const std::string& name : op_.carried) {
    add(save, 0, name, [&] { return Bytes::adopt(registers_.read(name)); });
  }
  for (const int end : chunk_ends(problem_, context_.tick)) {
    if (end > op_.from.tick) add(save, end, chunk_item(end), [&] { return chunk(end); });
  }
  for (const schedule::Checkpoint& checkpoint : checkpoints) {
    const bool is_sparse = save.number < context_.save_plan.sparse_until;
    if (!checkpoint.tick || (is_sparse && checkpoint.round != context_.tick)) continue;
    if (checkpoint.round != context_.tick && planted("save-forgets-checkpoint")) continue;
    add(save, *checkpoint.tick, state_item(checkpoint.round), [&] {
      return checkpoint.slot ? beat_.checkpoints.at(*checkpoint.slot).checked()
                             : snapshots_.read_state(checkpoint.round);
    });
  }
  return save;
}

Bytes Saver::new_samples() const {
  const auto samples = std::span(beat_.samples).subspan(samples_in_chunks_);
  return encode(SomeSamples{samples_in_chunks_, encode_samples(samples)});
}

/// In a dense beat every value changes with each fold, so a chain would only take more room.
Bytes Saver::chunk(int end) {
  if (end < problem_.rounds()) {
    Bytes samples = new_samples();
    samples_in_chunks_ = beat_.samples.size();
    return samples;
  }
  const int round = 2 * problem_.rounds() - context_.tick;
  const std::uint64_t longest = op_.dense ? 0 : context_.budget.chain;
  return encode(gradient_parts_.extend_chain(beat_.gradient, round, longest));
}

Bytes Saver::samples_piece(const halo::Ledger& ledger) {
  SamplesPiece piece{.ledger = ledger,
                     .samples = new_samples(),
                     .band = band_.save(beat_.samples),
                     .hashes = snapshots_.hashes().pack()};
  if (beat_.tangents) {
    piece.tangent = snapshots_.read_tangent(context_.tick);
    piece.tangents_of_samples = encode_samples(*beat_.tangents);
  }
  const std::optional<model::EndStates>& states = problem_.beats[op_.beat].states;
  if (!states || context_.tick < problem_.rounds()) return encode(piece);
  for (const std::string& state : states->written) {
    const Values& values = registers_.read(model::final_name(state, op_.beat));
    piece.final_states.emplace_back(nullptr, values.data(), values.size() * sizeof(double));
  }
  return encode(piece);
}

Bytes Saver::adjoint_piece(int round) {
  AdjointPiece piece{
      .ledger = ledger_, .adjoint = snapshots_.read_adjoint(round), .leak = beat_.leak};
  piece.gradient = gradient_parts_.read(beat_.gradient, round);
  piece.gradient_hash = GradientParts::hash(beat_.gradient);
  const std::span<const double> sums = stepper_.source_sums();
  piece.source_sums = Bytes::adopt(Values(sums.begin(), sums.end()));
  const bool folded =
      round % schedule::fold_rounds == 0 && !equation_of(problem_).info().wide_adjoint;
  if (!folded && !planted("save-forgets-accumulators")) {
    piece.accumulators = Bytes::adopt(stepper_.accumulators());
  }
  return encode(piece);
}

Routine Saver::hand_over(Save& save) {
  context_.timed(&Spent::saving, [&] {
    guard_.check();
    registers_.check_for_save();
  });
  co_await context_.port.ask(&save);
}

Routine Saver::save_forward(Checkpoints checkpoints) {
  co_await flush(true);
  Save save = start_save(checkpoints);
  add(save, context_.tick, samples_item, [&] { return samples_piece(ledger_); });
  co_await hand_over(save);
}

Routine Saver::save_reverse(int round, Checkpoints checkpoints) {
  co_await flush(true);
  Save save = start_save(checkpoints);
  const int rounds = problem_.rounds();
  if (op_.from.tick < rounds) add(save, rounds, samples_item, [&] { return samples_piece({}); });
  add(save, context_.tick, adjoint_item, [&] { return adjoint_piece(round); });
  co_await hand_over(save);
}

Routine Saver::fetch(std::string item, Bytes& piece, Names later) {
  Fetch request{.beat = op_.beat, .later = std::move(later)};
  request.names.push_back(std::move(item));
  co_await context_.port.ask(&request);
  piece = request.pieces[0];
}

Routine Saver::restore_samples() {
  Fetch request{.beat = op_.beat};
  for (const int end : chunk_ends(problem_, std::min(op_.from.tick, problem_.rounds())))
    request.names.push_back(chunk_item(end));
  request.names.emplace_back(samples_item);
  if (op_.from.tick > problem_.rounds()) request.later.emplace_back(adjoint_item);
  if (!op_.from.checkpoints.empty())
    request.later.push_back(state_item(op_.from.checkpoints.back()));
  co_await context_.port.ask(&request);
  auto piece = decode_piece<SamplesPiece>(samples_item, request.pieces.back());
  request.pieces.back() = piece.samples;
  for (std::size_t i = 0; i < request.pieces.size(); ++i) {
    samples_in_chunks_ = beat_.samples.size();
    reading(request.names[i],
            [&] { decode<SomeSamples>(request.pieces[i]).add_to(beat_.samples); });
  }
  beat_.samples_parity = beat_.guarded_samples().actual_parity();
  beat_.final_states = piece.final_states;
  beat_.saved_tangent = piece.tangent;
  ledger_ = piece.ledger;
  reading(samples_item, [&] {
    if (beat_.tangents) decode_samples(piece.tangents_of_samples, *beat_.tangents);
    snapshots_.hashes() = StateHashes(piece.hashes);
    band_.restore(piece.band, beat_.samples.size());
  });
  beat_.tangents_parity = beat_.guarded_tangents().actual_parity();
  for (const auto& [round, hash] : piece.listed_hashes) snapshots_.hashes().note(round, hash);
}

Routine Saver::restore_state(int round, int next, Bytes& piece) {
  Names later;
  if (next > 0) later.push_back(state_item(next));
  co_await fetch(state_item(round), piece, std::move(later));
  snapshots_.write_state(round, piece);
}

Routine Saver::restore_adjoint() {
  const int rounds = problem_.rounds();
  std::vector<int> ends = chunk_ends(problem_, op_.from.tick);
  std::erase_if(ends, [&](int end) { return end < rounds; });
  Fetch request{.beat = op_.beat};
  std::ranges::transform(ends, std::back_inserter(request.names), chunk_item);
  request.names.emplace_back(adjoint_item);
  co_await context_.port.ask(&request);
  const auto piece = decode_piece<AdjointPiece>(adjoint_item, request.pieces.back());
  if (!planted("restore-forgets-ledger")) ledger_ = piece.ledger;
  const int round = 2 * rounds - op_.from.tick;
  snapshots_.write_adjoint(round, piece.adjoint);
  beat_.add_leak(piece.leak);
  std::vector<GradientParts::Change> chain(ends.size());
  for (std::size_t i = 0; i < ends.size(); ++i)
    reading(request.names[i], [&] { chain[i] = decode<GradientParts::Change>(request.pieces[i]); });
  gradient_parts_.restore(chain, piece.gradient, beat_.gradient);
  if (context_.budget.chain == 0) gradient_parts_.restart_chain();
  if (GradientParts::hash(beat_.gradient) != piece.gradient_hash)
    throw halo::Unsound("the partial gradient is not what was saved");
  const Values sums = piece.source_sums.to_vector<double>();
  if (sums.size() != stepper_.source_sums().size())
    throw halo::Unsound("the sources are not where they were when the gradient was saved");
  if (!planted("restore-forgets-sources")) stepper_.set_source_sums(sums);
  const auto plant = [](Values& values) {
    if (planted("resume-adds-again"))
      std::ranges::transform(values, values, values.begin(), std::plus());
  };
  for (auto& [name, values] : beat_.gradient) plant(values);
  beat_.gradient_parity = beat_.guarded_gradient().actual_parity();
  if (piece.accumulators.empty()) co_return;
  Values accumulators = piece.accumulators.to_vector<double>();
  plant(accumulators);
  stepper_.set_accumulators(accumulators);
}

}  // namespace adhex::sweep
