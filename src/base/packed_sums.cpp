#include "base/packed_sums.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/error.hpp"

namespace adhex {
namespace {

using Digit = std::int32_t;
constexpr char not_finite = 127;
constexpr std::size_t head_bytes = 2;

std::size_t number_in(char byte) { return static_cast<unsigned char>(byte); }

/// Takes the first sum's bytes off `rest`. There are none once that is empty.
std::span<const char> take_sum(std::span<const char>& rest) {
  if (rest.empty()) return {};
  const bool has_digits = rest[0] != 0 && rest[0] != not_finite;
  const std::size_t size = has_digits ? head_bytes + number_in(rest[0]) * sizeof(Digit) : 1;
  if (size > rest.size()) bad_input("a list of sums is cut short");
  return std::exchange(rest, rest.subspan(size)).first(size);
}

bool is_zero(std::span<const char> packed) { return packed.empty() || packed[0] == 0; }

}  // namespace

PackedSums::PackedSums(std::span<const ExactSum> sums) {
  for (const ExactSum& sum : sums) push_back(sum);
}

void PackedSums::push_back(ExactSum sum) {
  if (!sum.finite_) return bytes_.push_back(not_finite);
  std::array<Digit, std::tuple_size_v<decltype(sum.digits_)>> digits{};
  sum.carry();
  std::int64_t carry = 0;
  for (std::size_t i = 0; i < digits.size(); ++i) {
    digits[i] = static_cast<Digit>(sum.digits_[i] + carry);
    carry = (sum.digits_[i] + carry - digits[i]) >> 32;
  }
  std::size_t end = digits.size();
  while (end > 0 && digits[end - 1] == 0) --end;
  if (end == 0) return bytes_.push_back(0);
  std::size_t first = 0;
  while (digits[first] == 0) ++first;
  bytes_.insert(bytes_.end(), {static_cast<char>(end - first), static_cast<char>(first)});
  const auto* bytes = reinterpret_cast<const char*>(digits.data());
  bytes_.insert(bytes_.end(), bytes + first * sizeof(Digit), bytes + end * sizeof(Digit));
}

ExactSum PackedSums::unpack(std::span<const char> packed) {
  ExactSum sum;
  sum.finite_ = packed[0] != not_finite;
  if (packed.size() == 1) return sum;
  const std::size_t count = number_in(packed[0]);
  const std::size_t first = number_in(packed[1]);
  if (first + count > sum.digits_.size()) bad_input("a sum has too many digits");
  for (std::size_t i = 0; i < count; ++i) {
    Digit digit = 0;
    std::memcpy(&digit, &packed[head_bytes + i * sizeof digit], sizeof digit);
    sum.digits_[first + i] = digit;
  }
  return sum;
}

void PackedSums::append(const PackedSums& other) {
  bytes_.insert(bytes_.end(), other.bytes_.begin(), other.bytes_.end());
}

void PackedSums::pad_to(std::size_t size) {
  for (std::span<const char> rest = bytes_; !rest.empty() && size > 0; --size) take_sum(rest);
  bytes_.resize(bytes_.size() + size);
}

void PackedSums::add(const PackedSums& other) {
  PackedSums total;
  std::span<const char> lefts = bytes_;
  std::span<const char> rights = other.bytes_;
  while (!lefts.empty() || !rights.empty()) {
    const std::span<const char> left = take_sum(lefts);
    const std::span<const char> right = take_sum(rights);
    if (is_zero(left) || is_zero(right)) {
      const std::span<const char> only = is_zero(left) && !right.empty() ? right : left;
      total.bytes_.insert(total.bytes_.end(), only.begin(), only.end());
      continue;
    }
    ExactSum sum = unpack(left);
    sum.add(unpack(right));
    total.push_back(sum);
  }
  *this = std::move(total);
}

std::vector<ExactSum> PackedSums::unpacked() const {
  std::vector<ExactSum> sums;
  for (std::span<const char> rest = bytes_; !rest.empty();) sums.push_back(unpack(take_sum(rest)));
  return sums;
}

std::vector<double> PackedSums::values() const {
  std::vector<double> values;
  for (std::span<const char> rest = bytes_; !rest.empty();) {
    values.push_back(unpack(take_sum(rest)).value());
  }
  return values;
}

}  // namespace adhex
