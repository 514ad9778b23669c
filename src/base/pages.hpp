// Large arrays of doubles, on huge pages where the system has them.
//
// On a virtual machine the first touch of memory can be fifty times slower than the second. So
// memory that is freed stays with the process, for the next save or the next job of like size,
// until release_spare_memory().
#pragma once

#include <cstddef>
#include <span>

namespace adhex {

/// Zeroed, and aligned to 64 bytes.
class Pages {
 public:
  Pages() = default;
  explicit Pages(std::size_t count) : Pages(count, true) {}
  /// With any contents. What is never written costs no memory.
  static Pages for_overwrite(std::size_t count) { return {count, false}; }
  /// Later arrays of any size are cut from `touched`, which replaces the last reserve.
  static void give_to_reserve(Pages touched);
  Pages(Pages&& other) noexcept;
  Pages& operator=(Pages&& other) noexcept;
  ~Pages();

  /// Says that these doubles will be written later, so that an idle thread may touch them first.
  void expect(std::size_t first, std::size_t count);

  /// Gives these doubles' memory back to the system, and loses their values. They are whole pages.
  void discard(std::size_t first, std::size_t count);

  double* data() { return data_; }
  const double* data() const { return data_; }
  std::size_t size() const { return size_; }
  std::span<double> span() { return {data_, size_}; }
  std::span<const double> span() const { return {data_, size_}; }

 private:
  Pages(std::size_t count, bool zeroed);

  double* data_ = nullptr;
  std::size_t size_ = 0;
  bool expected_ = false;
};

/// Gives all freed memory back to the system: that of Pages, and the heap's.
void release_spare_memory();

/// Whether the system still gives this process some, if need be in place of what is spare.
bool has_memory();

}  // namespace adhex
