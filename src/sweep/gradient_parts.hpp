// A block's padded gradient, saved as its changes. Only awake tiles change, and most of them only
// in their last bits, so a change codes far shorter than the values do.
//
// The changes that go into chunks (see saves.hpp) form a chain. Each is coded against the sum of
// those before it, which is called the base.
#pragma once

#include "sweep/band.hpp"

namespace adhex::sweep {

class GradientParts {
 public:
  /// What turns the base into the gradient as it is once `round` has been reversed.
  struct Change {
    int round = 0;
    int since = 0;  ///< The round of its base. The beat's end stands for a base of zeros.
    std::map<std::string, Bytes> coded;  ///< By field. With none, it changes nothing.
    ADHEX_FIELDS(round, since, coded)
  };

  GradientParts(const model::Problem& problem, const Cells& cells, const Band& band)
      : problem_(problem), cells_(cells), band_(band) {}

  void begin_beat();
  /// Makes the base zero, so the next change depends on no earlier one.
  void restart_chain();
  /// The change since the base, which stays as it is.
  Change read(const Fields& gradient, int round) { return code(gradient, round, false); }
  /// The next change of the chain. It is empty once the chain has `longest` times the gradient's
  /// size.
  Change extend_chain(const Fields& gradient, int round, std::uint64_t longest);

  /// Sets `gradient`, which is zero, to the sum of the `chain` and of the `rest` from read().
  void restore(std::span<const Change> chain, const Change& rest, Fields& gradient);

  /// After the fold at `round`: rounds the tiles that it has changed, to about 2^-50 of each
  /// field's root mean square. Returns the change of their parity.
  Parity round_off(Fields& gradient, int round);

  /// Of all its cells, whatever the sign of a zero.
  static std::uint64_t hash(const Fields& gradient);

  /// The base rests from one chunk to the next. It is checked whenever a change is coded.
  model::Guarded guarded() const;

 private:
  const halo::Route& route();
  /// Those that are awake in any of the rounds [first, end).
  halo::Selection tiles_of(int first, int end) const;
  /// Calls visit(the place in a padded vector, the place among the selected cells, the count).
  void for_each_run(const halo::Selection& tiles, const auto& visit);
  Change code(const Fields& gradient, int round, bool extends_chain);
  void apply(const Change& change, Fields& gradient);

  const model::Problem& problem_;
  const Cells& cells_;
  const Band& band_;
  std::optional<halo::Route> route_;  ///< Made when it is first needed.
  Fields base_;                       ///< Empty while it is zero.
  model::Guarded route_tables_{"routes"};
  Parity base_parity_ = 0;
  int base_round_ = problem_.rounds();
  std::uint64_t chain_bytes_ = 0;
};

}  // namespace adhex::sweep
