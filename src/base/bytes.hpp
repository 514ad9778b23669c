// Immutable bytes that are cheap to copy and safe to share between threads.
#pragma once

#include <cstddef>
#include <cstring>
#include <memory>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "base/error.hpp"

namespace adhex {

class Bytes {
 public:
  Bytes() = default;

  /// A view of memory that `owner` keeps alive.
  Bytes(const std::shared_ptr<const void>& owner, const void* data, std::size_t size)
      : data_(owner, static_cast<const char*>(data)), size_(size) {}

  /// Takes over a vector or a string without copying it.
  template <class Container>
  static Bytes adopt(Container values) {
    auto owner = std::make_shared<const Container>(std::move(values));
    return {owner, owner->data(), owner->size() * sizeof(typename Container::value_type)};
  }

  /// Room that is not initialised, and where to fill it before the Bytes are shared.
  template <class T>
  static std::pair<Bytes, T*> allocate(std::size_t count) {
    T* first = std::allocator<T>().allocate(count);
    const std::shared_ptr<T> owner(first,
                                   [count](T* at) { std::allocator<T>().deallocate(at, count); });
    return {Bytes(owner, first, count * sizeof(T)), first};
  }

  static Bytes copy(std::string_view text) {
    return adopt(std::vector<char>(text.begin(), text.end()));
  }

  const char* data() const { return data_.get(); }
  std::size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }
  std::string_view view() const { return {data(), size_}; }

  Bytes slice(std::size_t first, std::size_t count) const {
    ADHEX_CHECK(first <= size_ && count <= size_ - first);
    return {data_, data() + first, count};
  }

  /// A copy as values of a trivial type. The bytes need not be aligned.
  template <class T>
  std::vector<T> to_vector() const {
    if (size_ % sizeof(T) != 0) bad_input("{} bytes are no whole number of values", size_);
    std::vector<T> values(size_ / sizeof(T));
    if (size_ != 0) std::memcpy(values.data(), data(), size_);
    return values;
  }

  bool operator==(const Bytes& other) const { return view() == other.view(); }

 private:
  std::shared_ptr<const char> data_;
  std::size_t size_ = 0;
};

}  // namespace adhex
