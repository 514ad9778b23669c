// Memory that is filled once and then shared as Bytes.
#pragma once

#include <memory>
#include <span>

#include "base/bytes.hpp"

namespace adhex::os {

/// It is not zeroed, so its pages cost nothing until they are filled.
class Buffer {
 public:
  explicit Buffer(std::size_t size)
      : data_(static_cast<char*>(::operator new(size)),
              [](char* data) { ::operator delete(data); }),
        size_(size) {}

  std::span<char> span() { return {data_.get(), size_}; }
  std::size_t size() const { return size_; }
  Bytes bytes() const { return {data_, data_.get(), size_}; }

 private:
  std::shared_ptr<char> data_;
  std::size_t size_;
};

}  // namespace adhex::os
