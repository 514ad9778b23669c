// How an array's numbers lie in memory, and the loop that turns them into doubles.
#pragma once

#include <cstdint>
#include <string>

#include "base/bytes.hpp"
#include "formats/array.hpp"

namespace adhex::formats {

class Dtype {
 public:
  /// From NumPy's spelling. Anything but a real or a boolean is bad input.
  explicit Dtype(const std::string& text);

  std::int64_t size() const { return size_; }

  /// Reads `count` numbers, `stride` bytes apart, to every `out_stride`-th double of `out`.
  void read(const char* data, std::int64_t stride, std::int64_t count, double* out,
            std::int64_t out_stride) const {
    read_(data, stride, count, out, out_stride);
  }

 private:
  std::int64_t size_ = 0;
  void (*read_)(const char*, std::int64_t, std::int64_t, double*, std::int64_t) = nullptr;
};

/// Which axis varies fastest: the last, or the first.
enum class Order : std::uint8_t { c, fortran };

/// Both refuse a shape that no grid within the limits could use.
std::uint64_t packed_size(const Shape& shape, std::int64_t item_size);
Shape packed_strides(const Shape& shape, std::int64_t item_size, Order order);

/// The array that starts `bytes`. Too few bytes are bad input.
Array packed_array(const Bytes& bytes, const std::string& dtype, const Shape& shape, Order order);

}  // namespace adhex::formats
