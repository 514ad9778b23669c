// Whether two vouchers show that a piece is saved. This is the one place that decides it.
//
// They do if their holders are two machines that answer, with sound disks, and in two zones if two
// are up. That is judged by the leader's own members, whatever view the writer had. A voucher ends
// when its holder restarts or finds a copy damaged. It outlasts a copy that the holder hands on,
// since two others have that then, but only until any holder comes, goes or finds damage.
#pragma once

#include <unordered_map>

#include "control/messages.hpp"

namespace adhex::recovery {

class Holders {
 public:
  /// Call it with every change of the members.
  void set_members(const std::vector<Member>& members);
  /// Returns whether it tells of copies that were newly found damaged.
  bool receive(const control::CopyReport& report);

  bool show_two_copies(const VoucherPair& pair) const;
  /// Whether both have told this leader of their lapses. Until then, an old voucher proves nothing.
  bool have_reported(const VoucherPair& pair) const;
  /// It rises whenever show_two_copies() may have changed its mind. It is never 0.
  std::uint64_t version() const { return version_; }

 private:
  struct Holder {
    std::string machine;
    std::string zone;
    bool counts = false;
    bool has_reported = false;
    std::uint64_t damaged = 0;
    std::uint64_t lapses = 0;
    std::uint64_t void_below = 0;  ///< Vouchers with fewer lapses have ended.
  };
  /// Null unless the voucher stands.
  const Holder* holder_of(const Voucher& voucher) const;
  void end_vouchers_of(Holder& holder, std::uint64_t below);
  void doubt_copies_handed_on();

  std::unordered_map<std::uint64_t, Holder> holders_;  ///< By their incarnations.
  bool needs_two_zones_ = false;
  std::uint64_t layout_ = 0;
  std::uint64_t version_ = 1;
};

}  // namespace adhex::recovery
