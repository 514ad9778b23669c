// A hash of plain data, by which its holder finds a bit that has flipped there. It suits small
// things that never change, such as a job's description; arrays have a parity (see parity.hpp).
//
// The holder takes a fingerprint as it gets its copy, and compares before anything that it made
// from that copy counts. A fingerprint is never stored or sent, so its definition may change.
#pragma once

#include <map>
#include <ranges>
#include <variant>

#include "base/hash.hpp"
#include "base/shared_list.hpp"

namespace adhex {

using Fingerprint = std::uint64_t;

inline const char* const changed_job_message =
    "the memory of its copy of the job has changed by itself";

class Fingerprinter {
 public:
  Fingerprint result() const { return sum_; }

  template <class T>
  void add(const T& value) {
    if constexpr (std::is_integral_v<T> || std::is_enum_v<T>) {
      sum_ = mix(sum_ + 1) ^ static_cast<std::uint64_t>(value);
    } else if constexpr (std::is_floating_point_v<T>) {
      add(std::bit_cast<std::uint64_t>(double{value}));
    } else if constexpr (HasFields<T>) {
      value.with_fields([&](const auto&... fields) { (this->add(fields), ...); });
    } else if constexpr (requires { value.has_value(); }) {
      add(value.has_value());
      if (value) add(*value);
    } else if constexpr (requires { value.valueless_by_exception(); }) {
      add(value.index());
      std::visit([&](const auto& alternative) { this->add(alternative); }, value);
    } else if constexpr (requires { value.second; }) {
      add(value.first);
      add(value.second);
    } else if constexpr (requires { value.view(); }) {
      add(value.view());
    } else {
      add_range(value);
    }
  }

  /// Thousands of beats may share one long list, which is then read only once.
  template <class T>
  void add(const SharedList<T>& list) {
    const auto [known, is_new] = lists_.try_emplace(list.data(), lists_.size());
    is_new ? add_range(list) : add(known->second);
  }

 private:
  template <class Range>
  void add_range(const Range& range) {
    using Value = std::ranges::range_value_t<Range>;
    add(range.size());
    if constexpr (std::ranges::contiguous_range<Range> && std::is_arithmetic_v<Value>) {
      add(checksum({reinterpret_cast<const char*>(range.data()), range.size() * sizeof(Value)}));
    } else {
      for (const Value& value : range) add(value);
    }
  }

  Fingerprint sum_ = 0;
  std::map<const void*, std::size_t> lists_;
};

/// Of numbers, ADHEX_FIELDS structs, Bytes and standard containers. A copy has the same one.
Fingerprint fingerprint(const auto&... values) {
  Fingerprinter all;
  (all.add(values), ...);
  return all.result();
}

}  // namespace adhex
