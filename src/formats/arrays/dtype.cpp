#include "formats/arrays/dtype.hpp"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <limits>

#include "formats/limits.hpp"
#include "formats/text.hpp"

namespace adhex::formats {
namespace {

static_assert(std::endian::native == std::endian::little);

struct Boolean {
  std::uint8_t byte;
  explicit operator double() const { return byte != 0 ? 1 : 0; }
};

/// IEEE binary16, which not every compiler has.
struct Half {
  std::uint16_t bits;
  explicit operator double() const {
    const int exponent = bits >> 10 & 31;
    const int fraction = bits & 1023;
    double size =
        std::ldexp(exponent == 0 ? fraction : fraction + 1024, std::max(exponent, 1) - 25);
    if (exponent == 31) size = fraction == 0 ? INFINITY : NAN;
    return bits >> 15 != 0 ? -size : size;
  }
};

template <class Stored, bool swap>
void read_as(const char* data, std::int64_t stride, std::int64_t count, double* out,
             std::int64_t out_stride) {
  if (std::is_same_v<Stored, double> && !swap && stride == sizeof(double) && out_stride == 1) {
    std::memcpy(out, data, count * sizeof(double));
    return;
  }
  for (std::int64_t i = 0; i < count; ++i) {
    std::array<char, sizeof(Stored)> bytes;
    std::memcpy(bytes.data(), data + i * stride, bytes.size());
    if constexpr (swap) std::ranges::reverse(bytes);
    out[i * out_stride] = static_cast<double>(std::bit_cast<Stored>(bytes));
  }
}

struct Known {
  char kind;
  std::int64_t size;
  decltype(&read_as<double, false>) little;
  decltype(&read_as<double, true>) big;
};

template <class Stored>
constexpr Known known_as(char kind) {
  return {kind, sizeof(Stored), read_as<Stored, false>, read_as<Stored, true>};
}

constexpr std::array known{
    known_as<Boolean>('b'),       known_as<std::int8_t>('i'),   known_as<std::int16_t>('i'),
    known_as<std::int32_t>('i'),  known_as<std::int64_t>('i'),  known_as<std::uint8_t>('u'),
    known_as<std::uint16_t>('u'), known_as<std::uint32_t>('u'), known_as<std::uint64_t>('u'),
    known_as<Half>('f'),          known_as<float>('f'),         known_as<double>('f'),
    known_as<long double>('f')};

}  // namespace

Dtype::Dtype(const std::string& text) {
  const std::string_view type =
      std::string_view(text).substr(text.find_first_of("<>|=") == 0 ? 1 : 0);
  for (const Known& candidate : known) {
    if (type != candidate.kind + std::to_string(candidate.size)) continue;
    size_ = candidate.size;
    read_ = text.front() == '>' ? candidate.big : candidate.little;
    return;
  }
  bad_input("it holds values of type \"{}\", which are not real numbers or booleans",
            excerpt(text));
}

std::uint64_t packed_size(const Shape& shape, std::int64_t item_size) {
  std::uint64_t count = 1;
  for (const std::int64_t extent : shape) {
    if (extent <= 0) bad_input("it has the shape {}, and so no values", to_string(shape));
    if (static_cast<std::uint64_t>(extent) > most_array_values / count) {
      bad_input("its shape {} is past the limit of {} values", to_string(shape), most_array_values);
    }
    count *= extent;
  }
  return count * item_size;
}

Shape packed_strides(const Shape& shape, std::int64_t item_size, Order order) {
  packed_size(shape, item_size);
  Shape strides(shape.size());
  for (std::size_t i = 0; i < shape.size(); ++i) {
    const std::size_t axis = order == Order::fortran ? i : shape.size() - 1 - i;
    strides[axis] = item_size;
    item_size *= shape[axis];
  }
  return strides;
}

Array packed_array(const Bytes& bytes, const std::string& dtype, const Shape& shape, Order order) {
  const std::int64_t item_size = Dtype(dtype).size();
  const std::uint64_t size = packed_size(shape, item_size);
  if (bytes.size() < size) {
    bad_input("it is cut off: the shape {} needs {} bytes of values, and it has {}",
              to_string(shape), size, bytes.size());
  }
  return {.view = {std::make_shared<Bytes>(bytes), bytes.data(), dtype, shape,
                   packed_strides(shape, item_size, order)}};
}

}  // namespace adhex::formats
