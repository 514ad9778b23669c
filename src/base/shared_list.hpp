// A list that never changes, so that its copies can share one memory. It is encoded as a vector.
#pragma once

#include <initializer_list>
#include <memory>
#include <utility>
#include <vector>

namespace adhex {

template <class T>
class SharedList {
 public:
  SharedList() = default;
  SharedList(std::vector<T> values)  // NOLINT(google-explicit-constructor)
      : values_(values.empty() ? nullptr
                               : std::make_shared<const std::vector<T>>(std::move(values))) {}
  SharedList(std::initializer_list<T> values) : SharedList(std::vector<T>(values)) {}

  const T* data() const { return values_ ? values_->data() : nullptr; }
  std::size_t size() const { return values_ ? values_->size() : 0; }
  bool empty() const { return values_ == nullptr; }
  const T* begin() const { return data(); }
  const T* end() const { return data() + size(); }
  const T& operator[](std::size_t place) const { return (*values_)[place]; }

  bool operator==(const SharedList& other) const {
    return values_ == other.values_ || (values_ && other.values_ && *values_ == *other.values_);
  }

 private:
  std::shared_ptr<const std::vector<T>> values_;  ///< Null if there are none.
};

}  // namespace adhex
