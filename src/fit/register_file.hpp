// A block's registers: the named vectors that its ops read and write. Some rest in memory for days,
// so each has a parity, which finds a bit that has flipped meanwhile. See base/parity.hpp.
//
// A register gets its parity from the first seal() after it was written. It is verified before it
// is written again, and by the first check() after it was read. That check comes after the use, so
// it also finds a flip during the use. Nothing that was computed from a register may be saved or
// reported before it. A pass may keep a pointer into a register, so each save of a beat checks all
// that the beat has read. A register that is not used, such as a fit's history, costs no time.
#pragma once

#include <set>
#include <span>
#include <string>

#include "base/parity.hpp"
#include "grid/cells.hpp"

namespace adhex::fit {

/// Wherever it verifies a register, it throws halo::Corrupted if that has changed.
class Registers {
 public:
  bool contains(const std::string& name) const { return values_.contains(name); }

  /// Throws a bad-input Failure if there is none of this name.
  const Values& read(const std::string& name) const;
  /// All registers, for a caller that reads only those in `names`. Some of those may not exist.
  const Fields& read_only(std::span<const std::string> names) const;

  /// The register may be changed until the next seal(). It is made empty if there is none.
  Values& operator[](const std::string& name);
  /// The same of one that exists.
  Values& at(const std::string& name);
  /// One that exists, for a loop that changes it by replace(). It stays sealed, and counts as read.
  std::pair<Values&, Parity&> with_parity(const std::string& name);
  /// Writes a register whose parity is known, so that it is sealed at once.
  void put(const std::string& name, Values values, Parity parity);
  void erase(const std::string& name);

  /// Of one that exists. A sealed one's costs nothing.
  Parity parity(const std::string& name) const;

  void seal();
  void check() const;
  /// From here on, no pass may use what was read before, unless it reads that again or guards it.
  void begin_beat() { of_beat_.clear(); }
  /// A check() that includes all that has been read since begin_beat().
  void check_for_save() const;
  /// Notes that a save has the register as it is now.
  void note_saved(const std::string& name);
  /// Throws halo::Unsound if it has been given other values since. It may have been erased.
  void check_as_saved(const std::string& name) const;
  /// Abandons all that was read and written, and every register that is not in `kept`.
  void keep_only(const std::set<std::string, std::less<>>& kept);

 private:
  void check_names() const;
  void verify(const std::string& name) const;

  Fields values_;
  std::map<std::string, Parity> parities_;  ///< Of all registers but the `written_` ones.
  std::map<std::string, Parity> saved_parities_;
  std::set<std::string> written_;          ///< Since the last seal().
  mutable std::set<std::string> read_;     ///< Sealed ones, since the last check().
  mutable std::set<std::string> of_beat_;  ///< Read since begin_beat(). Some may be gone.
};

}  // namespace adhex::fit
