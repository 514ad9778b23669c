// Large arrays of doubles, on huge pages where the system has them.
#pragma once

#include <cstddef>
#include <span>

namespace adhex {

/// Zeroed, aligned to 64 bytes, and given back to the system when it dies.
class Pages {
 public:
  Pages() = default;
  explicit Pages(std::size_t count);
  Pages(Pages&& other) noexcept;
  Pages& operator=(Pages&& other) noexcept;
  ~Pages();

  double* data() { return data_; }
  const double* data() const { return data_; }
  std::size_t size() const { return size_; }
  std::span<double> span() { return {data_, size_}; }
  std::span<const double> span() const { return {data_, size_}; }

 private:
  double* data_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace adhex
