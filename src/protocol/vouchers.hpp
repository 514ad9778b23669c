// A holder's word that a piece is on its disk. Every write and every lookup gives two, and the
// leader alone decides whether they count (see recovery/holders.hpp).
#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "protocol/piece.hpp"

namespace adhex {

struct Voucher {
  std::uint64_t incarnation = 0;  ///< Of the holder. With 0 there is none.
  std::uint64_t lapses = 0;       ///< Its store::Lapses::count at that time.
  ADHEX_FIELDS(incarnation, lapses)
  bool operator==(const Voucher&) const = default;
};

using VoucherPair = std::array<Voucher, 2>;

/// A pair for each of many pieces. Most share theirs with others.
struct VoucherList {
  std::vector<VoucherPair> pairs;
  std::vector<std::uint32_t> pair_of;  ///< For each piece, its place in `pairs`.
  ADHEX_FIELDS(pairs, pair_of)

  std::size_t size() const { return pair_of.size(); }
  const VoucherPair& operator[](std::size_t piece) const { return pairs.at(pair_of.at(piece)); }
  void push_back(const VoucherPair& pair);
  void append(const VoucherList& other);
};

/// Each list is in the order of the Placement.
using ItemVouchers = std::map<ItemId, VoucherList>;

}  // namespace adhex
