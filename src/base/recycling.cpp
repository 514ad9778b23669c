#include "base/recycling.hpp"

#include <array>
#include <bit>
#include <new>

namespace adhex {
namespace {

constexpr std::size_t line = 64;
constexpr std::align_val_t to_line{line};
/// Blocks are kept in sizes of 1, 2, 4 and so on lines, up to 16 KiB: at most 1 MiB on a thread.
constexpr std::size_t sizes = 9;
constexpr std::size_t most_of_a_size = 32;

struct Stack {
  std::array<void*, most_of_a_size> blocks;
  std::size_t count;
};

// These have no destructors, since memory may still be given back while a thread ends.
thread_local std::array<Stack, sizes> stacks{};
thread_local bool ended = false;

struct Drain {
  ~Drain() {
    ended = true;
    for (Stack& stack : stacks) {
      while (stack.count > 0) ::operator delete(stack.blocks[--stack.count], to_line);
    }
  }
};

std::size_t size_number(std::size_t bytes) {
  return bytes == 0 ? 0 : std::bit_width((bytes - 1) / line);
}

}  // namespace

void* take_recycled(std::size_t bytes, std::size_t alignment) {
  const std::size_t number = size_number(bytes);
  if (number >= sizes) return ::operator new (bytes, std::align_val_t{alignment});
  Stack& stack = stacks[number];
  return stack.count > 0 ? stack.blocks[--stack.count] : ::operator new(line << number, to_line);
}

void recycle(void* memory, std::size_t bytes, std::size_t alignment) noexcept {
  const std::size_t number = size_number(bytes);
  if (number >= sizes) return ::operator delete (memory, std::align_val_t{alignment});
  Stack& stack = stacks[number];
  if (ended || stack.count == most_of_a_size) return ::operator delete(memory, to_line);
  thread_local const Drain drain;
  stack.blocks[stack.count++] = memory;
}

}  // namespace adhex
