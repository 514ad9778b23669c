#include "base/exact_sum.hpp"

#include <algorithm>
#include <cmath>
#include <limits>

namespace adhex {

void ExactSum::add_product(double a, double b) {
  const double product = a * b;
  add(product);
  add(std::fma(a, b, -product));
}

void ExactSum::add(const ExactSum& other) {
  carry();
  for (std::size_t i = 0; i < digits_.size(); ++i) digits_[i] += other.digits_[i];
  carry();
  finite_ = finite_ && other.finite_;
}

void ExactSum::carry() {
  for (std::size_t i = 0; i + 1 < digits_.size(); ++i) {
    digits_[i + 1] += digits_[i] >> 32;
    digits_[i] &= 0xffffffff;
  }
}

double ExactSum::value() const {
  if (!finite_) return std::numeric_limits<double>::quiet_NaN();
  ExactSum size = *this;
  size.carry();
  const bool negative = size.digits_.back() < 0;
  if (negative) {
    for (auto& digit : size.digits_) digit = -digit;
    size.carry();
  }
  const auto& digits = size.digits_;
  int top = static_cast<int>(digits.size()) - 1;
  while (top > 2 && digits[top] == 0) --top;
  // Three digits hold more than 53 bits; the lowest bit stands for all that lies below them.
  __uint128_t leading = 0;
  for (int i = top; i > top - 3; --i) leading = leading << 32 | static_cast<__uint128_t>(digits[i]);
  if (std::any_of(digits.begin(), digits.begin() + top - 2, [](auto d) { return d != 0; })) {
    leading |= 1U;
  }
  const double magnitude = std::ldexp(static_cast<double>(leading), 32 * (top - 2) - 1074);
  return negative ? -magnitude : magnitude;
}

}  // namespace adhex
